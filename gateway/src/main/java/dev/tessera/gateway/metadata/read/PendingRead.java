package dev.tessera.gateway.metadata.read;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ReadAbandonedException;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/** A client's read. A validated attempt and a hedge may run at once, and the first result wins. */
final class PendingRead {
  private final Query query;
  private final Requester requester;
  private final long deadlineMillis;
  private final Runnable onFinished;
  private final CompletableFuture<QueryResult> result = new CompletableFuture<>();
  private final ResultBudget budget;
  private long reservedBytes;
  private boolean hedged;

  PendingRead(
      Query query,
      Requester requester,
      long deadlineMillis,
      ResultBudget budget,
      Runnable onFinished) {
    this.budget = budget;
    this.query = query;
    this.requester = requester;
    this.deadlineMillis = deadlineMillis;
    this.onFinished = onFinished;
  }

  Query getQuery() {
    return query;
  }

  long getDeadlineMillis() {
    return deadlineMillis;
  }

  CompletableFuture<QueryResult> getResult() {
    return result;
  }

  /** Returns whether a hedge is queued or in flight. */
  boolean isHedged() {
    return hedged;
  }

  void setHedged(boolean hedged) {
    this.hedged = hedged;
  }

  /**
   * Reserves the heap of the requester's earlier results, and {@code resultBytes} for a result that
   * waits for its validation. Fails this read if they do not fit.
   */
  void reserveResults(long resultBytes) {
    long byteCount = requester.getRetainedBytes() + resultBytes;
    if (result.isDone()) {
      return;
    }
    if (budget.tryResize(reservedBytes, byteCount)) {
      reservedBytes = byteCount;
    } else {
      failRead(
          new RpcException(
              RpcException.Code.OVERLOADED,
              "No memory is free for resultBytes=" + byteCount + " of a waiting read"));
    }
  }

  /** Fails this read if its requester has stopped waiting. Returns whether it is finished. */
  boolean finishIfAbandoned() {
    if (!result.isDone() && !requester.isWaiting()) {
      failRead(new ReadAbandonedException());
    }
    return result.isDone();
  }

  void completeRead(QueryResult value) {
    if (value instanceof QueryResult.BucketClosed) {
      failRead(new BucketClosedException(query.getStart().getBucketId()));
    } else if (!result.isDone()) {
      releaseResources();
      result.complete(value);
    }
  }

  void failRead(RuntimeException failure) {
    if (!result.isDone()) {
      releaseResources();
      result.completeExceptionally(failure);
    }
  }

  private void releaseResources() {
    budget.tryResize(reservedBytes, 0);
    onFinished.run();
  }
}
