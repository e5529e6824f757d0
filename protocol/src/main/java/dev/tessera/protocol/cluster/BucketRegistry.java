package dev.tessera.protocol.cluster;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's buckets, as one gateway event loop sees them. Futures complete on that loop.
 * All methods but {@link #getCachedBucket} are linearizable and need a coordinator majority. The
 * methods that change a bucket return it without its configuration.
 */
public interface BucketRegistry {
  /** Returns a view whose changes the audit log attributes to {@code actor}, not to this node. */
  BucketRegistry withActor(String actor);

  /**
   * Returns a view whose creation, configuration or deletion of a bucket has no effect, and returns
   * the earlier result, if an earlier attempt of {@code call} has made it.
   */
  BucketRegistry withCall(BucketCall call);

  /** Returns the result of the change that an earlier attempt of this view's call has made. */
  CompletableFuture<Optional<Bucket>> fetchEarlierResult(String name);

  /** Returns the locally known bucket, which may have been deleted since. Null proves nothing. */
  @Nullable Bucket getCachedBucket(String name);

  /** Returns the current bucket, and updates the local copy. */
  CompletableFuture<Optional<Bucket>> fetchBucket(String name);

  /** Returns all buckets in name order. */
  CompletableFuture<List<Bucket>> listBuckets();

  /**
   * Returns a time on the coordinators' clock, a few seconds ahead. After it, a change with that
   * {@code deadlineMillis} is rejected, wherever it has waited. So is one that a change with a
   * higher deadline has overtaken.
   */
  CompletableFuture<Long> fetchDeadline();

  /**
   * Returns the new bucket, or nothing if the name is taken.
   *
   * @param enablesLock sets {@link Bucket#lockPending}
   */
  CompletableFuture<Optional<Bucket>> createBucket(
      String name, boolean enablesLock, long deadlineMillis);

  default CompletableFuture<Optional<Bucket>> createBucket(String name, long deadlineMillis) {
    return createBucket(name, false, deadlineMillis);
  }

  /** Clears {@link Bucket#lockPending}, after every range of the bucket has stored the lock. */
  CompletableFuture<Optional<Bucket>> finishCreation(Bucket bucket);

  /**
   * Sets a configuration document, or removes it if {@code value} is null. Nothing if the bucket is
   * gone.
   */
  CompletableFuture<Optional<Bucket>> configureBucket(
      Bucket bucket, String name, @Nullable String value, long deadlineMillis);

  /**
   * Completes when no gateway can renew the lease on its access keys without every change that was
   * committed before the call.
   */
  CompletableFuture<?> awaitPropagation();

  /**
   * Starts a deletion attempt, or extends the deadline of an undecided one, and returns the bucket.
   * Nothing if it is gone.
   */
  CompletableFuture<Optional<Bucket>> startDeletion(Bucket bucket, long deadlineMillis);

  /**
   * Decides attempt {@code bucket.deletionAttempt()} unless it is already decided. After its
   * deadline, it is aborted whatever {@code delete} is. Returns the bucket with that ID afterwards,
   * or nothing if it is gone.
   *
   * @param dateMillis becomes the {@link FormerBucketId#dateMillis} of a deleted bucket
   */
  CompletableFuture<Optional<Bucket>> finishDeletion(
      Bucket bucket, boolean delete, long dateMillis);

  default CompletableFuture<Optional<Bucket>> finishDeletion(Bucket bucket, boolean delete) {
    return finishDeletion(bucket, delete, 0);
  }

  /** Returns the local copy of the recent IDs that precede any bucket returned for {@code name}. */
  List<FormerBucketId> getFormerIds(String name);

  /**
   * Adds {@link FormerBucketId#MISSING_BUCKET_ID} to the former IDs of {@code name}, or returns the
   * bucket if it exists.
   */
  CompletableFuture<Optional<Bucket>> recordMissingBucket(String name);
}
