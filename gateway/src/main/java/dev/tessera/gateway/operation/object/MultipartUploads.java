package dev.tessera.gateway.operation.object;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.listing.UploadListing;
import dev.tessera.gateway.operation.request.BodyReader;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.FutureWrites;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.UploadOperation;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.gateway.transfer.ContentWriter.Limits;
import dev.tessera.gateway.transfer.StoredContent;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The operations on one multipart upload. An upload ID is valid only with its bucket and key. */
public record MultipartUploads(Store store) {
  static final int MAX_PART_NUMBER = 10_000;
  private static final int UPLOAD_ID_LENGTH = 48;
  private static final int MAX_COMPLETION_ATTEMPT_COUNT = 3;

  static int getPartNumber(S3Request head) {
    int number = head.getIntParameter("partNumber", 0);
    if (number < 1 || number > MAX_PART_NUMBER) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "partNumber must be from 1 to " + MAX_PART_NUMBER + ".");
    }
    return number;
  }

  public CompletableFuture<S3Response> createUpload(Request request) {
    S3Request head = request.head;
    ChecksumAlgorithm algorithm = DeclaredChecksum.findRequestedAlgorithm(head);
    String type = selectChecksumType(algorithm, head.getHeader(AmzHeaders.CHECKSUM_TYPE));
    long nowMillis = store.getCurrentMillis();
    // The time comes first, so that a key's uploads are listed in the order of their creation.
    String uploadId =
        HexFormat.of().toHexDigits(nowMillis)
            + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong())
            + request.exchange.getRequestId().toLowerCase(Locale.ROOT);
    UploadRecord upload =
        new UploadRecord(
            uploadId,
            nowMillis,
            StoredHeaders.extractHeaders(head),
            Tagging.parseHeader(head),
            algorithm == null ? null : algorithm.name(),
            type,
            LockDocuments.parseHeaders(head, store),
            null);
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ ->
            store
                .writes()
                .admitAndCommit(request, head.key(), key -> new Mutation.CreateUpload(key, upload)))
        .thenApply(result -> {
          ResponseDetails earlier = result.earlierResponse();
          S3Response response =
              S3Response.ofXml(
                  createResult("InitiateMultipartUploadResult", head)
                      .writeElement("UploadId", earlier == null ? uploadId : earlier.uploadId()));
          return algorithm == null || type == null
              ? response
              : response
                  .setHeader("x-amz-checksum-algorithm", algorithm.name())
                  .setHeader(AmzHeaders.CHECKSUM_TYPE, type);
        });
  }

  public CompletableFuture<S3Response> uploadPart(Request request) {
    return writePart(
            request,
            request.exchange.getBody(),
            null,
            algorithm -> BodyReader.createUploadDigests(request, algorithm))
        .thenApply(commit -> {
          PartRecord part = getCommittedPart(commit);
          return Checksums.setValueHeader(
              new S3Response(200).setEtag(part.summary().etag()), part.checksum());
        });
  }

  /**
   * Stores {@code source} as a part.
   *
   * @param sourceVersionId the version that a copy reads, or null
   * @param digests receives the upload's checksum algorithm
   */
  CompletableFuture<FutureWrites.Commit> writePart(
      Request request,
      ByteSource source,
      @Nullable VersionId sourceVersionId,
      Function<@Nullable ChecksumAlgorithm, PayloadDigests> digests) {
    S3Request head = request.head;
    int number = getPartNumber(head);
    return getUpload(head, false, UnaryOperator.identity())
        .thenCompose(upload -> {
          String algorithm = upload.record().checksumAlgorithm();
          UploadOperation.Input input =
              new UploadOperation.Input(
                  source,
                  digests.apply(algorithm == null ? null : ChecksumAlgorithm.valueOf(algorithm)),
                  Limits.ofPart(number),
                  sourceVersionId);
          return store
              .writes()
              .uploadAndCommit(
                  request,
                  head.key(),
                  input,
                  (key, stored) ->
                      new Mutation.PutPart(key, getUploadId(head), createPart(number, stored)));
        });
  }

  /** {@code commit} is a result of {@link #writePart}. */
  static PartRecord getCommittedPart(FutureWrites.Commit commit) {
    return ((Mutation.PutPart) commit.mutation()).part();
  }

  private PartRecord createPart(int number, StoredContent stored) {
    return new PartRecord(
        number,
        stored.createSummary(store.getCurrentMillis()),
        stored.content().blobs(),
        stored.checksum());
  }

  public CompletableFuture<S3Response> abortUpload(Request request) {
    String uploadId = getUploadId(request.head);
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ ->
            store
                .writes()
                .admitAndCommit(
                    request, request.head.key(), key -> new Mutation.AbortUpload(key, uploadId)))
        .thenApply(_ -> new S3Response(204));
  }

  public CompletableFuture<S3Response> completeUpload(Request request) {
    S3Request head = request.head;
    return store
        .bodies()
        .readBody(request, XmlElement.MAX_DOCUMENT_BYTES, Completion::parse)
        .thenCompose(completion ->
            commitCompletion(request, completion, 1)
                .exceptionallyCompose(failure ->
                    Failures.hasError(failure, S3Error.NO_SUCH_UPLOAD)
                        ? findCompletedObject(head, completion)
                        : failedFuture(failure)))
        .thenApply(object -> {
          XmlWriter xml =
              createResult("CompleteMultipartUploadResult", head)
                  .writeElement("Location", head.formatObjectPath())
                  .writeEtag(object.summary().etag());
          return VersionHeaders.setNewVersion(
              S3Response.ofXml(Checksums.writeValueAndType(xml, object.checksum())), object);
        });
  }

  public CompletableFuture<S3Response> listParts(Request request) {
    S3Request head = request.head;
    int marker = head.getIntParameter("part-number-marker", 0);
    int maxParts =
        Math.min(
            ListingQuery.MAX_ENTRIES, head.getIntParameter("max-parts", ListingQuery.MAX_ENTRIES));
    return getUpload(head, true, parts -> selectListedParts(parts, marker, maxParts + 1))
        .thenApply(upload -> {
          List<PartRecord> remaining = upload.parts();
          List<PartRecord> page = remaining.subList(0, Math.min(maxParts, remaining.size()));
          XmlWriter xml = createResult("ListPartsResult", head);
          UploadListing.writeUploadDetails(xml, upload.record());
          xml.writeElement("PartNumberMarker", marker)
              .writeElement(
                  "NextPartNumberMarker", page.isEmpty() ? marker : page.getLast().number())
              .writeElement("MaxParts", maxParts)
              .writeElement("IsTruncated", maxParts > 0 && page.size() < remaining.size());
          for (PartRecord part : page) {
            xml.openElement("Part")
                .writeElement("PartNumber", part.number())
                .writeLastModified(part.summary().lastModifiedMillis())
                .writeEtag(part.summary().etag())
                .writeElement("Size", part.summary().size());
            Checksums.writeValue(xml, part.checksum()).closeElement("Part");
          }
          return S3Response.ofXml(xml);
        });
  }

  /** Returns the first {@code maxCount} parts after {@code marker}, without their blobs. */
  private static List<PartRecord> selectListedParts(
      List<PartRecord> parts, int marker, int maxCount) {
    return parts.stream()
        .filter(part -> part.number() > marker)
        .limit(maxCount)
        .map(part -> new PartRecord(part.number(), part.summary(), List.of(), part.checksum()))
        .toList();
  }

  /** Reads the parts again if one is replaced before the commit, perhaps by the same bytes. */
  private CompletableFuture<ObjectRecord> commitCompletion(
      Request request, Completion completion, int attemptNumber) {
    S3Request head = request.head;
    Condition condition = WriteConditions.parseCondition(head);
    return getUpload(head, true, completion::retainListedParts)
        .thenCompose(upload -> {
          ObjectRecord object = completion.assembleObject(upload, head, store.getCurrentMillis());
          return store
              .writes()
              .admitAndCommit(
                  request, head.key(), key -> new Mutation.CompleteUpload(key, object, condition))
              .thenApply(result -> object.withVersion(result.version()))
              .exceptionallyCompose(failure -> {
                if (!Failures.hasError(failure, S3Error.INVALID_PART)) {
                  return failedFuture(failure);
                }
                return attemptNumber < MAX_COMPLETION_ATTEMPT_COUNT
                    ? commitCompletion(request, completion, attemptNumber + 1)
                    : failedFuture(
                        Failures.createUnavailable("Parts were replaced during the completion."));
              });
        });
  }

  /** A completion that is repeated after a lost response succeeds, and writes nothing. */
  private CompletableFuture<ObjectRecord> findCompletedObject(
      S3Request head, Completion completion) {
    return store
        .buckets()
        .withBucket(
            head.bucket(),
            bucket ->
                store
                    .metadata()
                    .getObject(ObjectKey.of(bucket.id(), head.key()), Requester.ALWAYS_WAITING))
        .thenApply(current ->
            current
                .filter(object ->
                    object.multipart() != null
                        && object.multipart().uploadId().equals(getUploadId(head)))
                .filter(object -> object.summary().etag().equals(completion.computeEtag()))
                .map(object -> Completion.checkRepeatedRequest(head, object))
                .orElseThrow(Failures::createNoSuchUpload));
  }

  private CompletableFuture<Upload> getUpload(
      S3Request head, boolean includeParts, UnaryOperator<List<PartRecord>> selectParts) {
    return store
        .buckets()
        .withBucket(
            head.bucket(),
            bucket ->
                store
                    .metadata()
                    .getUpload(
                        ObjectKey.of(bucket.id(), head.key()),
                        getUploadId(head),
                        includeParts,
                        selectParts))
        .thenApply(upload -> upload.orElseThrow(Failures::createNoSuchUpload));
  }

  private static String getUploadId(S3Request head) {
    String uploadId = head.getParameter("uploadId", "");
    if (uploadId.length() != UPLOAD_ID_LENGTH
        || !uploadId.chars().allMatch(HexFormat::isHexDigit)) {
      throw Failures.createNoSuchUpload();
    }
    return uploadId;
  }

  private static @Nullable String selectChecksumType(
      @Nullable ChecksumAlgorithm algorithm, @Nullable String requestedType) {
    if (requestedType == null) {
      return algorithm == null
          ? null
          : algorithm.supportsMultipartType(ChecksumAlgorithm.COMPOSITE)
              ? ChecksumAlgorithm.COMPOSITE
              : ChecksumAlgorithm.FULL_OBJECT;
    }
    if (algorithm == null || !algorithm.supportsMultipartType(requestedType)) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "x-amz-checksum-type="
              + requestedType
              + " cannot be used with algorithm="
              + algorithm
              + ".");
    }
    return requestedType;
  }

  private static XmlWriter createResult(String root, S3Request head) {
    return new XmlWriter(root)
        .writeElement("Bucket", head.bucket())
        .writeElement("Key", head.key());
  }
}
