package dev.tessera.gateway.metadata.read;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.ReadAbandonedException;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** A client's read. A validated attempt and a hedge may run at once, and the first result wins. */
final class PendingRead {
  private final Query query;
  private final ReadListener listener;
  private final long deadlineMillis;
  private final Runnable onFinished;
  private final ResultBudget budget;
  private long reservedBytes;
  private boolean hedged;
  private int failureCount;
  private volatile boolean isFinished;

  PendingRead(
      Query query,
      ReadListener listener,
      long deadlineMillis,
      ResultBudget budget,
      Runnable onFinished) {
    this.budget = budget;
    this.query = query;
    this.listener = listener;
    this.deadlineMillis = deadlineMillis;
    this.onFinished = onFinished;
  }

  Query getQuery() {
    return query;
  }

  @Nullable ContentRequest getContentRequest() {
    return listener.getContentRequest();
  }

  long getDeadlineMillis() {
    return deadlineMillis;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns whether a result is still needed. Callable from any thread. */
  boolean isAwaited() {
    return !isFinished && listener.isWaiting();
  }

  void traceNode(NodeRef node) {
    RequestTrace trace = listener.getTrace();
    if (trace != null && !isFinished) {
      trace.recordNode(node);
    }
  }

  void traceRetry() {
    RequestTrace trace = listener.getTrace();
    if (trace != null && !isFinished) {
      trace.recordRetry();
    }
  }

  /** Returns whether a hedge is queued or in flight. */
  boolean isHedged() {
    return hedged;
  }

  /** Returns the number of failed attempts, including this one. */
  int countFailure() {
    return ++failureCount;
  }

  void setHedged(boolean hedged) {
    this.hedged = hedged;
  }

  /**
   * Reserves the heap of the requester's earlier results, and {@code resultBytes} for a result that
   * waits for its validation. Fails this read if they do not fit.
   */
  void reserveResults(long resultBytes) {
    long byteCount = listener.getRetainedBytes() + resultBytes;
    if (isFinished) {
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
    if (!isFinished && !listener.isWaiting()) {
      failRead(new ReadAbandonedException());
    }
    return isFinished;
  }

  void completeRead(QueryResult value) {
    if (value instanceof QueryResult.BucketClosed) {
      failRead(new BucketClosedException(query.getStart().getBucketId()));
    } else if (!isFinished) {
      markFinished();
      listener.onReadCompleted(value);
    }
  }

  void failRead(RuntimeException failure) {
    if (!isFinished) {
      markFinished();
      listener.onReadFailed(failure);
    }
  }

  private void markFinished() {
    isFinished = true;
    budget.tryResize(reservedBytes, 0);
    onFinished.run();
  }
}
