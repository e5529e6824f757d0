package dev.tessera.gateway.operation.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.gateway.operation.retry.ClientProfile;
import dev.tessera.gateway.operation.retry.RejectionBudget;
import dev.tessera.gateway.operation.retry.RetryPolicy;
import dev.tessera.gateway.operation.retry.RetryPolicy.Credentials;
import dev.tessera.gateway.operation.retry.RetryPolicy.Rejection;
import dev.tessera.gateway.operation.retry.RetryPolicy.Step;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Names;
import dev.tessera.s3.Operation;
import dev.tessera.s3.Router;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies each SDK call at most once, for one event loop. No attempt applies after another has got
 * a final response, and none is rejected although another has applied.
 *
 * <p>A write passes {@link #startAttempt} once it is authorized, {@link #checkFormerIds} and {@link
 * #findInvocation} for each mutation, and {@link #finishAttempt} before its response. The group
 * that commits a mutation decides by the call's row whether it applies. {@link RetryPolicy} decides
 * what precedes an error.
 */
public final class RetryDeduplicator {
  public static final long DEFAULT_RENEWAL_MILLIS = 60_000;

  private final BucketRegistry registry;
  private final BucketResolver buckets;
  private final MetadataClient metadata;
  private final BodyReader bodies;
  private final CallRows rows;
  private final CallRenewal renewal;
  private final RejectionBudget budget = new RejectionBudget(System::nanoTime);

  /** {@code renewalMillis} is the period in which a running upload renews its call's row. */
  public RetryDeduplicator(
      BucketRegistry registry,
      BucketResolver buckets,
      MetadataClient metadata,
      TransferResources transfers,
      long renewalMillis) {
    this.registry = registry;
    this.buckets = buckets;
    this.metadata = metadata;
    bodies = new BodyReader(transfers, metadata);
    rows = new CallRows(registry, buckets, metadata);
    renewal = new CallRenewal(rows, transfers.loop(), renewalMillis);
  }

  /** Classifies the client of a request that may write. Call it before anything else. */
  public void classifyClient(Request request) {
    request.setRetryState(
        new RetryState(
            ClientProfile.parse(
                request.head.headers(),
                metadata.allowsWireVersion(ClientProfile.UNVERIFIED_IDS_VERSION))));
  }

  /** Keeps the rows of the call from expiring while the authorized {@code request} runs. */
  public void startAttempt(Request request) {
    if (request.getClient().hasId()) {
      renewal.startRenewal(request);
    }
  }

  /**
   * Fails if another attempt has decided the call under a former ID of the bucket, whose current
   * one is {@code bucketId}. Returns null if there is nothing to check.
   */
  public @Nullable CompletableFuture<?> checkFormerIds(
      Request request, long bucketId, CallTarget target) {
    return request.getClient().canIdentifyRetries()
            && !registry.getFormerIds(request.head.bucket()).isEmpty()
        ? rows.checkFormerIds(request, bucketId, target)
        : null;
  }

  /**
   * Returns what identifies {@code mutation} in the call's row, or null without an invocation ID.
   *
   * @param qualifier see {@link CallTarget#qualifier}
   * @param sourceId the version that a copy has read, or null
   */
  @Nullable Invocation findInvocation(
      Request request, Mutation mutation, String qualifier, @Nullable VersionId sourceId) {
    if (!request.getClient().hasId()) {
      return null;
    }
    boolean isCopy =
        request.operation == Operation.COPY_OBJECT
            || request.operation == Operation.UPLOAD_PART_COPY;

    ResponseDetails response =
        switch (mutation) {
          case Mutation.PutObject put when isCopy ->
              new ResponseDetails(put.object().summary().lastModifiedMillis(), sourceId, "");
          case Mutation.PutPart put when isCopy ->
              new ResponseDetails(put.part().summary().lastModifiedMillis(), sourceId, "");
          case Mutation.CreateUpload create ->
              new ResponseDetails(0, null, create.upload().uploadId());
          default -> null;
        };
    return rows.getAttempt(request)
        .createInvocation(
            mutation, qualifier, isCopy ? Invocation.Kind.COPY : Invocation.Kind.WRITE, response);
  }

  /**
   * Ends an attempt that has a {@code response} or else a {@code failure}. Returns null if that
   * outcome stands, or else the outcome to send, once the call's rows agree with it.
   */
  public @Nullable CompletableFuture<S3Response> finishAttempt(
      Request request, @Nullable S3Response response, @Nullable Throwable failure) {
    ClientProfile client = request.getClient();
    if (!client.hasId()) {
      return null;
    }
    renewal.stopRenewal(request);
    if (failure != null) {
      return client.mayHaveOtherAttempts() ? finishFailedAttempt(request, failure) : null;
    } else if (!RetryPolicy.isBucketChange(request.operation)) {
      return null;
    }
    // The later attempts then succeed without an effect.
    request.deadline = metadata.createDeadline();
    return rows.checkBucketChange(request, Invocation.Kind.FINISHED_CHANGE)
        .handle((_, _) -> requireNonNull(response));
  }

  /** Fails if another attempt has decided the request's change of a bucket's settings. */
  public CompletableFuture<?> checkSettingsChange(Request request) {
    return rows.checkBucketChange(request, Invocation.Kind.WRITE)
        .thenCompose(_ -> checkEmptyKeyOfFormerIds(request));
  }

  /** Checks a DeleteObjects, whose rejections are recorded at the empty key. */
  public CompletableFuture<?> checkBatch(Request request) {
    return checkEmptyKey(request);
  }

  /**
   * Returns the {@code response} to DeleteObjects, but {@code NoSuchBucket} only if no earlier
   * attempt has deleted one of {@code entries} from a former bucket.
   */
  public <T> CompletableFuture<T> checkMissingBucket(
      Request request, List<XmlElement> entries, CompletableFuture<T> response) {
    return response.exceptionallyCompose(failure -> {
      ClientProfile client = request.getClient();
      List<FormerBucketId> deletedIds =
          registry.getFormerIds(request.head.bucket()).stream()
              .filter(former -> former.id() != FormerBucketId.MISSING_BUCKET_ID)
              .toList();
      if (!Failures.hasError(failure, S3Error.NO_SUCH_BUCKET)
          || deletedIds.isEmpty()
          || !client.mayHaveOtherAttempts()) {
        return response;
      }
      List<CallTarget> targets = BatchEntries.listTargets(entries);
      if (client.isNumberedRetry()) {
        targets.forEach(target -> reserveBudget(request, target, true));
      }
      return checkTargets(
              targets, target -> rows.checkIds(request, deletedIds, target, Invocation.Kind.WRITE))
          .thenCompose(_ -> response);
    });
  }

  /** Fails with {@link CallAppliedException} if an earlier attempt has deleted {@code entry}. */
  CompletableFuture<?> checkEntry(Request request, CallTarget entry) {
    return runStep(
        request, entry, request.getClient().isNumberedRetry() ? Step.CHECK : Step.CHECK_UNMETERED);
  }

  /** Aborts the repetitions of a DeleteObjects attempt whose response lists errors. */
  public CompletableFuture<?> recordBatchErrors(Request request) {
    // A record would abort the repetition that follows a closed connection.
    return request.getClient().mayBeRepeated() && request.isWaiting()
        ? runStep(request, CallTarget.EMPTY_KEY, Step.RECORD)
        : completedFuture(true);
  }

  /** Fails with the error for {@code failure} of {@code target}, after the policy's step. */
  public <T> CompletableFuture<T> rejectTarget(
      Request request, CallTarget target, Throwable failure) {
    S3Exception error = Failures.toS3Exception(failure, request.exchange.getRequestId());
    ClientProfile client = request.getClient();
    Rejection rejection = describeRejection(request, target, error.getError());
    Step step = RetryPolicy.selectStep(client, rejection);
    if (step == Step.NONE) {
      return failedFuture(error.getError().getStatus() == 503 ? failure : error);
    } else if (step == Step.WITHHOLD) {
      return failedFuture(withholdError(error));
    }
    CompletableFuture<?> entriesChecked =
        RetryPolicy.hasUncheckedEntries(client, rejection)
            ? checkListedEntries(request, error)
            : completedFuture(true);
    // The record precedes a withheld error too, because it fences the earlier attempts.
    return entriesChecked
        .handle((_, _) -> true)
        .thenCompose(_ -> runStep(request, target, step))
        .thenCompose(_ -> entriesChecked)
        .thenCompose(_ -> failedFuture(error));
  }

  CallRows getRows() {
    return rows;
  }

  private CompletableFuture<S3Response> finishFailedAttempt(Request request, Throwable failure) {
    // A form or an STS request has its operation before its signature.
    if (request.accessKey == null
        && request.operation == null
        && (Failures.hasError(failure, S3Error.INVALID_ACCESS_KEY_ID)
            || Failures.hasError(failure, S3Error.SIGNATURE_DOES_NOT_MATCH))) {
      request.identifyDeletedKey();
    }
    if (request.hasEndedCredentials) {
      routeRequest(request);
    }
    return this.<S3Response>rejectTarget(request, getTarget(request), failure)
        .exceptionallyCompose(rejection ->
            Futures.unwrap(rejection) instanceof CallAppliedException
                    && RetryPolicy.isBucketChange(request.operation)
                ? repeatChangeResponse(request, rejection)
                : failedFuture(rejection))
        // SlowDown promises that the write did not apply, but another attempt may have. The write
        // itself can be shed, and so can the record of its rejection.
        .exceptionallyCompose(rejection ->
            failedFuture(
                Failures.isSlowDown(rejection)
                    ? S3Error.REQUEST_THROTTLED.withMessage("Reduce the request rate.")
                    : rejection));
  }

  /** A change of a quota has its row at its tenant. */
  private static CallTarget getTarget(Request request) {
    boolean changesQuota =
        request.operation == Operation.PUT_TENANT_QUOTA
            || request.operation == Operation.DELETE_TENANT_QUOTA;
    String prefix = changesQuota ? request.head.getParameter("prefix", "") : "";
    return CallTarget.ofKey(
        changesQuota && prefix.getBytes(UTF_8).length <= Names.MAX_KEY_BYTES
            ? prefix
            : request.head.key());
  }

  /** The operation determines the key at which an earlier attempt has its row. */
  private static void routeRequest(Request request) {
    try {
      request.operation = Router.selectOperation(request.head);
    } catch (S3Exception unsupported) {
      request.operation = null; // No attempt of such a request applies.
    }
  }

  private static Rejection describeRejection(Request request, CallTarget target, S3Error error) {
    int nameLength = request.head.bucket().length();
    return new Rejection(
        error,
        nameLength == 0 || nameLength > Names.MAX_BUCKET_LENGTH ? null : request.operation,
        CallRows.isBatchEntry(request, target),
        request.accessKey == null
            ? Credentials.UNPROVEN
            : request.hasEndedCredentials ? Credentials.ENDED : Credentials.VALID,
        request.isWaiting());
  }

  private CompletableFuture<?> runStep(Request request, CallTarget target, Step step) {
    ClientProfile client = request.getClient();
    boolean isRecord = step == Step.RECORD || step == Step.RECORD_UNMETERED;
    if (step == Step.CHECK || step == Step.RECORD) {
      reserveBudget(request, target, isRecord || client.isNumberedRetry());
    }
    return rows.checkAllIds(
        request,
        target,
        isRecord && client.mayBeRepeated() ? Invocation.Kind.REJECTION : Invocation.Kind.WRITE);
  }

  private void reserveBudget(Request request, CallTarget target, boolean storesRow) {
    int byteCount =
        storesRow
            ? RejectionBudget.FIXED_RECORD_BYTES + target.name().getBytes(UTF_8).length
            : RejectionBudget.CHECK_BYTES;
    // Unlike the rejection itself, a 503 promises nothing about earlier attempts.
    if (!budget.tryReserveBytes(request.getAccessKey().id(), request.hashUser(), byteCount)) {
      throw Failures.createUnavailable("Too many writes of this caller were rejected.");
    }
  }

  /** Fails unless no other attempt has applied an entry of a DeleteObjects with {@code error}. */
  private CompletableFuture<?> checkListedEntries(Request request, S3Exception error) {
    if (request.getClient().isNumberedRetry() || request.exchange.getBody().isFinished()) {
      return failedFuture(withholdError(error));
    }
    return Futures.startOperation(
            () -> bodies.readRejectedXml(request, XmlElement.MAX_DOCUMENT_BYTES, "Delete"))
        .thenApply(document -> BatchEntries.listTargets(BatchEntries.parseEntries(document)))
        // An invalid request has deleted nothing, but one that timed out may be valid.
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof S3Exception invalid
                    && invalid.getError().getStatus() < 500
                    && invalid.getError() != S3Error.REQUEST_TIMEOUT
                ? completedFuture(List.of())
                : failedFuture(failure))
        .thenCompose(
            targets -> checkTargets(targets, target -> runStep(request, target, Step.CHECK)));
  }

  private static CompletableFuture<?> checkTargets(
      List<CallTarget> targets, Function<CallTarget, CompletableFuture<?>> check) {
    return CompletableFuture.allOf(
        targets.stream().map(check).toArray(CompletableFuture<?>[]::new));
  }

  private static S3Exception withholdError(S3Exception error) {
    return Failures.createUnavailable(error.getDetail() + " Another attempt may have applied.");
  }

  private CompletableFuture<?> checkEmptyKey(Request request) {
    return buckets.withBucket(
        request.head.bucket(),
        bucket ->
            checkEmptyKeyOfFormerIds(request)
                .thenCompose(_ ->
                    rows.checkRow(
                        request, bucket.id(), CallTarget.EMPTY_KEY, Invocation.Kind.WRITE)));
  }

  private CompletableFuture<?> checkEmptyKeyOfFormerIds(Request request) {
    return rows.checkIds(
        request,
        registry.getFormerIds(request.head.bucket()),
        CallTarget.EMPTY_KEY,
        Invocation.Kind.WRITE);
  }

  /**
   * Responds as the attempt that has changed the bucket. Under a reused ID that may be another
   * call's, so its effect must still be there.
   */
  private CompletableFuture<S3Response> repeatChangeResponse(Request request, Throwable failure) {
    S3Request head = request.head;
    S3Response response = new S3Response(head.method().equals(HttpMethod.DELETE) ? 204 : 200);
    boolean isCreation = request.operation == Operation.CREATE_BUCKET;
    if (isCreation) {
      response.setHeader(HttpHeaderNames.LOCATION, "/" + head.bucket());
    }
    if (!request.getClient().mayReuseId()) {
      return completedFuture(response);
    }
    boolean isVerifiable =
        isCreation
            ? !LockDocuments.parseFlag(head, LockDocuments.LOCK_ENABLED)
            : request.operation == Operation.DELETE_BUCKET;
    return isVerifiable
        ? buckets
            .existsAfterDeletion(head.bucket())
            .thenCompose(
                exists -> exists == isCreation ? completedFuture(response) : failedFuture(failure))
        : failedFuture(failure);
  }
}
