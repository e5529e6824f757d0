package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.operation.retry.CallAttempt;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.gateway.operation.retry.InvocationHashes;
import dev.tessera.gateway.operation.retry.RetryPolicy;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks and writes the rows of a request's SDK call, by mutations that change no object. Each
 * fails with {@link CallAppliedException} if an earlier attempt has applied, and with a 503 if a
 * later one has had a final result.
 *
 * <p>An attempt leaves its row at its key, under the ID that the bucket's name has at that time. A
 * commit checks the row under the current ID, and this class those under the name's former IDs.
 */
final class CallRows {
  /** The former IDs that one key checks at once. */
  static final int MAX_CHECK_COUNT = 128;

  /** The same for DeleteObjects, whose 1,000 keys must not fill their event loop's write queue. */
  private static final int MAX_BATCH_CHECK_COUNT = 8;

  private final BucketRegistry registry;
  private final BucketResolver buckets;
  private final MetadataClient metadata;
  private final MissingBucketRecorder missingBuckets;
  private final InvocationHashes hashes = new InvocationHashes();

  CallRows(BucketRegistry registry, BucketResolver buckets, MetadataClient metadata) {
    this.registry = registry;
    this.buckets = buckets;
    this.metadata = metadata;
    missingBuckets = new MissingBucketRecorder(registry, System::nanoTime);
  }

  /** {@code request} is authenticated, and has an invocation ID. */
  CallAttempt getAttempt(Request request) {
    RetryState state = request.getRetryState();
    if (state.attempt == null) {
      state.attempt =
          new CallAttempt(
              state.client,
              request.getAccessKey().id(),
              request.head.bucket(),
              request.exchange,
              hashes);
    }
    return state.attempt;
  }

  /** Returns the invocation for a {@link Mutation.CheckAttempt}, or null if it needs no check. */
  @Nullable Invocation findCheckedInvocation(
      Request request, String qualifier, Invocation.Kind kind) {
    return request.getClient().canIdentifyRetries()
        ? getAttempt(request)
            .createInvocation(Mutation.CheckAttempt.ORDER_CHECK, qualifier, kind, null)
        : null;
  }

  /** Checks the row of {@code target} under {@code bucketId} alone. */
  CompletableFuture<Boolean> checkRow(
      Request request, long bucketId, CallTarget target, Invocation.Kind kind) {
    Invocation invocation = findCheckedInvocation(request, target.qualifier(), kind);
    return invocation == null
        ? completedFuture(true)
        : writeCheck(request, ObjectKey.of(bucketId, target.name()), invocation);
  }

  /** Checks the row of a bucket change, which belongs to no bucket. */
  CompletableFuture<Boolean> checkBucketChange(Request request, Invocation.Kind kind) {
    return checkRow(request, FormerBucketId.MISSING_BUCKET_ID, CallTarget.EMPTY_KEY, kind);
  }

  /** Checks the row of {@code target} wherever another attempt can have left one, or will look. */
  CompletableFuture<?> checkAllIds(Request request, CallTarget target, Invocation.Kind kind) {
    if (RetryPolicy.isBucketChange(request.operation)) {
      return checkBucketChange(request, kind);
    }
    String bucketName = request.head.bucket();
    return buckets
        .withBucket(
            bucketName,
            bucket ->
                // The record of a rejected entry needs its marker too.
                selectFormerIds(request, bucket.id(), target)
                    .thenCompose(_ -> checkRow(request, bucket.id(), target, kind)))
        .exceptionallyCompose(failure ->
            Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
                ? checkRow(request, FormerBucketId.MISSING_BUCKET_ID, target, kind)
                    .thenCompose(_ -> recordMissingBucket(bucketName))
                : failedFuture(failure))
        // The rejection would be wrong if an earlier attempt had applied in a bucket that is gone.
        .thenCompose(_ -> checkIds(request, registry.getFormerIds(bucketName), target, kind));
  }

  /** Checks the former IDs before a commit to {@code bucketId}. */
  CompletableFuture<?> checkFormerIds(Request request, long bucketId, CallTarget target) {
    return selectFormerIds(request, bucketId, target)
        .thenCompose(formerIds -> checkIds(request, formerIds, target, Invocation.Kind.WRITE));
  }

  CompletableFuture<?> checkIds(
      Request request, List<FormerBucketId> formerIds, CallTarget target, Invocation.Kind kind) {
    return checkInPages(
        formerIds,
        isBatchEntry(request, target) ? MAX_BATCH_CHECK_COUNT : MAX_CHECK_COUNT,
        former -> ignoreClosedBucket(checkRow(request, former.id(), target, kind)));
  }

  /** Postpones the expiry of the row at the request's key, if there is one. */
  CompletableFuture<?> renewRow(Request request) {
    Invocation renewal =
        new Invocation(0, 0, getAttempt(request).getCallHash(), Invocation.Kind.RENEWAL);
    return buckets.withBucket(
        request.head.bucket(),
        bucket ->
            metadata.writeMutation(
                new Mutation.CheckAttempt(ObjectKey.of(bucket.id(), request.head.key())),
                new WriteSource(metadata.createDeadline(), null, renewal)));
  }

  CompletableFuture<Boolean> writeCheck(Request request, ObjectKey key, Invocation invocation) {
    if (request.deadline == null) {
      request.deadline = metadata.createDeadline(); // It was rejected before its last byte.
    }
    return metadata
        .writeMutation(new Mutation.CheckAttempt(key), request.createWriteSource(null, invocation))
        .thenApply(result -> {
          Failures.checkStatus(result.status());
          return true;
        });
  }

  static boolean isBatchEntry(Request request, CallTarget target) {
    return request.operation == Operation.DELETE_OBJECTS && !target.name().isEmpty();
  }

  /** Runs {@code check} for all {@code formerIds}, at most {@code pageSize} at once. */
  static CompletableFuture<?> checkInPages(
      List<FormerBucketId> formerIds,
      int pageSize,
      Function<FormerBucketId, CompletableFuture<Boolean>> check) {
    CompletableFuture<?> checked = completedFuture(true);
    for (int start = 0; start < formerIds.size(); start += pageSize) {
      List<FormerBucketId> page =
          formerIds.subList(start, Math.min(formerIds.size(), start + pageSize));
      checked = checked.thenCompose(_ -> Futures.collectAll(page.stream().map(check).toList()));
    }
    return checked;
  }

  /** A group looks for the row before it finds the bucket closed. */
  static CompletableFuture<Boolean> ignoreClosedBucket(CompletableFuture<Boolean> check) {
    return check.exceptionallyCompose(failure ->
        Futures.unwrap(failure) instanceof BucketClosedException
            ? completedFuture(true)
            : failedFuture(failure));
  }

  /** An entry of DeleteObjects skips the IDs that its call has never used. */
  private CompletableFuture<List<FormerBucketId>> selectFormerIds(
      Request request, long bucketId, CallTarget target) {
    List<FormerBucketId> formerIds = registry.getFormerIds(request.head.bucket());
    RetryState state = request.getRetryState();
    if (!isBatchEntry(request, target) || !state.client.canIdentifyRetries()) {
      return completedFuture(formerIds);
    }
    if (state.batchMarkers == null) {
      state.batchMarkers = new BatchMarkers(request, this);
    }
    return state.batchMarkers.selectFormerIds(bucketId, formerIds);
  }

  private CompletableFuture<Boolean> recordMissingBucket(String name) {
    return missingBuckets
        .recordMissingBucket(name)
        .thenApply(created -> {
          if (created.isPresent()) {
            throw Failures.createUnavailable("The bucket was created during the request.");
          }
          return true;
        });
  }
}
