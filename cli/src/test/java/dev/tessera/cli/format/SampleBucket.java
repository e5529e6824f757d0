package dev.tessera.cli.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CORSRule;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.Tag;
import software.amazon.awssdk.services.s3.model.Tagging;

/**
 * A bucket with one of each kind of stored data. Archives of earlier releases hold what {@link
 * #write} wrote then, so new kinds of data belong in another bucket.
 */
record SampleBucket(S3Client client, String name) {
  /** Written before snapshots and a restart, which move its rows to table files. */
  static final String RESTARTED_NAME = "before-restart";

  /** Written before SIGKILL, so that only the replay of the logs recovers it. */
  static final String KILLED_NAME = "before-kill";

  private static final Map<String, Integer> OBJECT_LENGTHS =
      Map.of(
          "empty", 0, "inline", 100, "small/blob \u00e9", 20_000, "two-blobs", (4 << 20) + 1_000);
  private static final String MULTIPART_KEY = "multipart";
  private static final int FIRST_PART_LENGTH = 5 << 20;
  private static final int MULTIPART_LENGTH = FIRST_PART_LENGTH + 3_000;
  private static final String OPEN_UPLOAD_KEY = "open-upload";
  private static final int OPEN_PART_LENGTH = 10_000;
  private static final String DELETED_KEY = "deleted";
  private static final int CONTENT_PERIOD_BYTES = 13;
  private static final String CONTENT_TYPE = "image/jpeg";
  private static final Map<String, String> USER_METADATA = Map.of("camera", "pinhole");
  private static final Tag TAG = Tag.builder().key("album").value("summer").build();
  private static final CORSRule CORS_RULE =
      CORSRule.builder()
          .allowedOrigins("https://photos.example")
          .allowedMethods("GET")
          .maxAgeSeconds(600)
          .build();

  void write() {
    client.createBucket(request -> request.bucket(name));
    client.putBucketCors(
        request -> request.bucket(name).corsConfiguration(cors -> cors.corsRules(CORS_RULE)));
    OBJECT_LENGTHS.forEach(this::putObject);
    putObject(DELETED_KEY, 30_000);
    client.deleteObject(request -> request.bucket(name).key(DELETED_KEY));

    byte[] content = createContent(MULTIPART_KEY, MULTIPART_LENGTH);
    completeUpload(
        MULTIPART_KEY,
        uploadParts(
            MULTIPART_KEY,
            Arrays.copyOf(content, FIRST_PART_LENGTH),
            Arrays.copyOfRange(content, FIRST_PART_LENGTH, content.length)));
    uploadParts(OPEN_UPLOAD_KEY, createContent(OPEN_UPLOAD_KEY, OPEN_PART_LENGTH));
  }

  /** Completes the upload that {@link #write} left open. */
  void completeOpenUpload() {
    completeOnlyUpload(OPEN_UPLOAD_KEY);
  }

  /** Asserts that the bucket's only open upload is that of {@code key}, and completes it. */
  void completeOnlyUpload(String key) {
    List<MultipartUpload> uploads =
        client.listMultipartUploads(request -> request.bucket(name)).uploads();
    assertThat(uploads).extracting(MultipartUpload::key).containsExactly(key);
    completeUpload(key, uploads.getFirst().uploadId());
  }

  /** Asserts that the bucket holds what {@link #write} and {@link #completeOpenUpload} stored. */
  void assertContents() {
    Map<String, Integer> expectedLengths = new TreeMap<>(OBJECT_LENGTHS);
    expectedLengths.put(MULTIPART_KEY, MULTIPART_LENGTH);
    expectedLengths.put(OPEN_UPLOAD_KEY, OPEN_PART_LENGTH);
    assertThat(client.listObjectsV2(request -> request.bucket(name)).contents())
        .extracting(S3Object::key)
        .containsExactlyElementsOf(expectedLengths.keySet());
    expectedLengths.forEach(this::assertObject);
    assertThatThrownBy(
            () -> client.getObjectAsBytes(request -> request.bucket(name).key(DELETED_KEY)))
        .isInstanceOf(NoSuchKeyException.class);
    assertThat(client.getBucketCors(request -> request.bucket(name)).corsRules())
        .containsExactly(CORS_RULE);
  }

  private void assertObject(String key, int length) {
    ResponseBytes<GetObjectResponse> object =
        client.getObjectAsBytes(
            request -> request.bucket(name).key(key).checksumMode(ChecksumMode.ENABLED));
    assertThat(Arrays.mismatch(object.asByteArray(), createContent(key, length)))
        .as(key)
        .isEqualTo(-1);
    assertThat(object.response().contentType()).as(key).isEqualTo(CONTENT_TYPE);
    assertThat(object.response().metadata()).as(key).isEqualTo(USER_METADATA);
    assertThat(client.getObjectTagging(request -> request.bucket(name).key(key)).tagSet())
        .as(key)
        .containsExactly(TAG);
  }

  private void putObject(String key, int length) {
    client.putObject(
        request ->
            request
                .bucket(name)
                .key(key)
                .contentType(CONTENT_TYPE)
                .metadata(USER_METADATA)
                .tagging(Tagging.builder().tagSet(TAG).build()),
        RequestBody.fromBytes(createContent(key, length)));
  }

  /** Starts an upload with {@code parts}, and returns its ID. */
  private String uploadParts(String key, byte[]... parts) {
    String uploadId =
        client
            .createMultipartUpload(request ->
                request
                    .bucket(name)
                    .key(key)
                    .contentType(CONTENT_TYPE)
                    .metadata(USER_METADATA)
                    .tagging(Tagging.builder().tagSet(TAG).build()))
            .uploadId();
    for (int index = 0; index < parts.length; index++) {
      int partNumber = index + 1;
      client.uploadPart(
          request -> request.bucket(name).key(key).uploadId(uploadId).partNumber(partNumber),
          RequestBody.fromBytes(parts[index]));
    }
    return uploadId;
  }

  private void completeUpload(String key, String uploadId) {
    List<CompletedPart> parts =
        client
            .listParts(request -> request.bucket(name).key(key).uploadId(uploadId))
            .parts()
            .stream()
            .map(part ->
                CompletedPart.builder().partNumber(part.partNumber()).eTag(part.eTag()).build())
            .toList();
    client.completeMultipartUpload(request ->
        request
            .bucket(name)
            .key(key)
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts)));
  }

  /** Returns bytes that differ between objects, and repeat so that the archive stays small. */
  byte[] createContent(String key, int length) {
    byte[] period = new byte[CONTENT_PERIOD_BYTES];
    new Random((name + key).hashCode()).nextBytes(period);
    byte[] content = new byte[length];
    for (int index = 0; index < length; index++) {
      content[index] = period[index % period.length];
    }
    return content;
  }
}
