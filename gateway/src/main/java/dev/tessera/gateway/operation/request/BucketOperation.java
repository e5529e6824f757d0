package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.gateway.trace.Traceable;
import dev.tessera.protocol.cluster.Bucket;
import java.util.concurrent.CompletableFuture;

/**
 * The operation of one authorized request on a bucket, confined to the request's event loop. A
 * subclass continues in callbacks, and ends with {@link Request#sendResponse} or {@link #fail}.
 */
public abstract class BucketOperation implements Traceable {
  protected final Store store;
  protected final Request request;
  private int bucketAttemptCount = 1;

  protected BucketOperation(Store store, Request request) {
    this.store = store;
    this.request = request;
  }

  @Override
  public final RequestTrace getTrace() {
    return request.trace;
  }

  /** Resolves the request's bucket, and starts the operation. */
  public final void execute() {
    Bucket cached = store.buckets().findUsableBucket(request.head.bucket());
    if (cached != null) {
      startAttempt(cached);
    } else {
      awaitBucket(store.buckets().resolveUsableBucket(request.head.bucket(), bucketAttemptCount));
    }
  }

  /**
   * Starts the work, and runs again with the current bucket after {@link #fail} has got a closed
   * one. An exception fails the operation.
   */
  protected abstract void start(Bucket bucket);

  /** Sends the error for {@code failure}, or starts again if the bucket's ID was outdated. */
  protected final void fail(Throwable failure) {
    if (BucketResolver.allowsRetry(failure, bucketAttemptCount)) {
      awaitBucket(store.buckets().resolveUsableBucket(request.head.bucket(), ++bucketAttemptCount));
    } else {
      finishWithError(failure);
    }
  }

  /** Ends the operation with a {@code failure} that no other bucket ID would avoid. */
  protected void finishWithError(Throwable failure) {
    request.sendError(failure);
  }

  private void awaitBucket(CompletableFuture<Bucket> resolved) {
    resolved.whenComplete((bucket, failure) -> {
      if (failure == null) {
        startAttempt(bucket);
      } else {
        fail(failure);
      }
    });
  }

  private void startAttempt(Bucket bucket) {
    try {
      PublicReads.checkBucket(request, bucket);
      start(bucket);
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }
}
