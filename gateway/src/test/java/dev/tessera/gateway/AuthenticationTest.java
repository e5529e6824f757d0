package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.services.s3.S3Client;

class AuthenticationTest extends GatewayFixture {
  /** Payload signing can be switched off only for an HTTPS URL. The bytes go to the test socket. */
  private static final String URL = "https://127.0.0.1/photos/key";

  @ParameterizedTest
  @CsvSource({
    "true,false,false,400 XAmzContentSHA256Mismatch",
    "true,true,false,403 SignatureDoesNotMatch",
    "true,true,true,403 SignatureDoesNotMatch",
    "false,true,true,400 BadDigest",
    "false,false,true,400 BadDigest"
  })
  void verifiesSignatureAndBodyInEveryPayloadMode(
      boolean signed, boolean chunked, boolean checksum, String tamperedOutcome) throws Exception {
    String body = "original " + "x".repeat(300_000);
    put("key", "previous");
    String request = sign(signing -> setMode(signing, signed, chunked, checksum), "PUT", URL, body);
    assertThat(getOutcome(request.replace("original", "tampered"))).isEqualTo(tamperedOutcome);
    assertThat(getOutcome(request.replaceFirst("Signature=.{8}", "Signature=00000000")))
        .isEqualTo("403 SignatureDoesNotMatch");
    assertThat(getText("key")).isEqualTo("previous");
    assertThat(getOutcome(request)).isEqualTo("200");
    assertThat(getText("key")).isEqualTo(body);
  }

