package dev.tessera.gateway.transfer;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Limits the bytes of large uploads that a gateway has in flight to storage nodes. The limit
 * follows the write latency, so that blocks queue here, where they can be ordered, and not in the
 * nodes, which would reject them after the transfer. Thread-safe.
 */
public final class WriteWindow {
  static final long MIN_BYTES = 8L * BlobRef.MAX_LENGTH;
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final MemoryBudget budget = new MemoryBudget(MIN_BYTES);
  private final long maxBytes;

  WriteWindow(long maxBytes) {
    this.maxBytes = Math.max(MIN_BYTES, maxBytes);
  }

  /**
   * Passes {@code block} to {@code write} on {@code loop}, the calling thread, once it fits.
   * Releases it if the wait times out.
   */
  <T> CompletableFuture<T> submitWrite(
      ByteBuf block,
      boolean urgent,
      EventExecutor loop,
      Function<ByteBuf, CompletableFuture<T>> write) {
    int byteCount = block.readableBytes();
    return budget
        .reserveBytes(byteCount, urgent, loop)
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
