package dev.tessera.gateway.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.VersionClient;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.S3Error;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Turns bucket names into IDs, and drives deletions. A cached ID is safe to use, because a bucket
 * is closed in its groups before its name is freed. Whoever meets a closed bucket finishes the
 * deletion attempt, so a gateway that dies during one blocks nobody.
 */
final class BucketResolver {
  private static final int MAX_ATTEMPTS = 5;
  private static final byte[] NO_DELIMITER = new byte[0];
  private static final List<S3Error> STATE_ERRORS =
      List.of(S3Error.NO_SUCH_BUCKET, S3Error.BUCKET_NOT_EMPTY, S3Error.INVALID_BUCKET_STATE);

  private final BucketRegistry registry;
  private final MetadataClient metadata;

  BucketResolver(BucketRegistry registry, MetadataClient metadata) {
    this.registry = registry;
    this.metadata = metadata;
  }

  /** Returns the cached bucket, which may be deleted, or else the current one. */
  CompletableFuture<Bucket> resolveBucket(String name) {
    Bucket cached = registry.getCachedBucket(name);
    return cached != null ? completedFuture(cached) : fetchBucket(name);
  }

  CompletableFuture<Bucket> fetchBucket(String name) {
    return registry
        .fetchBucket(name)
        .thenApply(bucket -> bucket.orElseThrow(Failures::createNoSuchBucket));
  }

  /** Runs {@code action}, and again with the current bucket each time that it finds one closed. */
  <T> CompletableFuture<T> withBucket(String name, Function<Bucket, CompletableFuture<T>> action) {
    return attemptAction(name, resolveBucket(name), action, 1);
  }

  /** Lists one entry, which also proves that the ID is open. */
  CompletableFuture<Boolean> isEmpty(Bucket bucket) {
    ObjectKey prefix = ObjectKey.of(bucket.id(), "");
    return metadata
        .listObjects(prefix, prefix, NO_DELIMITER, 1, Requester.ALWAYS_WAITING)
        .thenApply(page -> page.entries().isEmpty());
  }

  /** Like {@link #isEmpty}, but also counts noncurrent versions and delete markers. */
  CompletableFuture<Boolean> hasNoVersions(Bucket bucket) {
    ObjectKey prefix = ObjectKey.of(bucket.id(), "");
    return new VersionClient(metadata)
        .listVersions(prefix, prefix, null, "", 1, Requester.ALWAYS_WAITING)
        .thenApply(List::isEmpty);
  }

  /**
   * Returns the coordinators' deadline for the change that {@code request} makes. The request may
   * have waited in a paused gateway until its client has continued elsewhere. So a group must
   * accept a write under the request's own deadline, after the coordinators' clock was read.
   */
  CompletableFuture<Long> fetchDeadline(Request request) {
    return registry
        .fetchDeadline()
        .thenCompose(deadlineMillis ->
            checkOrder(request)
                .thenCompose(_ -> request.recheckAuthorization())
                .thenApply(_ -> deadlineMillis));
  }

  /** Fails if a later attempt of the request's SDK call has passed this check. */
  CompletableFuture<?> checkAttempt(Request request) {
    return Invocations.findNumberedInvocation(request) == null
        ? completedFuture(true)
        : checkOrder(request);
  }

  /**
   * Returns {@code change}, but a rejection due to the bucket's state only after {@link
   * #checkAttempt}. It ends the SDK call, so an earlier attempt must not apply to a later state.
   */
  <T> CompletableFuture<T> orderRejection(Request request, CompletableFuture<T> change) {
    return change.exceptionallyCompose(failure ->
        STATE_ERRORS.stream().anyMatch(error -> Failures.hasError(failure, error))
            ? checkAttempt(request).thenCompose(_ -> failedFuture(failure))
            : failedFuture(failure));
  }

  private CompletableFuture<?> checkOrder(Request request) {
    return metadata
        .writeMutation(
            Mutation.DeleteObject.ORDER_CHECK,
            request.createWriteSource(Invocations.findNumberedInvocation(request)))
        .thenAccept(result -> Failures.checkStatus(result.status()));
  }

  /** Deletes a bucket, or fails with the reason why it remains. */
  CompletableFuture<?> deleteBucket(Request request, Bucket bucket) {
    return fetchDeadline(request)
        .thenCompose(deadlineMillis ->
            registry.withActor(request.describeActor()).startDeletion(bucket, deadlineMillis))
        .thenCompose(started -> decideDeletion(started.orElseThrow(Failures::createNoSuchBucket)))
        .thenAccept(Failures::checkStatus);
  }

  /** Returns whether {@code name} is taken, after deciding any deletion in progress. */
  CompletableFuture<Boolean> existsAfterDeletion(String name) {
    return registry
        .fetchBucket(name)
        .thenCompose(bucket ->
            bucket.isPresent() && bucket.get().deleting()
                ? decideDeletion(bucket.get()).thenApply(status -> status != MutationStatus.OK)
                : completedFuture(bucket.isPresent()));
  }

  private <T> CompletableFuture<T> attemptAction(
      String name,
      CompletableFuture<Bucket> bucket,
      Function<Bucket, CompletableFuture<T>> action,
      int attemptNumber) {
    return Futures.compose(bucket, action)
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof BucketClosedException && attemptNumber < MAX_ATTEMPTS
                ? attemptAction(
                    name,
                    fetchBucket(name).thenCompose(this::resolveBucketState),
                    action,
                    attemptNumber + 1)
                : failedFuture(failure));
  }

  /**
   * Brings the groups in line with the registry. If that deletes the bucket, the next attempt sees
   * it.
   */
  private CompletableFuture<Bucket> resolveBucketState(Bucket bucket) {
    if (bucket.deleting()) {
      return decideDeletion(bucket).thenApply(status -> bucket);
    } else if (bucket.deletionAttempt() > 0) {
      return metadata
          .reopenBucket(bucket.id(), bucket.deletionAttempt())
          .thenApply(status -> bucket);
    }
    return completedFuture(bucket);
  }

  /**
   * Decides the bucket's current attempt. The result is {@code OK} exactly if the bucket is gone.
   */
  private CompletableFuture<MutationStatus> decideDeletion(Bucket bucket) {
    return metadata
        .closeBucket(bucket.id(), bucket.deletionAttempt())
        .thenCompose(status ->
            registry
                .finishDeletion(bucket, status == MutationStatus.OK)
                .thenCompose(survivor ->
                    survivor.isEmpty()
                        ? completedFuture(MutationStatus.OK)
                        : metadata
                            .reopenBucket(bucket.id(), bucket.deletionAttempt())
                            .thenApply(_ ->
                                status == MutationStatus.OK
                                    ? MutationStatus.ATTEMPT_ABORTED
                                    : status)));
  }
}
