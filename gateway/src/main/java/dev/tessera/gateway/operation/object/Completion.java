package dev.tessera.gateway.operation.object;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.encryption.EncryptionHeaders;
import dev.tessera.gateway.operation.attribute.Checksums;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectRecord.Multipart;
import dev.tessera.protocol.object.ObjectRecord.Part;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.Digests;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.xml.XmlElement;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part list of CompleteMultipartUpload, and the object that it describes. */
record Completion(List<ListedPart> listedParts) {
  private static final long MIN_PART_BYTES = 5 << 20;
  private static final long MAX_OBJECT_BYTES = 1L << 40;

  /** Fits the largest object in full blobs, and keeps its record within one log entry of 8 MiB. */
  private static final int MAX_BLOB_COUNT = 280_000;

  private static final int MD5_HEX_LENGTH = 32;

  record ListedPart(int number, String etag, List<ObjectChecksum> checksums) {}

  static Completion parse(byte[] document) {
    List<ListedPart> parts = new ArrayList<>();
    for (XmlElement element :
        XmlElement.parse(document, "CompleteMultipartUpload")
            .checkRepeatableChildren("Part")
            .children()) {
      ListedPart part = parsePart(element);
      if (!parts.isEmpty() && part.number <= parts.getLast().number) {
        throw S3Error.INVALID_PART_ORDER.withMessage(
            "partNumber=" + part.number + " is not in ascending order.");
      }
      parts.add(part);
    }
    if (parts.isEmpty()) {
      throw S3Error.MALFORMED_XML.withMessage(
          "CompleteMultipartUpload requires at least one Part.");
    }
    return new Completion(parts);
  }

  /** Returns the MD5 of the parts' MD5 digests, with the part count. */
  String computeEtag() {
    MessageDigest md5 = Digests.create("MD5");
    for (ListedPart part : listedParts) {
      if (part.etag.length() == MD5_HEX_LENGTH
          && part.etag.chars().allMatch(HexFormat::isHexDigit)) {
        md5.update(HexFormat.of().parseHex(part.etag));
      }
    }
    return HexFormat.of().formatHex(md5.digest()) + "-" + listedParts.size();
  }

  /**
   * Checks the list against the uploaded parts and the headers of {@code head}. The checksum of the
   * whole result is plaintext.
   */
  ObjectRecord assembleObject(
      Upload upload, S3Request head, EncryptionHeaders encryption, long lastModifiedMillis) {
    List<PartRecord> parts = selectParts(upload, encryption);
    long size = parts.stream().mapToLong(part -> part.summary().size()).sum();
    if (size > MAX_OBJECT_BYTES) {
      throw S3Error.ENTITY_TOO_LARGE.withMessage(
          "size=" + size + " exceeds the maximum of " + MAX_OBJECT_BYTES + " bytes.");
    }
    checkBlobCount(parts);
    checkDeclaredSize(head, size);
    UploadRecord record = upload.record();
    return new ObjectRecord(
        new ObjectSummary(size, lastModifiedMillis, computeEtag()),
        joinContent(record.key(), parts),
        record.headers(),
        record.tags(),
        computeChecksum(record, parts, head, encryption),
        new Multipart(
            record.uploadId(),
            parts.stream()
                .map(part -> new Part(part.number(), part.summary().size(), part.checksum()))
                .toList()),
        null,
        record.lock());
  }

  private static Content joinContent(@Nullable WrappedKey key, List<PartRecord> parts) {
    return new Content(
        new byte[0],
        parts.stream().flatMap(part -> part.blobs().stream()).toList(),
        key == null
            ? null
            : new Encryption(
                key,
                parts.stream()
                    .map(part ->
                        new Encryption.Part(requireNonNull(part.salt()), part.blobs().size()))
                    .toList()));
  }

  /** Returns whether the request lists or declares a checksum. */
  boolean hasChecksums(S3Request head) {
    return DeclaredChecksum.findChecksum(head) != null
        || listedParts.stream().anyMatch(part -> !part.checksums.isEmpty());
  }

  /** Returns the listed ones of {@code parts}, and fails as soon as no object can hold them. */
  List<PartRecord> retainListedParts(List<PartRecord> parts) {
    Set<Integer> numbers = listedParts.stream().map(ListedPart::number).collect(Collectors.toSet());
    List<PartRecord> listed =
        parts.stream().filter(part -> numbers.contains(part.number())).toList();
    checkBlobCount(listed);
    return listed;
  }

  private static void checkBlobCount(List<PartRecord> parts) {
    if (parts.stream().mapToLong(part -> part.blobs().size()).sum() > MAX_BLOB_COUNT) {
      throw S3Error.ENTITY_TOO_LARGE.withMessage(
          "The parts are stored in more than " + MAX_BLOB_COUNT + " blobs.");
    }
  }

