package dev.tessera.gateway.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.s3.server.S3Response;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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

  /** Returns whether the event loop itself hashes or parses {@code byteCount} bytes. */
  static boolean fitsOnLoop(int byteCount) {
    return byteCount <= MAX_LOOP_WORK_BYTES;
  }

  /** Returns the time on the loop's monotonic clock. */
  long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.ticker().nanoTime());
  }

  /** Reserves {@code byteCount} bytes for a request body that is parsed as a whole. */
  public CompletableFuture<Reservation> reserveRequestDocument(int byteCount) {
    return reserveIfLarge(budgets.requestDocuments(), byteCount);
  }

  /** Reserves {@code byteCount} bytes for a parsed request body and the work that it starts. */
  public CompletableFuture<Reservation> reserveParsedDocument(int byteCount) {
    return reserveIfLarge(budgets.parsedDocuments(), byteCount);
  }

  /** Admits a DeleteObjects request whose parsed body takes {@code byteCount} bytes. */
  public CompletableFuture<Reservation> reserveBatchDeletion(int byteCount) {
    return reserveIfLarge(budgets.batchDeletions(), byteCount);
  }

  private CompletableFuture<Reservation> reserveIfLarge(MemoryBudget budget, int byteCount) {
    return byteCount <= TransferBudgets.MAX_UNRESERVED_BYTES
        ? completedFuture(new Reservation(null, byteCount))
        : budget.reserveBytes(byteCount, loop);
  }

  /** Accounts for the XML body of {@code response} until it is sent. Returns whether it fits. */
  public boolean tryReserveDocument(S3Response response) {
    int length = response.getDocumentLength();
    if (length <= TransferBudgets.MAX_UNRESERVED_BYTES) {
      return true;
    } else if (!budgets.responseDocuments().tryReserveBytes(length)) {
      return false;
    }
    response.onSent(new Reservation(budgets.responseDocuments(), length)::release);
    return true;
  }

  /**
   * Runs {@code task} over {@code byteCount} bytes, off the loop if large. Completes on the loop.
   */
  public <T> CompletableFuture<T> runTask(int byteCount, Supplier<T> task) {
    if (fitsOnLoop(byteCount)) {
      return CompletableFuture.supplyAsync(task, Runnable::run);
    }
    return CompletableFuture.supplyAsync(task, workers).whenCompleteAsync((_, _) -> {}, loop);
  }
}
