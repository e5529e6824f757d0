package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.blob.store.BlobStore;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** The threads and the queue for one size class of reads from one disk. Thread-safe. */
final class DiskReader {
  private static final long MAX_PENDING_BYTES = 96 << 20;

  /** Trades the cost of waking a thread against waiting for the disk in sequence. */
  private static final int READS_PER_TASK = 8;

  private final BlobStore store;
  private final Executor pool;
  private final DiskWaitTimer waits;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicInteger pendingCount = new AtomicInteger();

  DiskReader(BlobStore store, Executor pool, DiskWaitTimer waits) {
    this.store = store;
    this.pool = pool;
    this.waits = waits;
  }

  DiskWaitTimer getWaits() {
    return waits;
  }

  int getPendingCount() {
    return pendingCount.get();
  }

  /**
   * Calls {@code action} for each of {@code reads}, which hold {@code byteCount} bytes of buffers.
   * The result completes only when no call is running, and fails if the queue was full.
   */
  <T> CompletableFuture<?> submitReads(
      List<T> reads, int byteCount, BiConsumer<BlobStore, T> action) {
    if (pendingBytes.addAndGet(byteCount) > MAX_PENDING_BYTES) {
      pendingBytes.addAndGet(-byteCount);
      return rejectRead();
    }
    pendingCount.addAndGet(reads.size());
    CompletableFuture<?>[] tasks =
        new CompletableFuture<?>[Math.ceilDiv(reads.size(), READS_PER_TASK)];
    for (int index = 0; index < tasks.length; index++) {
      List<T> part =
          reads.subList(
              index * READS_PER_TASK, Math.min(reads.size(), (index + 1) * READS_PER_TASK));
      try {
        tasks[index] =
            CompletableFuture.runAsync(
                () -> part.forEach(read -> action.accept(store, read)), pool);
      } catch (RejectedExecutionException _) {
        tasks[index] = rejectRead();
      }
    }
    return (tasks.length == 1 ? tasks[0] : CompletableFuture.allOf(tasks))
        .whenComplete((_, _) -> {
          pendingBytes.addAndGet(-byteCount);
          pendingCount.addAndGet(-reads.size());
        });
  }

  private CompletableFuture<?> rejectRead() {
    return failedFuture(
        new RpcException(
            RpcException.Code.OVERLOADED, "Blob reads have pendingBytes=" + pendingBytes));
  }
}