  @Test
  void verifiesTrailerSignatureAndContentMd5() throws Exception {
    String request = sign(signing -> setMode(signing, true, true, true), "PUT", URL, "content");
    assertThat(
            getOutcome(
                request.replaceFirst("trailer-signature:.{8}", "trailer-signature:00000000")))
        .isEqualTo("403 SignatureDoesNotMatch");
    assertThat(getOutcome(sign("PUT", URL, "content", "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==")))
        .isEqualTo("400 BadDigest");
    assertThat(getOutcome(sign("PUT", URL, "content", "Content-MD5", "short")))
        .isEqualTo("400 InvalidDigest");
    assertThat(getOutcome(sign("PUT", URL, "content", "x-amz-checksum-future", "AAAA")))
        .isEqualTo("400 InvalidRequest");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void rejectsUnsignedAndOutdatedRequests() throws Exception {
    assertThat(getOutcome("GET /photos/key HTTP/1.1\r\nHost: x\r\n\r\n"))
        .isEqualTo("403 AccessDenied");
    assertThat(getOutcome("POST /photos?delete HTTP/1.1\r\nHost: x\r\n\r\n"))
        .isEqualTo("403 AccessDenied");
    assertThat(getOutcome(sign(signing -> setAge(signing, 16 * 60), "GET", URL, "")))
        .isEqualTo("403 RequestTimeTooSkewed");
    assertThat(getOutcome(sign("GET", URL, "").replace("ADMIN", "OTHER")))
        .isEqualTo("403 InvalidAccessKeyId");
    assertThat(getOutcome(sign("GET", URL, "").replace("/key ", "/key?partNumber=1 ")))
        .isEqualTo("403 SignatureDoesNotMatch");
  }

  @Test
  void acceptsPresignedUrlsUntilTheyExpire() throws Exception {
    put("secret", "private");
    String upload =
        presign("PUT", URL + "?x-amz-meta-a=b&x-amz-checksum-crc32=AAAAAA%3D%3D", "content", 0);
    assertThat(getOutcome(upload.replaceFirst("\r\n", "\r\nx-amz-copy-source: photos/secret\r\n")))
        .isEqualTo("403 AccessDenied");
    assertThat(getOutcome(upload)).isEqualTo("200");
    var download = send(presign("GET", URL, "", 3000));
    assertThat(download.body()).isEqualTo("content");
    assertThat(download.headers()).containsEntry("x-amz-meta-a", "b");
    assertThat(getOutcome(presign("GET", URL, "", 3601))).isEqualTo("403 AccessDenied");
  }

  @Test
  void verifiesChecksumInPresignedUrl() throws Exception {
    String url = URL + "?x-amz-checksum-crc32=%2FsUwqQ%3D%3D";
    assertThat(getOutcome(presign("PUT", url, "changed", 0))).isEqualTo("400 BadDigest");
    assertThat(getOutcome(presign("PUT", url, "content", 0))).isEqualTo("200");
  }

  @Test
  void treatsAmzParametersAsHeadersWithHeaderSignature() throws Exception {
    put("source", "content");
    assertThat(getOutcome(sign("PUT", URL + "?x-amz-server-side-encryption=AES256", "")))
        .isEqualTo("501 NotImplemented");
    assertThat(getOutcome(sign("PUT", URL + "?x-amz-copy-source=photos%2Fsource", "")))
        .isEqualTo("200");
    assertThat(getText("key")).isEqualTo("content");
  }

  @Test
  void acceptsVersion2UrlsOnlyAsTheyWereSigned() throws Exception {
    // Generated by boto3 with its default settings.
    String upload =
        "PUT /photos/a%20b?AWSAccessKeyId=ADMIN&Signature=NKulsJyZE%2FA%2BlE2EHnreG6yWiN8%3D&content-type=image%2Fpng&x-amz-meta-a=b&Expires=4100000000 HTTP/1.1\r\nContent-Length: 1\r\n\r\nx";
    assertThat(getOutcome(upload.replace("?", "?tagging&"))).isEqualTo("403 SignatureDoesNotMatch");
    assertThat(getOutcome(upload.replaceFirst("\r\n", "\r\nx-amz-copy-source: photos/other\r\n")))
        .isEqualTo("403 SignatureDoesNotMatch");
    assertThat(getOutcome(upload.replace("Expires=4", "Expires=1"))).isEqualTo("403 AccessDenied");
    assertThat(getOutcome(upload)).isEqualTo("200");
    assertThat(
            send("GET /photos/a%20b?response-cache-control=no-store&AWSAccessKeyId=ADMIN&Signature=C6YRNSUeYw3XNcIzy47SlRaTipA%3D&Expires=4100000000 HTTP/1.1\r\n\r\n")
                .headers())
        .containsEntry("content-type", "image/png")
        .containsEntry("x-amz-meta-a", "b")
        .containsEntry("cache-control", "no-store");
  }

  @Test
  void appliesKeyChangesDespiteTheCachedSigningKey() {
    put("key", "content");
    AccessKey key = accessKeys.get("ADMIN");
    accessKeys.put("ADMIN", new AccessKey("ADMIN", "rotated", "", key.grants()));
    assertError(403, "SignatureDoesNotMatch", () -> get("key"));
    accessKeys.clear();
    assertError(403, "InvalidAccessKeyId", () -> get("key"));
    keysAfterRefresh.put("ADMIN", key);
    put("key", createRandomBytes(MIB));
    keysAvailable = false;
    assertError(503, "ServiceUnavailable", () -> get("key"));
  }

  @Test
  void enforcesGrantsOnEveryNamedKey() {
    put("other/a", "private");
    put("shared/a", "public");
    s3.createBucket(request -> request.bucket("hidden"));
    accessKeys.put(
        "USER",
        new AccessKey(
            "USER",
            "secret",
            "",
            List.of(
                new Grant(BUCKET, "own/", Permission.WRITE),
                new Grant(BUCKET, "shared/", Permission.READ))));
    try (S3Client user = createClient(AwsBasicCredentials.create("USER", "secret")).build()) {
      user.copyObject(request ->
          request
              .sourceBucket(BUCKET)
              .sourceKey("shared/a")
              .destinationBucket(BUCKET)
              .destinationKey("own/a"));
      assertThat(user.listObjectsV2(request -> request.bucket(BUCKET).prefix("own/")).keyCount())
          .isEqualTo(1);
      assertThat(user.listBuckets().buckets())
          .extracting(bucket -> bucket.name())
          .containsExactly(BUCKET);
      List<Runnable> denied =
          List.of(
              () -> user.getObject(request -> request.bucket(BUCKET).key("other/missing")),
              () -> user.getObject(request -> request.bucket("hidden").key("own/a")),
              () -> user.getObjectTagging(request -> request.bucket(BUCKET).key("other/a")),
              () ->
                  user.putObject(
                      request -> request.bucket(BUCKET).key("shared/a"), RequestBody.empty()),
              () -> user.deleteObject(request -> request.bucket(BUCKET).key("shared/a")),
              () -> user.createMultipartUpload(request -> request.bucket(BUCKET).key("shared/a")),
              () -> user.listObjectsV2(request -> request.bucket(BUCKET).prefix("o")),
              () -> user.listMultipartUploads(request -> request.bucket(BUCKET)),
              () ->
                  user.copyObject(request ->
                      request
                          .sourceBucket(BUCKET)
                          .sourceKey("other/a")
                          .destinationBucket(BUCKET)
                          .destinationKey("own/b")),
              () ->
                  user.uploadPartCopy(request ->
                      request
                          .sourceBucket(BUCKET)
                          .sourceKey("other/a")
                          .destinationBucket(BUCKET)
                          .destinationKey("own/b")
                          .uploadId("1")
                          .partNumber(1)),
              () -> user.deleteBucketCors(request -> request.bucket(BUCKET)),
              () -> user.deleteBucket(request -> request.bucket(BUCKET)),
              () -> user.createBucket(request -> request.bucket("another")));
      denied.forEach(call -> assertError(403, "AccessDenied", call::run));
      var result =
          user.deleteObjects(request ->
              request
                  .bucket(BUCKET)
                  .delete(delete ->
                      delete.objects(
                          object -> object.key("own/a"), object -> object.key("other/a"))));
      assertThat(result.errors())
          .extracting(error -> error.key() + " " + error.code())
          .containsExactly("other/a AccessDenied");
      assertThat(metadata.objects).hasSize(2);
    }
  }

  private String presign(String method, String url, String body, int ageSeconds) {
    return sign(
        signing ->
            setAge(setMode(signing, false, false, false), ageSeconds)
                .putProperty(
                    AwsV4HttpSigner.AUTH_LOCATION, AwsV4HttpSigner.AuthLocation.QUERY_STRING)
                .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, Duration.ofHours(1)),
        method,
        url,
        body);
  }

  private static SignRequest.Builder<?> setAge(SignRequest.Builder<?> signing, int seconds) {
    return signing.putProperty(
        AwsV4HttpSigner.SIGNING_CLOCK,
        Clock.offset(Clock.systemUTC(), Duration.ofSeconds(-seconds)));
  }

  private static SignRequest.Builder<?> setMode(
      SignRequest.Builder<?> signing, boolean signed, boolean chunked, boolean checksum) {
    return signing
        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, signed)
        .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, chunked)
        .putProperty(
            AwsV4HttpSigner.CHECKSUM_ALGORITHM, checksum ? DefaultChecksumAlgorithm.CRC32C : null);
  }
}
