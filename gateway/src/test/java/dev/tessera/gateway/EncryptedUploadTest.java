package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.encryption.MasterKey;
import dev.tessera.gateway.encryption.MasterKeys;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.Part;

/** Multipart uploads with SSE-S3 and SSE-C. */
class EncryptedUploadTest extends EncryptionFixture {
  private static final int PART_BYTES = 5 * MIB + 7;
  private static final String[] FULL_CRC = {
    "x-amz-checksum-algorithm", "CRC32", "x-amz-checksum-type", "FULL_OBJECT"
  };

  @ParameterizedTest
  @EnumSource(names = {"SSE_S3", "SSE_C"})
  void joinsUploadedCopiedAndReplacedParts(Mode mode) {
    byte[] content = createRandomBytes(2 * PART_BYTES);
    String checksum =
        s3.putObject(
                request ->
                    request
                        .bucket(BUCKET)
                        .key("source")
                        .overrideConfiguration(addHeaders(CUSTOMER_KEY)),
                RequestBody.fromBytes(content))
            .checksumCRC32();
    String id = createUpload(joinHeaders(mode.writeHeaders, FULL_CRC));
    uploadPart(id, 1, new byte[PART_BYTES], mode.readHeaders);
    CompletedPart first = uploadPart(id, 1, Arrays.copyOf(content, PART_BYTES), mode.readHeaders);
    var copy =
        s3.uploadPartCopy(request ->
                request
                    .sourceBucket(BUCKET)
                    .sourceKey("source")
                    .copySourceRange("bytes=" + PART_BYTES + "-" + (content.length - 1))
                    .destinationBucket(BUCKET)
                    .destinationKey("key")
                    .uploadId(id)
                    .partNumber(4)
                    .overrideConfiguration(addHeaders(joinHeaders(mode.readHeaders, SOURCE_KEY))))
            .copyPartResult();
    List<CompletedPart> parts =
        List.of(
            first,
            CompletedPart.builder()
                .partNumber(4)
                .eTag(copy.eTag())
                .checksumCRC32(copy.checksumCRC32())
                .build(),
            uploadPart(id, 9, new byte[0], mode.readHeaders));
    assertThat(listParts(id, mode.readHeaders))
        .map(Part::checksumCRC32)
        .startsWith(first.checksumCRC32());

    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(
              completeUpload(
                      id, parts, joinHeaders(mode.readHeaders, "x-amz-checksum-crc32", checksum))
                  .checksumCRC32())
          .isEqualTo(checksum);
    }
    assertThat(getStoredMode("key")).isEqualTo(mode);
    assertThat(getRow("key").checksum().value().equals(checksum)).isEqualTo(mode == Mode.SSE_S3);
    assertThat(get("key", mode.readHeaders)).isEqualTo(content);
    assertThat(
            get(
                "key",
                joinHeaders(
                    mode.readHeaders,
                    "Range",
                    "bytes=" + (PART_BYTES - 3) + "-" + (PART_BYTES + 3))))
        .isEqualTo(Arrays.copyOfRange(content, PART_BYTES - 3, PART_BYTES + 4));
    var second =
        s3.getObjectAsBytes(request ->
            request
                .bucket(BUCKET)
                .key("key")
                .partNumber(2)
                .checksumMode(ChecksumMode.ENABLED)
                .overrideConfiguration(addHeaders(mode.readHeaders)));
    assertThat(second.asByteArray())
        .isEqualTo(Arrays.copyOfRange(content, PART_BYTES, content.length));
    assertThat(second.response().checksumCRC32()).isEqualTo(copy.checksumCRC32());
  }

  @Test
  void encryptsEachAttemptOfAPartWithItsOwnKey() {
    String id = createUpload(MASTER_KEY);
    uploadPart(id, 1, new byte[100], NO_HEADERS);
    uploadPart(id, 1, new byte[100], NO_HEADERS);
    List<byte[]> stored = List.copyOf(blobs.blobs.values());
    assertThat(stored).hasSize(2);
    assertThat(stored.getFirst()).isNotEqualTo(stored.getLast());
  }

  @Test
  void requiresTheKeyOfTheUploadForEachPart() {
    String id = createUpload(CUSTOMER_KEY);
    assertError(400, "InvalidRequest", () -> uploadPart(id, 1, new byte[1], NO_HEADERS));
    assertError(400, "InvalidRequest", () -> uploadPart(id, 1, new byte[1], OTHER_KEY));
    String plainId = createUpload(NO_HEADERS);
    assertError(400, "InvalidRequest", () -> uploadPart(plainId, 1, new byte[1], CUSTOMER_KEY));
    assertThat(blobs.blobs).isEmpty();
  }

  @Test
  void requiresTheKeyOfACompletionOnlyForChecksums() {
    String id = createUpload(CUSTOMER_KEY);
    CompletedPart part = uploadPart(id, 1, new byte[1], CUSTOMER_KEY);
    List<CompletedPart> etagOnly = List.of(part.toBuilder().checksumCRC32(null).build());
    assertThat(listParts(id, NO_HEADERS)).map(Part::checksumCRC32).containsOnlyNulls();
    assertError(400, "InvalidRequest", () -> completeUpload(id, List.of(part), NO_HEADERS));
    assertError(400, "InvalidRequest", () -> completeUpload(id, etagOnly, OTHER_KEY));

    completeUpload(id, etagOnly, NO_HEADERS);
    assertThat(get("key", CUSTOMER_KEY)).containsExactly(0);
  }

  @Test
  void usesTheDefaultOfTheBucketAtItsCreation() throws IOException {
    String plainId = createUpload(NO_HEADERS);
    getOutcome(sign("PUT", "/photos?encryption", DEFAULT_DOCUMENT));
    for (String id : List.of(plainId, createUpload(NO_HEADERS))) {
      completeUpload(id, List.of(uploadPart(id, 1, new byte[1], NO_HEADERS)), NO_HEADERS);
      assertThat(getStoredMode("key")).isEqualTo(id.equals(plainId) ? Mode.PLAINTEXT : Mode.SSE_S3);
      assertThat(get("key")).containsExactly(0);
    }
  }

  @Test
  void completesWithTheActiveMasterKey() {
    String id = createUpload(MASTER_KEY);
    CompletedPart part = uploadPart(id, 1, new byte[1], NO_HEADERS);
    MasterKey next = MasterKey.generate();
    masterKeys = masterKeys.withKey(next);
    activeKeyId = next.getId();
    completeUpload(id, List.of(part), NO_HEADERS);

    masterKeys = MasterKeys.NONE.withKey(next);
    assertThat(get("key")).containsExactly(0);
  }

  private String createUpload(String[] headers) {
    return s3.createMultipartUpload(
            request -> request.bucket(BUCKET).key("key").overrideConfiguration(addHeaders(headers)))
        .uploadId();
  }

  private CompletedPart uploadPart(String id, int number, byte[] content, String[] headers) {
    var response =
        s3.uploadPart(
            request ->
                request
                    .bucket(BUCKET)
                    .key("key")
                    .uploadId(id)
                    .partNumber(number)
                    .overrideConfiguration(addHeaders(headers)),
            RequestBody.fromBytes(content));
    return CompletedPart.builder()
        .partNumber(number)
        .eTag(response.eTag())
        .checksumCRC32(response.checksumCRC32())
        .build();
  }

  private List<Part> listParts(String id, String[] headers) {
    return s3.listParts(request ->
            request
                .bucket(BUCKET)
                .key("key")
                .uploadId(id)
                .overrideConfiguration(addHeaders(headers)))
        .parts();
  }

  private CompleteMultipartUploadResponse completeUpload(
      String id, List<CompletedPart> parts, String[] headers) {
    return s3.completeMultipartUpload(request ->
        request
            .bucket(BUCKET)
            .key("key")
            .uploadId(id)
            .multipartUpload(upload -> upload.parts(parts))
            .overrideConfiguration(addHeaders(headers)));
  }
}