  private List<PartRecord> selectParts(Upload upload, EncryptionHeaders encryption) {
    Map<Integer, PartRecord> uploaded =
        upload.parts().stream().collect(Collectors.toMap(PartRecord::number, Function.identity()));
    List<PartRecord> parts = new ArrayList<>();
    for (ListedPart listed : listedParts) {
      PartRecord part = uploaded.get(listed.number);
      if (part == null
          || !part.summary().etag().equals(listed.etag)
          || !listed.checksums.stream()
              .allMatch(checksum -> checksum.equals(encryption.decryptChecksum(part.checksum())))) {
        throw S3Error.INVALID_PART.withMessage(
            "partNumber=" + listed.number + " is missing, or has another ETag or checksum.");
      }
      parts.add(part);
    }
    for (PartRecord part : parts.subList(0, parts.size() - 1)) {
      if (part.summary().size() < MIN_PART_BYTES) {
        throw S3Error.ENTITY_TOO_SMALL.withMessage(
            "partNumber="
                + part.number()
                + " is not the last part and has less than "
                + MIN_PART_BYTES
                + " bytes.");
      }
    }
    return parts;
  }

  private static @Nullable ObjectChecksum computeChecksum(
      UploadRecord upload, List<PartRecord> parts, S3Request head, EncryptionHeaders encryption) {
    DeclaredChecksum declared = DeclaredChecksum.findChecksum(head);
    String declaredType = head.getHeader(AmzHeaders.CHECKSUM_TYPE);
    ChecksumAlgorithm algorithm;
    String type;
    if (upload.checksumAlgorithm() != null) {
      algorithm = ChecksumAlgorithm.valueOf(upload.checksumAlgorithm());
      type = requireNonNull(upload.checksumType());
    } else if (declared != null) {
      algorithm = declared.algorithm();
      type =
          declaredType != null
              ? declaredType
              : ChecksumAlgorithm.getType(Objects.requireNonNullElse(declared.value(), ""));
    } else {
      return null;
    }
    List<String> values = new ArrayList<>();
    for (PartRecord part : parts) {
      ObjectChecksum partChecksum = encryption.decryptChecksum(part.checksum());
      if (partChecksum == null
          || Checksums.getAlgorithm(partChecksum) != algorithm
          || !algorithm.supportsMultipartType(type)) {
        throw S3Error.INVALID_REQUEST.withMessage(
            "The parts have no checksums from which a " + type + " " + algorithm + " follows.");
      }
      values.add(partChecksum.value());
    }
    String value =
        type.equals(ChecksumAlgorithm.COMPOSITE)
            ? algorithm.combineComposite(values)
            : algorithm.combineFullObject(
                values, parts.stream().map(part -> part.summary().size()).toList());
    ObjectChecksum checksum = new ObjectChecksum(algorithm.name(), value);
    checkDeclaredChecksum(head, checksum);
    return checksum;
  }

  /** Checks the headers of a repeated completion against the object that the first one created. */
  static ObjectRecord checkRepeatedRequest(S3Request head, ObjectRecord object) {
    checkDeclaredSize(head, object.summary().size());
    if (object.checksum() != null) {
      checkDeclaredChecksum(head, object.checksum());
    } else if (DeclaredChecksum.findChecksum(head) != null) {
      throw S3Error.BAD_DIGEST.withMessage("The upload was completed without a checksum.");
    }
    return object;
  }

  private static void checkDeclaredSize(S3Request head, long size) {
    String declaredSize = head.getHeader("x-amz-mp-object-size");
    if (declaredSize != null && Decimals.parse(declaredSize) != size) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "x-amz-mp-object-size=" + declaredSize + " differs from size=" + size + ".");
    }
  }

  private static void checkDeclaredChecksum(S3Request head, ObjectChecksum checksum) {
    DeclaredChecksum declared = DeclaredChecksum.findChecksum(head);
    String declaredType = head.getHeader(AmzHeaders.CHECKSUM_TYPE);
    ChecksumAlgorithm algorithm = Checksums.getAlgorithm(checksum);
    String value = checksum.value();
    String type = ChecksumAlgorithm.getType(value);
    if ((declaredType != null && !declaredType.equals(type))
        || (declared != null
            && (declared.algorithm() != algorithm
                || !(value.equals(declared.value())
                    || ChecksumAlgorithm.removePartCount(value).equals(declared.value()))))) {
      throw S3Error.BAD_DIGEST.withMessage(
          "The declared checksum differs from the object's " + type + " " + algorithm + ".");
    }
  }

  private static ListedPart parsePart(XmlElement element) {
    return new ListedPart(
        S3Request.parseInt("PartNumber", element.getText("PartNumber").trim()),
        element.getText("ETag").trim().replace("\"", ""),
        element.children().stream()
            .filter(child -> child.name().startsWith("Checksum") && !child.text().isBlank())
            .map(child ->
                new ObjectChecksum(
                    child.name().substring("Checksum".length()), child.text().trim()))
            .toList());
  }
}
