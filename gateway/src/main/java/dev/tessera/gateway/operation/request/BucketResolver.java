package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.VersionClient;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Futures;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns bucket names into IDs, and drives deletions. A cached ID is safe to use, because a bucket
 * is closed in its groups before its name is freed. Whoever meets a closed bucket finishes the
 * deletion attempt, so a gateway that dies during one blocks nobody.
 */
public final class BucketResolver {
  private static final int MAX_ATTEMPTS = 5;

  private final BucketRegistry registry;
  private final MetadataClient metadata;
  private final PendingLocks pendingLocks;

  public BucketResolver(BucketRegistry registry, MetadataClient metadata) {
    this.registry = registry;
    this.metadata = metadata;
    this.pendingLocks = new PendingLocks(registry, metadata);
  }

  /** Returns the cached bucket, which may be deleted, or else the current one. */
  CompletableFuture<Bucket> resolveBucket(String name) {
    Bucket cached = registry.getCachedBucket(name);
    return cached != null ? completedFuture(cached) : fetchBucket(name);
  }

  public CompletableFuture<Bucket> fetchBucket(String name) {
    return registry
        .fetchBucket(name)
        .thenApply(bucket -> bucket.orElseThrow(Failures::createNoSuchBucket));
  }

  /** Runs {@code action}, and again with the current bucket each time that it finds one closed. */
  public <T> CompletableFuture<T> withBucket(
      String name, Function<Bucket, CompletableFuture<T>> action) {
    return attemptAction(name, action, 1);
  }

  /** See {@link BucketRegistry#getCachedBucket}. */
  public @Nullable Bucket findCachedBucket(String name) {
    return registry.getCachedBucket(name);
  }

  /** Returns the cached bucket if an operation can use it at once, or else null. */
  public @Nullable Bucket findUsableBucket(String name) {
    Bucket cached = registry.getCachedBucket(name);
    return cached == null || cached.lockPending() ? null : cached;
  }

  /** Returns the bucket for an attempt, counted from 1. Only the first uses the cached one. */
  CompletableFuture<Bucket> resolveUsableBucket(String name, int attemptNumber) {
    return Futures.compose(
        Futures.startOperation(() ->
            attemptNumber == 1
                ? resolveBucket(name)
                : fetchBucket(name).thenCompose(this::resolveBucketState)),
        bucket ->
            bucket.lockPending()
                ? pendingLocks.storeLock(bucket).thenApply(_ -> bucket)
                : completedFuture(bucket));
  }

  static boolean allowsRetry(Throwable failure, int attemptNumber) {
    return Futures.unwrap(failure) instanceof BucketClosedException && attemptNumber < MAX_ATTEMPTS;
  }

  RecreationDates getRecreationDates() {
    return new RecreationDates(registry, metadata);
  }

  /** Reads one key, which fails if the ID is closed. */
  public CompletableFuture<Boolean> checkOpen(Bucket bucket) {
    return metadata
        .getObject(ObjectKey.of(bucket.id(), ""), Requester.ALWAYS_WAITING)
        .thenApply(_ -> true);
  }

  public CompletableFuture<Boolean> hasNoVersions(Bucket bucket) {
    return new VersionClient(metadata).isBucketEmpty(bucket.id());
  }

  /** Returns whether {@code name} is taken, after deciding any deletion in progress. */
  public CompletableFuture<Boolean> existsAfterDeletion(String name) {
    return registry
        .fetchBucket(name)
        .thenCompose(bucket ->
            bucket.isPresent() && bucket.get().deleting()
                ? decideDeletion(bucket.get()).thenApply(status -> status != MutationStatus.OK)
                : completedFuture(bucket.isPresent()));
  }

  private <T> CompletableFuture<T> attemptAction(
      String name, Function<Bucket, CompletableFuture<T>> action, int attemptNumber) {
    return Futures.compose(resolveUsableBucket(name, attemptNumber), action)
        .exceptionallyCompose(failure ->
            allowsRetry(failure, attemptNumber)
                ? attemptAction(name, action, attemptNumber + 1)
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

  /** Aborts the attempt if the dates of the bucket's objects have no known upper bound. */
  private CompletableFuture<Optional<Bucket>> finishDeletion(Bucket bucket, boolean isClosed) {
    OptionalLong dateMillis = getRecreationDates().computeLastDateMillis(bucket);
    return registry.finishDeletion(
        bucket, isClosed && dateMillis.isPresent(), dateMillis.orElse(0));
  }

  /**
   * Decides the bucket's current attempt. The result is {@code OK} exactly if the bucket is gone.
   */
  CompletableFuture<MutationStatus> decideDeletion(Bucket bucket) {
    return metadata
        .closeBucket(bucket.id(), bucket.deletionAttempt())
        .thenCompose(status ->
            finishDeletion(bucket, status == MutationStatus.OK)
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
