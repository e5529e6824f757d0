package dev.tessera.gateway.operation.object;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.blob.BlobMissingException;
import dev.tessera.gateway.encryption.CustomerKey;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.encryption.EncryptionHeaders;
import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.ContentRequiredException;
import dev.tessera.gateway.operation.request.DataKeys;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.FutureWrites;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.UploadOperation;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.transfer.ContentReader;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.Names;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.Preconditions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * CopyObject and UploadPartCopy. No blob ever has two owners, so a copy writes its own, unless it
 * replaces the row of its source.
 */
public record Copies(Store store, MultipartUploads uploads) {
  private record Source(String bucket, String name, @Nullable VersionId versionId) {}

  public CompletableFuture<S3Response> copyObject(Request request) {
    S3Request head = request.head;
    Source source = parseSource(request);
    boolean replacesHeaders = isReplaced(head, "x-amz-metadata-directive");
    boolean replacesTags = isReplaced(head, "x-amz-tagging-directive");
    ChecksumAlgorithm requestedAlgorithm = DeclaredChecksum.findRequestedAlgorithm(head);
    boolean inPlace = source.bucket.equals(head.bucket()) && source.name.equals(head.key());
    ObjectLock lock = LockDocuments.parseHeaders(head, store);
    Condition requestedCondition = WriteConditions.parseCondition(head);
    boolean replacesAttributes =
        replacesHeaders
            || replacesTags
            || requestedAlgorithm != null
            || head.headers().contains("x-amz-storage-class");
    if (inPlace
        && source.versionId == null
        && !replacesAttributes
        && request.encryption.isEmpty()
        && !selectsMasterKey(request)) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "A copy of an object to itself must replace its metadata, tags, checksum, storage class or encryption.");
    }
    return withSourceObject(
        request,
        source,
        object -> {
          inheritEncryption(request, object);
          if (!replacesTags && !object.tags().isEmpty()) {
            request.checkAuthorization(() ->
                Authorizer.authorizeTagCopy(
                    request, source.bucket, source.name, source.versionId != null));
          }
          NewObject target =
              new NewObject(
                  head.key(),
                  replacesHeaders ? StoredHeaders.extractHeaders(head) : object.headers(),
                  replacesTags ? Tagging.parseHeader(head) : object.tags(),
                  inPlace
                      ? addSourceCondition(requestedCondition, source, object)
                      : requestedCondition,
                  lock);
          VersionId sourceId = findVersionId(object);
          // A copy that replaces no attribute can only be meant to replace the data key.
          boolean renewsDataKey = !replacesAttributes && object.content().encryption() != null;
          CompletableFuture<FutureWrites.Commit> written =
              inPlace
                      && !renewsDataKey
                      && mayKeepContent(object, requestedAlgorithm)
                      && keepsEncryption(request, object)
                  ? target
                      .replaceMetadata(store, request, object)
                      .exceptionallyCompose(failure ->
                          Futures.unwrap(failure) instanceof ContentRequiredException
                              ? copyContent(request, object, target, requestedAlgorithm)
                              : failedFuture(failure))
                  : copyContent(request, object, target, requestedAlgorithm);
          return written.thenApply(commit -> createCopyResponse(request, commit, sourceId));
        });
  }

  /** As on Amazon S3, where it is every bucket's default, a copy does not lose SSE-S3. */
  private static void inheritEncryption(Request request, ObjectRecord source) {
    WrappedKey key = source.content().findKey();
    if (key != null && !key.usesCustomerKey() && request.encryption.customerKey() == null) {
      request.encryption = new EncryptionHeaders(true, null, null);
    }
  }

  private boolean selectsMasterKey(Request request) {
    return DataKeys.selectsMasterKey(
        request, store.buckets().findCachedBucket(request.head.bucket()));
  }

  /**
   * Returns whether a copy onto {@code source} gets the same type of encryption, and any same key.
   */
  private boolean keepsEncryption(Request request, ObjectRecord source) {
    CustomerKey sourceKey = request.encryption.sourceKey();
    CustomerKey targetKey = request.encryption.customerKey();
    if (sourceKey != null || targetKey != null) {
      return sourceKey != null && targetKey != null && sourceKey.hasSameBytes(targetKey);
    }
    return selectsMasterKey(request) == (source.content().encryption() != null);
  }

  /** Only the group knows whether versioning was enabled after {@code source} was written. */
  private boolean mayKeepContent(
      ObjectRecord source, @Nullable ChecksumAlgorithm requestedAlgorithm) {
    ObjectChecksum checksum = source.checksum();
    boolean keepsChecksum =
        requestedAlgorithm == null
            || (checksum != null && Checksums.getAlgorithm(checksum) == requestedAlgorithm);
    return keepsChecksum
        && source.version() == null
        && !source.content().blobs().isEmpty()
        && store.metadata().allowsWireVersion(Condition.Source.KEPT_CONTENT_VERSION);
  }

  private CompletableFuture<FutureWrites.Commit> copyContent(
      Request request,
      ObjectRecord source,
      NewObject target,
      @Nullable ChecksumAlgorithm requestedAlgorithm) {
    ChecksumAlgorithm algorithm =
        requestedAlgorithm == null && source.checksum() != null
            ? Checksums.getAlgorithm(source.checksum())
            : requestedAlgorithm;
    VersionId sourceId = findVersionId(source);
    return withSourceBytes(
        request,
        source,
        new ByteRange(0, source.summary().size()),
        bytes ->
            target.upload(
                store,
                request,
                new UploadOperation.Input(
                    bytes, PayloadDigests.createUnchecked(algorithm), NewObject.LIMITS, sourceId)));
  }

  public CompletableFuture<S3Response> copyPart(Request request) {
    Source source = parseSource(request);
    String rangeHeader = request.head.getHeader("x-amz-copy-source-range");
    return withSourceObject(
        request,
        source,
        object -> {
          long size = object.summary().size();
          ByteRange range =
              rangeHeader == null
                  ? new ByteRange(0, size)
                  : ByteRange.parseCopyRange(rangeHeader, size);
          VersionId sourceId = findVersionId(object);
          return withSourceBytes(
                  request,
                  object,
                  range,
                  bytes ->
                      uploads.writePart(request, bytes, sourceId, PayloadDigests::createUnchecked))
              .thenApply(written -> createPartResponse(request, written, sourceId));
        });
  }

  /** A copy onto the key of its source must not undo a write that commits while it reads. */
  private static Condition addSourceCondition(
      Condition condition, Source source, ObjectRecord object) {

    return condition.withSource(Condition.Source.of(source.versionId, object));
  }

  private CompletableFuture<S3Response> withSourceObject(
      Request request, Source source, Function<ObjectRecord, CompletableFuture<S3Response>> write) {
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ ->
            retryOnMissingBlob(() ->
                store
                    .objects()
                    .getObject(request, source.bucket, source.name, source.versionId)
                    .exceptionallyCompose(failure ->
                        failedFuture(
                            Failures.hasError(failure, S3Error.METHOD_NOT_ALLOWED)
                                ? S3Error.INVALID_REQUEST.withMessage(
                                    "The source of a copy must not be a delete marker.")
                                : failure))
                    .thenCompose(object -> {
                      DataKeys.checkObjectKey(
                          object.content().findKey(), request.encryption.sourceKey());
                      if (!store
                          .objects()
                          .checkModified(
                              request, Preconditions.ofCopySource(request.head), object)) {
                        throw Preconditions.createFailure();
                      }
                      return write.apply(object);
                    })));
  }

  private <T> CompletableFuture<T> withSourceBytes(
      Request request,
      ObjectRecord object,
      ByteRange range,
      Function<ByteSource, CompletableFuture<T>> write) {
    WrappedKey storedKey = object.content().findKey();
    DataKey key =
        store
            .keys()
            .unwrapKey(
                storedKey, DataKeys.checkObjectKey(storedKey, request.encryption.sourceKey()));
    ContentReader reader =
        new ContentReader(store.transfers().blobs(), object.content(), key, range);
    Runnable releaseBlobs = reader.retainBlobs();
    ByteSource bytes =
        range.length() > BlobRef.MAX_LENGTH ? new LongCopySource(store, request, reader) : reader;
    return completedFuture(bytes)
        .thenCompose(write)
        .whenComplete((result, failure) -> releaseBlobs.run());
  }

  /**
   * A long copy can outlast the deadline of its arrival. Its source takes the role of the request
   * body: the copy stops if the client disconnects, and the deadline starts at the last byte.
   */
  private record LongCopySource(Store store, Request request, ContentReader reader)
      implements ByteSource {
    @Override
    public long getLength() {
      return reader.getLength();
    }

    @Override
    public boolean isFinished() {
      return reader.isFinished();
    }

    @Override
    public CompletableFuture<ByteBuf> read(int maxBytes) {
      if (!request.isWaiting()) {
        return failedFuture(
            S3Error.REQUEST_TIMEOUT.withMessage("The connection closed during the copy."));
      }
      CompletableFuture<ByteBuf> block = reader.read(maxBytes);
      if (reader.isFinished()) {
        request.deadline = store.metadata().createDeadline();
      }
      return block;
    }
  }

  /** The response keeps only this, and not the blob references of the whole source. */
  private static @Nullable VersionId findVersionId(ObjectRecord source) {
    return source.version() == null ? null : source.version().id();
  }

  private static S3Response createCopyResponse(
      Request request, FutureWrites.Commit commit, @Nullable VersionId sourceId) {
    ObjectRecord copy = NewObject.getCommittedObject(commit.mutation(), commit.result());
    ResponseDetails details = selectDetails(commit, copy.summary(), sourceId);
    XmlWriter xml = createResult("CopyObjectResult", details, copy.summary());
    Checksums.writeValueAndType(xml, request.encryption.decryptChecksum(copy.checksum()));
    return VersionHeaders.setNewVersion(
        request.encryption.setHeaders(createResponse(xml, details), copy.content().findKey()),
        copy);
  }

  private static S3Response createPartResponse(
      Request request, MultipartUploads.WrittenPart written, @Nullable VersionId sourceId) {
    PartRecord part = written.getPart();
    ResponseDetails details = selectDetails(written.commit(), part.summary(), sourceId);
    XmlWriter xml = createResult("CopyPartResult", details, part.summary());
    Checksums.writeValue(xml, request.encryption.decryptChecksum(part.checksum()));
    return request.encryption.setHeaders(createResponse(xml, details), written.uploadKey());
  }

  /** A retry reports what the attempt that has applied would have reported. */
  private static ResponseDetails selectDetails(
      FutureWrites.Commit commit, ObjectSummary summary, @Nullable VersionId sourceId) {
    ResponseDetails earlier = commit.result().earlierResponse();
    return earlier != null
        ? earlier
        : new ResponseDetails(summary.lastModifiedMillis(), sourceId, "");
  }

  private static XmlWriter createResult(
      String root, ResponseDetails details, ObjectSummary summary) {
    return new XmlWriter(root)
        .writeLastModified(details.lastModifiedMillis())
        .writeEtag(summary.etag());
  }

  private static S3Response createResponse(XmlWriter xml, ResponseDetails details) {
    S3Response response = S3Response.ofXml(xml);
    VersionId id = details.sourceVersionId();
    return id == null ? response : response.setHeader("x-amz-copy-source-version-id", id.format());
  }

  private static Source parseSource(Request request) {
    String header = request.head.headers().get(AmzHeaders.COPY_SOURCE, "");
    int query = header.lastIndexOf("?versionId=");
    VersionId versionId =
        query < 0
            ? null
            : VersionHeaders.parseVersionId(header.substring(header.indexOf('=', query) + 1));
    String path = decodeSource(request.head, query < 0 ? header : header.substring(0, query));
    String[] parts = path.substring(path.startsWith("/") ? 1 : 0).split("/", 2);
    if (parts.length < 2 || !Names.isValidBucket(parts[0]) || parts[1].isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "x-amz-copy-source must have the form bucket/key.");
    }
    Action action = query < 0 ? Action.GET_OBJECT : Action.GET_OBJECT_VERSION;
    request.checkAuthorization(
        () -> Authorizer.requireAction(request, action, parts[0], Names.checkKeyLength(parts[1])));
    return new Source(parts[0], parts[1], versionId);
  }

  /**
   * Clients such as s5cmd encode a space as +, and Amazon S3 reads it so. A client that writes a
   * space in another way means a plus, as MinIO's for JavaScript always does.
   */
  private static String decodeSource(S3Request head, String encoded) {
    return encoded.contains("%20")
            || encoded.contains(" ")
            || head.headers().get(HttpHeaderNames.USER_AGENT, "").contains("minio-js/")
        ? PercentEncoding.decodePath(encoded)
        : PercentEncoding.decodeQueryComponent(encoded);
  }

  private static boolean isReplaced(S3Request head, String directive) {
    return switch (head.headers().get(directive, "COPY")) {
      case "COPY" -> false;
      case "REPLACE" -> true;
      default ->
          throw S3Error.INVALID_ARGUMENT.withMessage(directive + " must be COPY or REPLACE.");
    };
  }

  /** Runs {@code read} again if a blob is missing, because the object may have been replaced. */
  private static <T> CompletableFuture<T> retryOnMissingBlob(Supplier<CompletableFuture<T>> read) {
    return retryOnMissingBlob(read, 1);
  }

  private static <T> CompletableFuture<T> retryOnMissingBlob(
      Supplier<CompletableFuture<T>> read, int attemptNumber) {
    return read.get()
        .exceptionallyCompose(failure ->
            Futures.unwrap(failure) instanceof BlobMissingException
                    && attemptNumber < GetObjectOperation.MAX_READ_ATTEMPTS
                ? retryOnMissingBlob(read, attemptNumber + 1)
                : failedFuture(failure));
  }
}
