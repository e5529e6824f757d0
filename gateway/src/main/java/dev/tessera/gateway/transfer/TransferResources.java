package dev.tessera.gateway.transfer;

import dev.tessera.gateway.blob.BlobClient;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What the transfers of one event loop use. Small transfers have a budget of their own, so that
 * they never queue behind large ones.
 *
 * @param workers shared threads for hashing and parsing; the budgets bound their queue
 */
public record TransferResources(
    EventExecutor loop,
    BlobClient blobs,
    MemoryBudget smallBudget,
    MemoryBudget largeBudget,
    Executor workers) {
  static final int MAX_SMALL_TRANSFER_BYTES = 256 << 10;

  /** Hashing this much takes about 0.15 ms. Less is not worth two thread handoffs. */
  private static final int MAX_LOOP_WORK_BYTES = 64 << 10;

  /** Returns the budget for a transfer of {@code length} bytes, which may be unknown. */
  public MemoryBudget selectBudget(long length) {
    return length >= 0 && length <= MAX_SMALL_TRANSFER_BYTES ? smallBudget : largeBudget;
  }

  /**
   * Runs {@code task} over {@code byteCount} bytes, off the loop if large. Completes on the loop.
   */
  public <T> CompletableFuture<T> compute(int byteCount, Supplier<T> task) {
    if (byteCount <= MAX_LOOP_WORK_BYTES) {
      return CompletableFuture.supplyAsync(task, Runnable::run);
    }
    return CompletableFuture.supplyAsync(task, workers)
        .whenCompleteAsync((result, failure) -> {}, loop);
  }
}
