package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.admission.WritePermit;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.operation.retry.CallTarget;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.transfer.ContentWriter;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.PayloadDigests;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** An event loop's backends, and the steps of a write: admission, storing bytes and the commit. */
public record Store(
    MetadataClient metadata,
    BucketResolver buckets,
    RetryDeduplicator retries,
    BucketChanges bucketChanges,
    TransferResources transfers,
    Admission admission,
    ChangeAuditor auditor) {
  /** An object up to this size is stored in its metadata record, without a blob. */
  public static final int MAX_INLINE_BYTES = 1024;

  public BodyReader bodies() {
    return new BodyReader(transfers, metadata);
  }

  public ObjectLookup objects() {
    return new ObjectLookup(metadata, buckets, admission);
  }

  /** Throws until every node supports {@code version}, which {@code operation} needs. */
  public void requireWireVersion(int version, String operation) {
    if (!metadata.allowsWireVersion(version)) {
      throw Failures.createUnavailable(
          operation + " is unavailable until the operator has run tessera upgrade finalize.");
    }
  }

  /**
   * Returns the time for a stored timestamp. One wrong clock does not affect it: retention and
   * expiry periods start at it, so it throws unless two clocks agree.
   */
  public long getCurrentMillis() {
    return metadata
        .correctTime(System.currentTimeMillis())
        .orElseThrow(() ->
            Failures.createUnavailable("No two storage nodes that respond agree on the time."));
  }

  /**
   * Runs {@code write}, whose request has been read, unless writes to the prefix of {@code name}
   * are being shed.
   */
  public <T> CompletableFuture<T> admitWrite(
      Request request, String name, Supplier<CompletableFuture<T>> write) {
    return withPermit(
        request,
        name,
        permit -> {
          permit.beginWait();
          return write.get();
        });
  }

  private <T> CompletableFuture<T> withPermit(
      Request request, String name, Function<WritePermit, CompletableFuture<T>> write) {
    return buckets
        .resolveBucket(request.head.bucket())
        .thenCompose(bucket -> {
          WritePermit permit = admission.admitWrite(ObjectKey.of(bucket.id(), name));
          if (permit == null) {
            throw Failures.createSlowDown();
          }
          return completedFuture(permit)
              .thenCompose(write)
              .whenComplete((_, failure) -> permit.release(failure == null));
        });
  }

  /** Commits {@code mutation}, after its audit record if it needs one. */
  public CompletableFuture<MutationResult> writeMutation(Request request, Mutation mutation) {
    return writeMutation(request, mutation, "");
  }

  private CompletableFuture<MutationResult> writeMutation(
      Request request, Mutation mutation, String qualifier) {
    List<AuditEvent> events = ChangeAuditor.listEvents(request, mutation);
    return events.isEmpty()
        ? sendMutation(request, mutation, qualifier)
        : auditor.recordAndWrite(request, events, () -> sendMutation(request, mutation, qualifier));
  }

  /** Commits under the request's deadline, unless its client has already given up. */
  private CompletableFuture<MutationResult> sendMutation(
      Request request, Mutation mutation, String qualifier) {
    if (!request.isWaiting()) {
      throw S3Error.REQUEST_TIMEOUT.withMessage("The connection closed before the commit.");
    }
    request.minProofNanos =
        buckets.getMinProofNanos(request.head.bucket(), mutation.key().getBucketId());
    request.trace.enterStage(Stage.COMMIT);
    return metadata.writeMutation(
        mutation,
        request.createWriteSource(
            request.mutationConnection, retries.findInvocation(request, mutation, qualifier)));
  }

  /** Commits a mutation of the request's key, and fails unless the result is {@code OK}. */
  public CompletableFuture<MutationResult> commitMutation(
      Request request, String name, Function<ObjectKey, Mutation> mutation) {
    return commitMutation(request, CallTarget.ofKey(name), mutation);
  }

  /** The same for {@code target}, which may be an entry of DeleteObjects. */
  public CompletableFuture<MutationResult> commitMutation(
      Request request, CallTarget target, Function<ObjectKey, Mutation> mutation) {
    String name = target.name();
    return buckets
        .withBucket(
            request.head.bucket(),
            bucket ->
                Objects.<CompletableFuture<?>>requireNonNullElse(
                        retries.checkFormerIds(request, bucket.id(), target), completedFuture(true))
                    .thenCompose(_ -> request.recheckAuthorization())
                    .thenCompose(_ ->
                        OverwriteGuard.writeMutation(
                            request,
                            bucket,
                            name,
                            buckets
                                .getRecreationDates()
                                .markDateConflict(
                                    bucket, mutation.apply(ObjectKey.of(bucket.id(), name))),
                            guarded -> writeMutation(request, guarded, target.qualifier()))))
        .thenApply(result -> {
          Failures.checkStatus(result.status());
          request.earlierResponse = result.earlierResponse();
          return result;
        });
  }

  /**
   * Like {@link #commitMutation}, for a write that has stored no bytes and so was not admitted yet.
   */
  public CompletableFuture<MutationResult> admitAndCommit(
      Request request, String name, Function<ObjectKey, Mutation> mutation) {
    return admitWrite(request, name, () -> commitMutation(request, name, mutation));
  }

  /** Stores {@code source} for the object {@code name}, then runs {@code commit}. */
  public <T> CompletableFuture<T> uploadContent(
      Request request,
      String name,
      ByteSource source,
      PayloadDigests digests,
      ContentWriter.Limits limits,
      Function<StoredContent, CompletableFuture<T>> commit) {
    return withPermit(
        request,
        name,
        permit -> {
          Runnable endUpload = transfers.blobs().beginUpload();
          request.trace.enterStage(Stage.CLIENT_BODY);
          return ContentWriter.writeContent(
                  transfers,
                  source,
                  digests,
                  request.exchange.getBody()::getTrailers,
                  limits,
                  () -> {
                    request.trace.enterStage(Stage.BLOB_WRITE);
                    permit.beginWait();
                  })
              .thenCompose(commit)
              .whenComplete((result, failure) -> endUpload.run());
        });
  }
}
