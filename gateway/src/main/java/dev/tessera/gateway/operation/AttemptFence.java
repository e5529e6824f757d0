package dev.tessera.gateway.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Names;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.server.S3Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the earlier attempts of an SDK call from applying after a retry has got a final response,
 * and a retry from being rejected although an earlier attempt has applied.
 *
 * <p>Such a retry leaves a record at its key, under the ID that the bucket's name has at that time:
 * by its commit, or else by {@link #recordRejection}. A commit checks the record under the current
 * ID, and {@link #checkFormerIds} those under the name's other recent IDs.
 */
record AttemptFence(
    BucketRegistry registry,
    BucketResolver buckets,
    MissingBucketRecorder missingBuckets,
    RejectionBudget budget) {
  private static final Set<Operation> BUCKET_CHANGES =
      EnumSet.of(
          Operation.CREATE_BUCKET,
          Operation.DELETE_BUCKET,
          Operation.PUT_BUCKET_VERSIONING,
          Operation.PUT_OBJECT_LOCK_CONFIGURATION,
          Operation.PUT_BUCKET_LIFECYCLE_CONFIGURATION,
          Operation.DELETE_BUCKET_LIFECYCLE,
          Operation.PUT_BUCKET_CORS,
          Operation.DELETE_BUCKET_CORS);

  /** Fails if a later attempt has a record at key {@code name} under a former ID of the bucket. */
  CompletableFuture<?> checkFormerIds(Request request, String name) {
    List<FormerBucketId> formerIds = registry.getFormerIds(request.head.bucket());
    if (formerIds.isEmpty()) {
      return completedFuture(true);
    }
    return Futures.collectAll(
        formerIds.stream()
            .map(former -> checkFormerKey(request, ObjectKey.of(former.id(), name)))
            .toList());
  }

  /** Checks a call whose keys are in its body. Its rejection is recorded at the empty key. */
  CompletableFuture<?> checkBatch(Request request) {
    BatchConnection connection = new BatchConnection(request, () -> checkEmptyKey(request));
    request.mutationConnection = connection;
    return connection.checkAttempt();
  }

  private CompletableFuture<?> checkEmptyKey(Request request) {
    return buckets.withBucket(
        request.head.bucket(),
        bucket ->
            checkFormerIds(request, "")
                .thenCompose(_ -> buckets.checkAttempt(request, ObjectKey.of(bucket.id(), ""))));
  }

  /**
   * Like {@link #recordRejection}, for a whole request. It also records a bucket change that has
   * succeeded, whose later attempts then succeed without an effect.
   */
  CompletableFuture<S3Response> recordOutcome(
      Request request, CompletableFuture<S3Response> response) {
    CompletableFuture<S3Response> recorded = recordRejection(request, request.head.key(), response);
    return recorded
        .thenCompose(success ->
            BUCKET_CHANGES.contains(request.operation)
                ? buckets.recordChange(request).handle((_, _) -> success)
                : recorded)
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof CallAppliedException
                    && BUCKET_CHANGES.contains(request.operation)
                ? completedFuture(createChangeResponse(request))
                : failedFuture(failure));
  }

  private static S3Response createChangeResponse(Request request) {
    S3Response response =
        new S3Response(request.head.method().equals(HttpMethod.DELETE) ? 204 : 200);
    return request.operation == Operation.CREATE_BUCKET
        ? response.setHeader(HttpHeaderNames.LOCATION, "/" + request.head.bucket())
        : response;
  }

  /**
   * Returns {@code response}, but a final error of a retry only after it is recorded.
   *
   * @param name the object's key, which a bucket change ignores
   */
  <T> CompletableFuture<T> recordRejection(
      Request request, String name, CompletableFuture<T> response) {
    return response.exceptionallyCompose(failure -> {
      boolean isRetry = Invocations.isRetry(request);
      if (!isRetry && !buckets.mayBeRepeated(request)) {
        return failedFuture(failure);
      }
      S3Exception error = Failures.toS3Exception(failure, request.exchange.getRequestId());
      if (isRetry && error.getError() == S3Error.SLOW_DOWN) {
        // SlowDown promises that the write did not apply, but an earlier attempt may have.
        throw Failures.createUnavailable("The gateway is overloaded.");
      }
      String bucketName = request.head.bucket();
      int status = error.getError().getStatus();
      if (request.operation == null
          || request.accessKey == null
          || bucketName.isEmpty()
          || bucketName.length() > Names.MAX_BUCKET_LENGTH
          || status == 500
          || status == 503) {
        return failedFuture(status == 503 ? failure : error);
      }
      if (isRetry) {
        return writeRecord(request, name).thenCompose(_ -> failedFuture(error));
      }
      return dependsOnState(request, status)
          ? checkNotApplied(request, name).thenCompose(_ -> failedFuture(error))
          : failedFuture(error);
    });
  }

  /** A group's 412 needs no check, because it has looked for the call before the condition. */
  private static boolean dependsOnState(Request request, int status) {
    return status == 404
        || status == 409
        || (status == 412 && request.head.headers().contains(AmzHeaders.COPY_SOURCE));
  }

  /** Fails if the call has applied. A first or unnumbered attempt stores nothing by this. */
  private CompletableFuture<?> checkNotApplied(Request request, String name) {
    return checkAllIds(request, name, () -> completedFuture(true));
  }

  private CompletableFuture<?> writeRecord(Request request, String name) {
    // Unlike the rejection itself, a 503 promises nothing about earlier attempts.
    if (!budget.tryReserveRecord(request.getAccessKey().id(), name.getBytes(UTF_8).length)) {
      throw Failures.createUnavailable("Too many retries of this access key were rejected.");
    }
    return checkAllIds(request, name, () -> writeRecordWithoutBucket(request, name));
  }

  private CompletableFuture<?> checkAllIds(
      Request request, String name, Supplier<CompletableFuture<Boolean>> checkWithoutBucket) {
    if (BUCKET_CHANGES.contains(request.operation)) {
      return buckets.checkAttempt(request);
    }
    return buckets
        .withBucket(
            request.head.bucket(),
            bucket -> buckets.checkAttempt(request, ObjectKey.of(bucket.id(), name)))
        .exceptionallyCompose(failure ->
            Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
                ? checkWithoutBucket.get()
                : failedFuture(failure))
        // The rejection would be wrong if an earlier attempt had applied in a bucket that is gone.
        .thenCompose(_ -> checkFormerIds(request, name));
  }

  private CompletableFuture<Boolean> writeRecordWithoutBucket(Request request, String name) {
    return buckets
        .checkAttempt(request, ObjectKey.of(FormerBucketId.MISSING_BUCKET_ID, name))
        .thenCompose(_ -> missingBuckets.recordMissingBucket(request.head.bucket()))
        .thenApply(created -> {
          if (created.isPresent()) {
            throw Failures.createUnavailable("The bucket was created during the request.");
          }
          return true;
        });
  }

  /** A group looks for the record before it finds the bucket closed. */
  private CompletableFuture<Boolean> checkFormerKey(Request request, ObjectKey key) {
    return buckets
        .checkAttempt(request, key)
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof BucketClosedException
                ? completedFuture(true)
                : failedFuture(failure));
  }
}
