package dev.tessera.gateway.operation.object;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.encryption.CustomerKey;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.attribute.WriteConditions;
import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.listing.UploadListing;
import dev.tessera.gateway.operation.request.BodyReader;
import dev.tessera.gateway.operation.request.DataKeys;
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
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.WrappedKey;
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
        .thenCompose(
            _ -> store.buckets().withBucket(head.bucket(), CompletableFuture::completedFuture))
        .thenCompose(
            bucket -> commitCreation(request, upload, store.keys().generateKey(request, bucket)))
        .thenApply(commit -> {
          ResponseDetails earlier = commit.result().earlierResponse();
          S3Response response =
              S3Response.ofXml(
                  createResult("InitiateMultipartUploadResult", head)
                      .writeElement("UploadId", earlier == null ? uploadId : earlier.uploadId()));
          request.encryption.setHeaders(
              response, ((Mutation.CreateUpload) commit.mutation()).upload().key());
          return algorithm == null || type == null
              ? response
              : response
                  .setHeader("x-amz-checksum-algorithm", algorithm.name())
                  .setHeader(AmzHeaders.CHECKSUM_TYPE, type);
        });
  }

  private CompletableFuture<FutureWrites.Commit> commitCreation(
      Request request, UploadRecord upload, @Nullable DataKey dataKey) {
    return store
        .writes()
        .commitWithoutBytes(
            request,
            request.head.key(),
            key ->
                new Mutation.CreateUpload(
                    key,
                    dataKey == null
                        ? upload
                        : upload.withKey(store.keys().wrapKey(request, dataKey))));
  }

  public CompletableFuture<S3Response> uploadPart(Request request) {
    return writePart(
            request,
            request.exchange.getBody(),
            null,
            algorithm -> BodyReader.createUploadDigests(request, algorithm))
        .thenApply(written ->
            Checksums.setValueHeader(
                request.encryption.setHeaders(
                    new S3Response(200).setEtag(written.getPart().summary().etag()),
                    written.uploadKey),
                request.encryption.decryptChecksum(written.getPart().checksum())));
  }

  /** A part that has been stored. {@code uploadKey} is null for plaintext. */
  record WrittenPart(FutureWrites.Commit commit, @Nullable WrappedKey uploadKey) {
    PartRecord getPart() {
      return ((Mutation.PutPart) commit.mutation()).part();
    }
  }

  /**
   * Stores {@code source} as a part.
   *
   * @param sourceVersionId the version that a copy reads, or null
   * @param digests receives the upload's checksum algorithm
   */
  CompletableFuture<WrittenPart> writePart(
      Request request,
      ByteSource source,
      @Nullable VersionId sourceVersionId,
      Function<@Nullable ChecksumAlgorithm, PayloadDigests> digests) {
    S3Request head = request.head;
    int number = getPartNumber(head);
    return getUpload(head, false, UnaryOperator.identity())
        .thenCompose(upload -> {
          String algorithm = upload.record().checksumAlgorithm();
          WrappedKey storedKey = upload.record().key();
          DataKey uploadKey =
              store
                  .keys()
                  .unwrapKey(
                      storedKey,
                      DataKeys.checkUploadKey(storedKey, request.encryption.customerKey()));
          byte[] salt = uploadKey == null ? null : DataKey.generateSalt();
          UploadOperation.Input input =
              new UploadOperation.Input(
                  source,
                  digests.apply(algorithm == null ? null : ChecksumAlgorithm.valueOf(algorithm)),
                  Limits.ofPart(number),
                  sourceVersionId,
                  new UploadOperation.PartEncryption(
                      uploadKey == null ? null : uploadKey.derivePartKey(requireNonNull(salt))));
          return store
              .writes()
              .uploadAndCommit(
                  request,
                  head.key(),
                  input,
                  (key, stored) ->
                      new Mutation.PutPart(
                          key, getUploadId(head), createPart(number, stored, salt)))
              .thenApply(commit -> new WrittenPart(commit, storedKey));
        });
  }

  private PartRecord createPart(int number, StoredContent stored, byte @Nullable [] salt) {
    return new PartRecord(
        number,
        stored.createSummary(store.getCurrentMillis()),
        stored.content().blobs(),
        stored.checksum(),
        salt);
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
                        ? findCompletedObject(request, completion)
                        : failedFuture(failure)))
        .thenApply(object -> {
          XmlWriter xml =
              createResult("CompleteMultipartUploadResult", head)
                  .writeElement("Location", head.formatObjectPath())
                  .writeEtag(object.summary().etag());
          S3Response response =
              S3Response.ofXml(Checksums.writeValueAndType(xml, object.checksum()));
          return VersionHeaders.setNewVersion(
              request.encryption.setHeaders(response, object.content().findKey()), object);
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
          boolean showsChecksums = checkOptionalKey(request, upload.record().key(), false);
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
            Checksums.writeValue(
                    xml,
                    showsChecksums ? request.encryption.decryptChecksum(part.checksum()) : null)
                .closeElement("Part");
          }
          return S3Response.ofXml(xml);
        });
  }

  /**
   * Verifies the customer's key of a request that needs it only for checksums. Returns whether the
   * request can read those.
   */
  private static boolean checkOptionalKey(
      Request request, @Nullable WrappedKey storedKey, boolean needsChecksums) {
    CustomerKey customerKey = request.encryption.customerKey();
    if (customerKey != null || needsChecksums) {
      DataKeys.checkUploadKey(storedKey, customerKey);
    }
    return customerKey != null || storedKey == null || !storedKey.usesCustomerKey();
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
          UploadRecord record = upload.record();
          checkOptionalKey(
              request,
              record.key(),
              record.checksumAlgorithm() != null || completion.hasChecksums(head));
          ObjectRecord object =
              completion.assembleObject(upload, head, request.encryption, store.getCurrentMillis());
          return store
              .writes()
              .admitAndCommit(
                  request,
                  head.key(),
                  key ->
                      new Mutation.CompleteUpload(key, toStoredObject(request, object), condition))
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

  /** A rotation may have passed the upload since it was read, so the key is wrapped again. */
  private ObjectRecord toStoredObject(Request request, ObjectRecord object) {
    Encryption encryption = object.content().encryption();
    if (encryption == null) {
      return object;
    }
    Encryption current =
        new Encryption(store.keys().rewrapKey(encryption.key()), encryption.parts());
    return object
        .withContent(object.content().withEncryption(current))
        .withChecksum(request.encryption.encryptChecksum(object.checksum()));
  }

  /** A completion that is repeated after a lost response succeeds, and writes nothing. */
  private CompletableFuture<ObjectRecord> findCompletedObject(
      Request request, Completion completion) {
    S3Request head = request.head;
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
                .map(object -> {
                  checkOptionalKey(request, object.content().findKey(), object.checksum() != null);
                  return Completion.checkRepeatedRequest(
                      head,
                      object.withChecksum(request.encryption.decryptChecksum(object.checksum())));
                })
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
