package dev.tessera.gateway.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.s3.server.S3Response;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What the transfers of one event loop use.
 *
 * @param workers shared threads for hashing and parsing; the budgets bound their queue
 */
public record TransferResources(
    EventExecutor loop, BlobClient blobs, TransferBudgets budgets, Executor workers) {
  /** Hashing this much takes about 0.15 ms. Less is not worth two thread handoffs. */
  private static final int MAX_LOOP_WORK_BYTES = 64 << 10;

  /**
   * Reserves a buffer of {@code byteCount} for a transfer of {@code length}, which may be unknown.
   */
  public CompletableFuture<Reservation> reserveBuffer(long length, int byteCount) {
    return TransferBudgets.isAtMost(length, TransferBudgets.MAX_UNRESERVED_BYTES)
        ? completedFuture(new Reservation(null, byteCount))
        : budgets.selectBudget(length).reserveBytes(byteCount, loop);
  }

  /** Accounts for the XML body of {@code response} until it is sent. Returns whether it fits. */
  public boolean tryReserveDocument(S3Response response) {
    int length = response.getDocumentLength();
    if (length <= TransferBudgets.MAX_UNRESERVED_BYTES) {
      return true;
    } else if (!budgets.documents().tryReserveBytes(length)) {
      return false;
    }
    response.onSent(new Reservation(budgets.documents(), length)::release);
    return true;
  }

  /**
   * Runs {@code task} over {@code byteCount} bytes, off the loop if large. Completes on the loop.
   */
  public <T> CompletableFuture<T> runTask(int byteCount, Supplier<T> task) {
    if (byteCount <= MAX_LOOP_WORK_BYTES) {
      return CompletableFuture.supplyAsync(task, Runnable::run);
    }
    return CompletableFuture.supplyAsync(task, workers).whenCompleteAsync((_, _) -> {}, loop);
  }
}
