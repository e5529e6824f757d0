package dev.tessera.gateway.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.VersionClient;
import dev.tessera.gateway.metadata.WritePermit;
import dev.tessera.gateway.transfer.ContentWriter;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.RequestBody;
import dev.tessera.s3.xml.XmlElement;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The steps that operations share: reading a body, storing bytes and committing a mutation. */
record Store(
    MetadataClient metadata,
    BucketResolver buckets,
    TransferResources transfers,
    ChangeAuditor auditor) {
  /** An object up to this size is stored in its metadata record, without a blob. */
  static final int MAX_INLINE_BYTES = 1024;

  /** Returns the time for a stored timestamp. One wrong clock does not affect it. */
  long getCurrentMillis() {
    return metadata.correctTime(System.currentTimeMillis());
  }

  /** Returns the object or the version that the request's URI names. */
  CompletableFuture<ObjectRecord> getObject(Request request) {
    S3Request head = request.head;
    return getObject(request, head.bucket(), head.key(), VersionHeaders.findVersionId(head));
  }

  /**
   * Returns version {@code id}, or the current object if that is null. Never returns a delete
   * marker.
   */
  CompletableFuture<ObjectRecord> getObject(
      Request request, String bucketName, String name, @Nullable VersionId id) {
    return buckets
        .withBucket(
            bucketName,
            bucket -> {
              ObjectKey key = ObjectKey.of(bucket.id(), name);
              return id == null
                  ? metadata.getObject(key, request)
                  : new VersionClient(metadata).getVersion(key, id, request);
            })
        .thenApply(object -> VersionHeaders.requireObject(object, id));
  }

  /**
   * Runs {@code write}, whose request has been read, unless writes to the prefix of {@code name}
   * are being shed.
   */
  <T> CompletableFuture<T> admitWrite(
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
          WritePermit permit = metadata.admitWrite(ObjectKey.of(bucket.id(), name));
          if (permit == null) {
            throw Failures.createSlowDown();
          }
          return completedFuture(permit)
              .thenCompose(write)
              .whenComplete((_, _) -> permit.release());
        });
  }

  /** Commits {@code mutation}, after its audit record if it needs one. */
  CompletableFuture<MutationResult> writeMutation(Request request, Mutation mutation) {
    AuditEvent event = ChangeAuditor.findEvent(request, mutation);
    return event == null
        ? sendMutation(request, mutation)
        : auditor.recordAndWrite(request, event, () -> sendMutation(request, mutation));
  }

  /** Commits under the request's deadline, unless its client has already given up. */
  private CompletableFuture<MutationResult> sendMutation(Request request, Mutation mutation) {
    if (!request.isWaiting()) {
      throw S3Error.REQUEST_TIMEOUT.withMessage("The connection closed before the commit.");
    }
    return metadata.writeMutation(
        mutation, request.createWriteSource(Invocations.findInvocation(request, mutation)));
  }

  /** Commits a mutation of the request's key, and fails unless the result is {@code OK}. */
  CompletableFuture<MutationResult> commitMutation(
      Request request, String name, Function<ObjectKey, Mutation> mutation) {
    return buckets
        .withBucket(
            request.head.bucket(),
            bucket ->
                request
                    .recheckAuthorization()
                    .thenCompose(_ ->
                        OverwriteGuard.writeMutation(
                            request,
                            bucket,
                            name,
                            mutation.apply(ObjectKey.of(bucket.id(), name)),
                            guarded -> writeMutation(request, guarded))))
        .thenApply(result -> {
          Failures.checkStatus(result.status());
          return result;
        });
  }

  /**
   * Like {@link #commitMutation}, for a write that has stored no bytes and so was not admitted yet.
   */
  CompletableFuture<MutationResult> admitAndCommit(
      Request request, String name, Function<ObjectKey, Mutation> mutation) {
    return admitWrite(request, name, () -> commitMutation(request, name, mutation));
  }

  /** Stores {@code source} for the object {@code name}, then runs {@code commit}. */
  <T> CompletableFuture<T> uploadContent(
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
          return ContentWriter.writeContent(
                  transfers,
                  source,
                  digests,
                  request.exchange.getBody()::getTrailers,
                  limits,
                  permit::beginWait)
              .thenCompose(commit)
              .whenComplete((result, failure) -> endUpload.run());
        });
  }

  /** Reads and verifies a body of at most {@code maxBytes}, and passes it to {@code parser}. */
  <T> CompletableFuture<T> readBody(Request request, int maxBytes, Function<byte[], T> parser) {
    RequestBody body = request.exchange.getBody();
    if (body.getLength() > maxBytes) {
      throw createBodyTooLarge(maxBytes);
    }
    // The checksum header of a completion describes the object, not the request body.
    DeclaredChecksum checksum =
        request.operation == Operation.COMPLETE_MULTIPART_UPLOAD
            ? null
            : DeclaredChecksum.findChecksum(request.head);
    PayloadDigests digests =
        PayloadDigests.create(request.head, request.signing.sha256(), checksum, null);
    int bufferBytes = (body.getLength() < 0 ? maxBytes : (int) body.getLength()) + 1;
    return transfers
        .reserveRequestDocument(bufferBytes)
        .thenCompose(reservation ->
            body.read(bufferBytes)
                .thenCompose(buffer -> {
                  byte[] bytes = ByteBufUtil.getBytes(buffer);
                  buffer.release();
                  if (bytes.length > maxBytes) {
                    throw createBodyTooLarge(maxBytes);
                  }
                  return transfers.runTask(
                      bytes.length,
                      () -> {
                        digests.addBytes(Unpooled.wrappedBuffer(bytes));
                        digests.verifyDigests(body.getTrailers());
                        return parser.apply(bytes);
                      });
                })
                .whenComplete((result, failure) -> reservation.release()))
        .thenCompose(parsed -> request.recheckAuthorization().thenApply(_ -> parsed));
  }

  CompletableFuture<XmlElement> readXml(Request request, int maxBytes, String rootName) {
    return readBody(request, maxBytes, bytes -> XmlElement.parse(bytes, rootName));
  }

  /** Waits for the end of a request that must have no body, which fixes its deadline. */
  CompletableFuture<?> readEmptyBody(Request request) {
    return readBody(request, 0, Function.identity());
  }

  private static S3Exception createBodyTooLarge(int maxBytes) {
    return S3Error.MAX_MESSAGE_LENGTH_EXCEEDED.withMessage(
        "The body of this request has at most " + maxBytes + " bytes.");
  }
}
