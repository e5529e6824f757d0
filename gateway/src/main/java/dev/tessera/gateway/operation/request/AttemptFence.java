package dev.tessera.gateway.operation.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.rpc.Futures;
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
import java.util.function.Function;

/**
 * Keeps the earlier attempts of an SDK call from applying after a retry has got a final response,
 * and a retry from being rejected although an earlier attempt has applied.
 *
 * <p>Such a retry leaves a record at its key, under the ID that the bucket's name has at that time:
 * by its commit, or else by {@link #recordRejection}. A commit checks the record under the current
 * ID, and {@link #checkFormerIds} those under the name's other recent IDs.
 */
public record AttemptFence(
    BucketRegistry registry,
    BucketResolver buckets,
    MissingBucketRecorder missingBuckets,
    RejectionBudget budget) {
  /** The former IDs that one key checks at once. */
  static final int MAX_CHECK_COUNT = 128;

  /** The same for DeleteObjects, whose 1,000 keys must not fill their event loop's write queue. */
  private static final int MAX_BATCH_CHECK_COUNT = 8;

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

  /** An SDK without attempt numbers may retry these 4xx errors. */
  private static final Set<S3Error> RETRIED_ERRORS =
      EnumSet.of(S3Error.REQUEST_TIMEOUT, S3Error.EXPIRED_TOKEN);

  /**
   * The errors of a whole DeleteObjects that also hold for its earlier attempts: they had the same
   * document, or {@link #checkMissingBucket} has looked for them.
   */
  private static final Set<S3Error> FINAL_BATCH_ERRORS =
      EnumSet.of(S3Error.MALFORMED_XML, S3Error.NO_SUCH_BUCKET);

  /** Fails if a later attempt has a record at key {@code name} under a former ID of the bucket. */
  public CompletableFuture<?> checkFormerIds(Request request, String name) {
    return checkFormerIds(request, name, createCheck(request, CallTarget.ofKey(name)));
  }

  /**
   * The same before a commit to {@code bucketId}. DeleteObjects skips the IDs that it never used.
   */
  public CompletableFuture<?> checkFormerIds(Request request, long bucketId, CallTarget target) {
    String name = target.name();
    if (!usesMarkers(request, name)) {
      return checkFormerIds(request, name, createCheck(request, target));
    }
    return selectFormerIds(request, bucketId)
        .thenCompose(formerIds -> checkIds(request, formerIds, name, createCheck(request, target)));
  }

  private Function<ObjectKey, CompletableFuture<Boolean>> createCheck(
      Request request, CallTarget target) {
    return key -> buckets.checkAttempt(request, key, target.qualifier());
  }

  private CompletableFuture<List<FormerBucketId>> selectFormerIds(Request request, long bucketId) {
    if (request.batchMarkers == null) {
      request.batchMarkers = new BatchMarkers(request, buckets);
    }
    return request.batchMarkers.selectFormerIds(
        bucketId, registry.getFormerIds(request.head.bucket()));
  }

  private CompletableFuture<?> checkFormerIds(
      Request request, String name, Function<ObjectKey, CompletableFuture<Boolean>> check) {
    return checkIds(request, registry.getFormerIds(request.head.bucket()), name, check);
  }

  private static CompletableFuture<?> checkIds(
      Request request,
      List<FormerBucketId> formerIds,
      String name,
      Function<ObjectKey, CompletableFuture<Boolean>> check) {
    int pageSize =
        request.operation == Operation.DELETE_OBJECTS && !name.isEmpty()
            ? MAX_BATCH_CHECK_COUNT
            : MAX_CHECK_COUNT;
    return checkInPages(
        formerIds,
        pageSize,
        former -> ignoreClosedBucket(check.apply(ObjectKey.of(former.id(), name))));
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

  /** Checks a call whose keys are in its body. Its rejection is recorded at the empty key. */
  public CompletableFuture<?> checkBatch(Request request) {
    BatchConnection connection = new BatchConnection(request, () -> checkEmptyKey(request));
    request.mutationConnection = connection;
    return connection.checkAttempt();
  }

  /**
   * Returns the {@code response} to DeleteObjects, but {@code NoSuchBucket} only if no earlier
   * attempt has deleted one of {@code targets} from a former bucket.
   */
  public <T> CompletableFuture<T> checkMissingBucket(
      Request request, List<CallTarget> targets, CompletableFuture<T> response) {
    return response.exceptionallyCompose(failure -> {
      List<FormerBucketId> deletedIds =
          registry.getFormerIds(request.head.bucket()).stream()
              .filter(former -> former.id() != FormerBucketId.MISSING_BUCKET_ID)
              .toList();
      boolean isRetry = Invocations.isRetry(request);
      if (!Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
          || deletedIds.isEmpty()
          || !(isRetry || buckets.mayBeRepeated(request))) {
        return response;
      }
      List<CallTarget> validTargets =
          targets.stream()
              .filter(target -> target.name().getBytes(UTF_8).length <= Names.MAX_KEY_BYTES)
              .toList();
      if (isRetry) {
        validTargets.forEach(target -> reserveRecord(request, target.name()));
      }
      return Futures.collectAll(
              validTargets.stream()
                  .map(target ->
                      checkIds(request, deletedIds, target.name(), createCheck(request, target))
                          .thenApply(_ -> true))
                  .toList())
          .thenCompose(_ -> response);
    });
  }

  private CompletableFuture<?> checkEmptyKey(Request request) {
    return buckets.withBucket(
        request.head.bucket(),
        bucket ->
            checkFormerIds(request, "")
                .thenCompose(
                    _ -> buckets.checkAttempt(request, ObjectKey.of(bucket.id(), ""), "")));
  }

  /**
   * Like {@link #recordRejection}, for a whole request. It also records a bucket change that has
   * succeeded, whose later attempts then succeed without an effect.
   */
  public CompletableFuture<S3Response> recordOutcome(
      Request request, CompletableFuture<S3Response> response) {
    CompletableFuture<S3Response> recorded =
        recordRejection(request, CallTarget.ofKey(request.head.key()), response);
    return recorded
        .thenCompose(success ->
            BUCKET_CHANGES.contains(request.operation)
                ? buckets.recordChange(request).handle((_, _) -> success)
                : recorded)
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof CallAppliedException
                    && BUCKET_CHANGES.contains(request.operation)
                ? confirmEarlierChange(request)
                    .thenCompose(isConfirmed ->
                        isConfirmed
                            ? completedFuture(createChangeResponse(request))
                            : failedFuture(failure))
                : failedFuture(failure))
        .exceptionallyCompose(failure -> failedFuture(replaceSlowDown(request, failure)));
  }

  /**
   * SlowDown promises that the write did not apply, but another attempt may have. The write itself
   * can be shed, and so can the record of its rejection.
   */
  private Throwable replaceSlowDown(Request request, Throwable failure) {
    return (Invocations.isRetry(request) || buckets.mayBeRepeated(request))
            && Failures.isSlowDown(failure)
        ? Failures.createUnavailable("The gateway is overloaded.")
        : failure;
  }

  /**
   * Returns whether the recorded change stands for that of {@code request}. Under a reused ID it
   * may be another call's, so its effect must still be there.
   */
  private CompletableFuture<Boolean> confirmEarlierChange(Request request) {
    if (!buckets.mayReuseId(request)) {
      return completedFuture(true);
    }
    boolean isCreation =
        request.operation == Operation.CREATE_BUCKET
            && !LockDocuments.parseFlag(request.head, LockDocuments.LOCK_ENABLED);
    return isCreation || request.operation == Operation.DELETE_BUCKET
        ? buckets
            .existsAfterDeletion(request.head.bucket())
            .thenApply(exists -> exists == isCreation)
        : completedFuture(false);
  }

  private static S3Response createChangeResponse(Request request) {
    S3Response response =
        new S3Response(request.head.method().equals(HttpMethod.DELETE) ? 204 : 200);
    return request.operation == Operation.CREATE_BUCKET
        ? response.setHeader(HttpHeaderNames.LOCATION, "/" + request.head.bucket())
        : response;
  }

  /**
   * Returns {@code response}, but a final error of a retry, or of a request that may be a
   * repetition, only after it is recorded.
   *
   * @param target ignored for a bucket change
   */
  public <T> CompletableFuture<T> recordRejection(
      Request request, CallTarget target, CompletableFuture<T> response) {
    String name = target.name();
    return response.exceptionallyCompose(failure -> {
      boolean isRetry = Invocations.isRetry(request);
      if (!isRetry && !buckets.mayBeRepeated(request)) {
        return failedFuture(failure);
      }
      S3Exception error = Failures.toS3Exception(failure, request.exchange.getRequestId());
      String bucketName = request.head.bucket();
      int status = error.getError().getStatus();
      if (isRetry
          && request.accessKey == null
          && error.getError() == S3Error.INVALID_ACCESS_KEY_ID) {
        // The key may have been deleted since an earlier attempt, whose row needs authentication.
        throw Failures.createUnavailable(
            error.getDetail() + " An earlier attempt may have applied.");
      }
      if (request.operation == null
          || request.accessKey == null
          || bucketName.isEmpty()
          || bucketName.length() > Names.MAX_BUCKET_LENGTH
          || status == 500
          || status == 503) {
        return failedFuture(status == 503 ? failure : error);
      }
      // A record would abort the repetition that follows a redirect or a closed connection.
      if (status == 307 || !request.isWaiting()) {
        return failedFuture(error);
      }
      if (RETRIED_ERRORS.contains(error.getError())
          && !request.hasExpiredSession
          && buckets.hasUniqueId(request)) {
        // The SDK retries this error, and its retries equal repetitions.
        throw Failures.createUnavailable(error.getDetail());
      }
      CompletableFuture<?> recorded;
      boolean isBatch = request.operation == Operation.DELETE_OBJECTS;
      if (request.hasExpiredSession) {
        // A repetition has the same expired token, and a retry with a new one must apply.
        reserveRecord(request, name);
        recorded = checkAllIds(request, name, createCheck(request, target));
      } else if (isBatch && !name.isEmpty()) {
        recorded = checkBatchEntry(request, target, status);
      } else if (isRetry || !isStoredByGroup(request, status)) {
        recorded = writeRecord(request, name, isRetry || !requiresPermission(status));
      } else {
        return failedFuture(error);
      }
      if (isBatch && name.isEmpty() && isRetry && !FINAL_BATCH_ERRORS.contains(error.getError())) {
        // The rows of an earlier attempt are at the keys in the body, which were not checked.
        return recorded.thenCompose(_ ->
            failedFuture(
                Failures.createUnavailable(
                    error.getDetail() + " An earlier attempt may have deleted keys.")));
      }
      return recorded.thenCompose(_ -> failedFuture(error));
    });
  }

  /** Aborts the repetitions of a DeleteObjects attempt whose response lists errors. */
  public CompletableFuture<?> recordBatchErrors(Request request) {
    // A record would abort the repetition that follows a closed connection.
    return buckets.mayBeRepeated(request) && request.isWaiting()
        ? writeRecord(request, "", true)
        : completedFuture(true);
  }

  /** Returns whether {@code status} is a failed condition, which its group has recorded. */
  private static boolean isStoredByGroup(Request request, int status) {
    return status == 412
        && (request.operation == Operation.PUT_OBJECT
            || request.operation == Operation.COMPLETE_MULTIPART_UPLOAD);
  }

  /** Returns whether only a caller that could also store rows by its writes gets {@code status}. */
  private static boolean requiresPermission(int status) {
    return status == 404 || status == 412 || status == 507;
  }

  /** A first attempt stores nothing by this, because {@link #recordBatchErrors} covers it. */
  private CompletableFuture<?> checkBatchEntry(Request request, CallTarget target, int status) {
    return Invocations.isRetry(request) || status == 404
        ? checkEntry(request, target)
        : completedFuture(true);
  }

  /** Fails with {@link CallAppliedException} if an earlier attempt has deleted {@code target}. */
  CompletableFuture<?> checkEntry(Request request, CallTarget target) {
    if (Invocations.isRetry(request)) {
      reserveRecord(request, target.name());
    }
    return checkAllIds(request, target.name(), createCheck(request, target));
  }

  private CompletableFuture<?> writeRecord(Request request, String name, boolean usesBudget) {
    if (usesBudget) {
      reserveRecord(request, name);
    }
    return checkAllIds(request, name, key -> buckets.rejectAttempt(request, key, ""));
  }

  private void reserveRecord(Request request, String name) {
    // Unlike the rejection itself, a 503 promises nothing about earlier attempts.
    if (!budget.tryReserveRecord(request.getAccessKey().id(), name.getBytes(UTF_8).length)) {
      throw Failures.createUnavailable("Too many writes of this access key were rejected.");
    }
  }

  private CompletableFuture<?> checkAllIds(
      Request request, String name, Function<ObjectKey, CompletableFuture<Boolean>> check) {
    if (BUCKET_CHANGES.contains(request.operation)) {
      return check.apply(Mutation.CheckAttempt.ORDER_CHECK.key());
    }
    return buckets
        .withBucket(
            request.head.bucket(),
            bucket ->
                markBatch(request, bucket.id(), name)
                    .thenCompose(_ -> check.apply(ObjectKey.of(bucket.id(), name))))
        .exceptionallyCompose(failure ->
            Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
                ? check
                    .apply(ObjectKey.of(FormerBucketId.MISSING_BUCKET_ID, name))
                    .thenCompose(_ -> recordMissingBucket(request))
                : failedFuture(failure))
        // The rejection would be wrong if an earlier attempt had applied in a bucket that is gone.
        .thenCompose(_ -> checkFormerIds(request, name, check));
  }

  /** The record of a rejected entry needs its marker too. */
  private CompletableFuture<?> markBatch(Request request, long bucketId, String name) {
    return usesMarkers(request, name) ? selectFormerIds(request, bucketId) : completedFuture(true);
  }

  private boolean usesMarkers(Request request, String name) {
    return request.operation == Operation.DELETE_OBJECTS
        && !name.isEmpty()
        && buckets.hasCheckedCallRow(request);
  }

  private CompletableFuture<Boolean> recordMissingBucket(Request request) {
    return missingBuckets
        .recordMissingBucket(request.head.bucket())
        .thenApply(created -> {
          if (created.isPresent()) {
            throw Failures.createUnavailable("The bucket was created during the request.");
          }
          return true;
        });
  }

  /** A group looks for the record before it finds the bucket closed. */
  static CompletableFuture<Boolean> ignoreClosedBucket(CompletableFuture<Boolean> check) {
    return check.exceptionallyCompose(failure ->
        Futures.unwrap(failure) instanceof BucketClosedException
            ? completedFuture(true)
            : failedFuture(failure));
  }
}
