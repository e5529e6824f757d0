package dev.tessera.gateway.transfer;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Limits the bytes of large uploads that a gateway has in flight to storage nodes. The limit
 * follows the write latency, so that blocks queue here, where they can be ordered, and not in the
 * nodes, which would reject them after the transfer. Thread-safe.
 */
public final class WriteWindow {
  static final long MIN_BYTES = 8L * BlobRef.MAX_LENGTH;
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Fast uploads together read this many windows ahead. */
  private static final int READ_AHEAD_WINDOW_COUNT = 8;

  private static final long MIN_READ_AHEAD_BYTES = 1 << 20;

  private final AtomicInteger fastUploadCount = new AtomicInteger();
  private final MemoryBudget budget = new MemoryBudget(MIN_BYTES);
  private final long maxBytes;

  WriteWindow(long maxBytes) {
    this.maxBytes = Math.max(MIN_BYTES, maxBytes);
  }

  /** Counts the uploads whose clients could fill any buffer. {@code count} may be negative. */
  void addFastUploads(int count) {
    fastUploadCount.addAndGet(count);
  }

  /**
   * Returns how far one upload may read ahead of storage. A write's deadline starts at its last
   * byte, so a longer queue must stay in the clients.
   */
  long getReadAheadBytes() {
    return Math.max(
        MIN_READ_AHEAD_BYTES,
        READ_AHEAD_WINDOW_COUNT * budget.getCapacityBytes() / Math.max(1, fastUploadCount.get()));
  }

  /**
   * Passes {@code block} to {@code write} on {@code loop}, the calling thread, once it fits.
   * Releases it if the wait times out.
   */
  <T> CompletableFuture<T> submitWrite(
      ByteBuf block,
      MemoryBudget.Priority priority,
      EventExecutor loop,
      Function<ByteBuf, CompletableFuture<T>> write) {
    int byteCount = block.readableBytes();
    return budget
        .reserveBytes(byteCount, priority, loop)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            block.release();
          }
        })
        .thenCompose(reservation -> {
          long startNanos = loop.ticker().nanoTime();
          return Futures.startOperation(() -> write.apply(block))
              .whenComplete((_, failure) -> {
                if (failure == null) {
                  adjustLimit(byteCount, loop.ticker().nanoTime() - startNanos);
                } else if (RpcException.hasCode(failure, RpcException.Code.UNAVAILABLE)) {
                  // Each window of waiting blocks would otherwise add another timeout.
                  budget.failWaiters(failure);
                }
                reservation.release();
              });
        });
  }

  /** In each round trip, the limit falls by a quarter or rises by an eighth. */
  private synchronized void adjustLimit(int byteCount, long latencyNanos) {
    int changeBytes =
        latencyNanos > TARGET_LATENCY_NANOS
            ? -byteCount / 4
            : budget.hasWaiters() ? byteCount / 8 : 0;
    budget.setCapacityBytes(
        Math.clamp(budget.getCapacityBytes() + changeBytes, MIN_BYTES, maxBytes));
  }
}
