package dev.tessera.gateway.metadata;

import dev.tessera.gateway.metadata.directory.DateLimits;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Linearizable access to object metadata from one event loop. Futures complete on that loop. A
 * listener gets exactly one call on it, possibly before its {@code start} method returns. Calls
 * wait through a failover. They fail with {@link BucketClosedException}, {@link
 * ReadAbandonedException}, or with {@link RpcException}: {@code OVERLOADED} if load is shed,
 * otherwise {@code UNAVAILABLE}, after which a write may or may not have taken effect.
 */
public interface MetadataClient {
  /** Returns the latest version, which may be a delete marker. */
  default CompletableFuture<Optional<ObjectRecord>> getObject(ObjectKey key, Requester requester) {
    return readQuery(new Query.GetObject(key), requester).thenApply(QueryResult::findObject);
  }

  /** Serves {@code query} for the part of its range that the owner of its first position holds. */
  void startRead(Query query, ReadListener listener);

  /** Like {@link #startRead}. */
  default CompletableFuture<QueryResult> readQuery(Query query, Requester requester) {
    FutureListener.ForRead listener = new FutureListener.ForRead(requester);
    startRead(query, listener);
    return listener.future;
  }

  /**
   * Lists up to {@code maxEntries} (at least 1) objects and common prefixes.
   *
   * @param start the first position to consider; one before {@code prefix} starts at {@code prefix}
   * @param delimiter UTF-8 bytes, or empty for none
   */
  default void startListing(
      ObjectKey prefix,
      ObjectKey start,
      byte[] delimiter,
      int maxEntries,
      ListingListener listener) {
    new ObjectListingRead(this, prefix, start, delimiter, maxEntries, listener).start();
  }

  /** Like {@link #startListing}. */
  default CompletableFuture<ObjectPage> listObjects(
      ObjectKey prefix, ObjectKey start, byte[] delimiter, int maxEntries, Requester requester) {
    FutureListener.ForListing listener = new FutureListener.ForListing(requester);
    startListing(prefix, start, delimiter, maxEntries, listener);
    return listener.future;
  }

  /** Returns an upload, with all of its parts if {@code includeParts}. */
  default CompletableFuture<Optional<Upload>> getUpload(
      ObjectKey key, String uploadId, boolean includeParts) {
    return getUpload(key, uploadId, includeParts, UnaryOperator.identity());
  }

  /**
   * Returns an upload. Its parts may exceed the heap, so they arrive in pages, and {@code
   * selectParts} reduces those that have been read so far to those that the caller needs.
   */
  default CompletableFuture<Optional<Upload>> getUpload(
      ObjectKey key,
      String uploadId,
      boolean includeParts,
      UnaryOperator<List<PartRecord>> selectParts) {
    return new Listings(this)
        .readUpload(new Query.GetUpload(key, uploadId, includeParts), null, selectParts);
  }

  /**
   * Lists uploads by key, then by upload ID. Fewer than {@code maxEntries} means that none remain.
   *
   * @param afterUploadId skips the uploads of key {@code start} up to this ID; empty skips none
   */
  default CompletableFuture<List<Upload>> listUploads(
      ObjectKey prefix,
      ObjectKey start,
      String afterUploadId,
      int maxEntries,
      Requester requester) {
    return new Listings(this).listUploads(prefix, start, afterUploadId, maxEntries, requester);
  }

  /** Returns this event loop's watcher. Its watches need wire version 4. */
  PrefixWatcher getPrefixWatcher();

  /** Returns whether a mutation may use the additions of wire format {@code version}. */
  boolean allowsWireVersion(int version);

  /**
   * Returns the wall clock reading {@code localMillis}, or the storage nodes' if it is wrong.
   * Returns nothing if no two clocks agree.
   */
  OptionalLong correctTime(long localMillis);

  /** Returns the limits for the dates of the objects that reads return if they start afterwards. */
  DateLimits getDateLimits();

  /** Returns the lost dates of all keys for which a read has completed, and possibly others. */
  List<LostDates> getLostDates();

  /**
   * Fixes a write's deadline. Call it as soon as the request's last byte has been read, and once.
   */
  WriteDeadline createDeadline();

  /**
   * Commits {@code mutation} at most once, and not after a write that began when its client had
   * disconnected. The status is never {@code WRONG_RANGE}, {@code STALE_STAMP}, {@code BATCH_FULL}
   * or {@code BUCKET_CLOSED}.
   */
  void startWrite(Mutation mutation, WriteSource source, WriteListener listener);

  /** Like {@link #startWrite}. */
  default CompletableFuture<MutationResult> writeMutation(Mutation mutation, WriteSource source) {
    FutureListener.ForWrite listener = new FutureListener.ForWrite();
    startWrite(mutation, source, listener);
    return listener.future;
  }

  /**
   * Writes one mutation to each owned part of {@code range}, in order, until one is not {@code OK}.
   */
  CompletableFuture<MutationStatus> writeToEachPart(
      KeyRange range, Function<KeyRange, Mutation> createMutation);

  /** Returns parts that tile a bucket. Each has one owner, unless a range has just moved. */
  List<KeyRange> splitBucket(long bucketId);

  /** Runs {@code visitPart} for all parts of {@link #splitBucket} in parallel. */
  default <T> CompletableFuture<List<T>> visitBucket(
      long bucketId, Function<KeyRange, CompletableFuture<T>> visitPart) {
    return Futures.collectAll(splitBucket(bucketId).stream().map(visitPart).toList());
  }

  /**
   * Writes to all ranges of a bucket in parallel. Returns the first status other than {@code OK},
   * if any.
   */
  default CompletableFuture<MutationStatus> writeToBucket(
      long bucketId, Function<KeyRange, Mutation> createMutation) {
    return visitBucket(bucketId, part -> writeToEachPart(part, createMutation))
        .thenApply(statuses ->
            statuses.stream()
                .filter(status -> status != MutationStatus.OK)
                .findFirst()
                .orElse(MutationStatus.OK));
  }

  /**
   * Closes every range of a bucket for deletion {@code attempt}. Returns {@code OK}, {@code
   * BUCKET_NOT_EMPTY} or {@code ATTEMPT_ABORTED}.
   */
  default CompletableFuture<MutationStatus> closeBucket(long bucketId, int attempt) {
    return writeToBucket(
        bucketId, part -> new Mutation.CloseBucket(part.start(), part.end(), attempt));
  }

  /** Reopens every range of a bucket, after the coordinator has aborted {@code attempt}. */
  default CompletableFuture<MutationStatus> reopenBucket(long bucketId, int attempt) {
    return writeToBucket(
        bucketId, part -> new Mutation.ReopenBucket(part.start(), part.end(), attempt));
  }
}
