package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Orders a request's change of the coordinators' buckets, and makes it once per SDK call. */
public final class BucketChanges {
  private final BucketRegistry registry;
  private final BucketResolver buckets;
  private final CallRows rows;

  public BucketChanges(BucketRegistry registry, BucketResolver buckets, RetryDeduplicator retries) {
    this.registry = registry;
    this.buckets = buckets;
    this.rows = retries.getRows();
  }

  /**
   * Returns the coordinators' deadline for the change that {@code request} makes. The request may
   * have waited in a paused gateway until its client has continued elsewhere. So a group must
   * accept a write under the request's own deadline, after the coordinators' clock was read.
   */
  public CompletableFuture<Long> fetchDeadline(Request request) {
    return registry
        .fetchDeadline()
        .thenCompose(deadlineMillis -> {
          // A stamp misses a later change that has got its deadline but not yet written its check.
          if (request.exchange.canProbeClient()) {
            request.minProofNanos = System.nanoTime();
          }
          return rows.writeCheck(
                  request,
                  Mutation.CheckAttempt.ORDER_CHECK.key(),
                  request,
                  findInvocation(request))
              .thenCompose(_ -> request.recheckAuthorization())
              .thenApply(_ -> deadlineMillis);
        });
  }

  /** Returns the registry for the change that {@code request} makes, at most once per SDK call. */
  public BucketRegistry getRegistry(Request request) {
    BucketRegistry attributed = registry.withActor(request.describeActor());
    Invocation invocation = findInvocation(request);
    return invocation == null
        ? attributed
        : attributed.withCall(
            new BucketCall(
                invocation.callHash(),
                invocation.attemptNumber(),
                invocation.signatureHash(),
                invocation.mayReuseId()));
  }

  /** Deletes a bucket, or fails with the reason why it remains. */
  public CompletableFuture<?> deleteBucket(Request request, Bucket bucket) {
    return fetchDeadline(request)
        .thenCompose(deadlineMillis -> getRegistry(request).startDeletion(bucket, deadlineMillis))
        .thenCompose(
            started -> buckets.decideDeletion(started.orElseThrow(Failures::createNoSuchBucket)))
        .thenAccept(Failures::checkStatus);
  }

  /** Returns whether an earlier attempt has started the deletion of a bucket that is now gone. */
  public CompletableFuture<Boolean> hasEarlierDeletion(Request request) {
    String name = request.head.bucket();
    return getRegistry(request)
        .fetchEarlierResult(name)
        .thenCompose(earlier ->
            earlier.isEmpty()
                ? completedFuture(false)
                : registry
                    .fetchBucket(name)
                    .thenApply(
                        current -> current.isEmpty() || current.get().id() != earlier.get().id()));
  }

  private @Nullable Invocation findInvocation(Request request) {
    return rows.findCheckedInvocation(request, "", Invocation.Kind.WRITE);
  }
}
