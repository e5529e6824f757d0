package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.model.EncodingType;

/** A header or a parameter has the effect that its client expects, or the request is rejected. */
class RequestHeaderTest extends GatewayFixture {
  private static final String DATE = "Fri, 01 Jan 2100 00:00:00 GMT";
  private static final String SHA256_OF_ABC =
      "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

  @BeforeEach
  void putObject() {
    put("key", "original");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, If-Modified-Since, '" + DATE + "'",
    "DELETE, If-Modified-Since, '" + DATE + "'",
    "PUT, If-Range, '" + DATE + "'",
    "PUT, Range, bytes=2-3",
    "DELETE, Range, bytes=2-3",
    "PUT, x-amz-copy-source-range, bytes=2-3",
    "PUT, x-amz-copy-source-if-match, etag"
  })
  void rejectsAWriteWhoseHeaderWouldBeIgnored(String method, String name, String value)
      throws Exception {
    assertThat(getOutcome(sign(method, "/photos/key", "", name, value)))
        .isEqualTo("501 NotImplemented");
    assertThat(getText("key")).isEqualTo("original");
  }

  @Test
  void rejectsARangeInCopyObject() throws Exception {
    String[] headers = {"x-amz-copy-source", "photos/key", "x-amz-copy-source-range", "bytes=2-3"};
    assertThat(getOutcome(sign("PUT", "/photos/copy", "", headers)))
        .isEqualTo("501 NotImplemented");
    assertThat(metadata.objects).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"my+photo, with space", "my%20photo, with space", "my%2Bphoto, with plus"})
  void readsAPlusInACopySourceAsASpace(String source, String expected) throws Exception {
    put("my photo", "with space");
    put("my+photo", "with plus");
    assertThat(getOutcome(sign("PUT", "/photos/key", "", "x-amz-copy-source", "photos/" + source)))
        .isEqualTo("200");
    assertThat(getText("key")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"a+b, MinIO (linux; x64) minio-js/8.0.7, a+b", "C++%20notes, other, C++ notes"})
  void keepsThePlusOfAClientThatEncodesASpaceInAnotherWay(
      String source, String userAgent, String expected) throws Exception {
    List.of("a b", "a+b", "C++ notes").forEach(key -> put(key, key));
    String[] headers = {"x-amz-copy-source", "photos/" + source, "User-Agent", userAgent};
    assertThat(getOutcome(sign("PUT", "/photos/key", "", headers))).isEqualTo("200");
    assertThat(getText("key")).isEqualTo(expected);
  }

  @Test
  void takesTheCacheControlOfAPresignedUploadFromItsQuery() throws Exception {
    assertThat(getOutcome(presign("PUT", "/photos/key?Cache-Control=private", "", "Accept: */*")))
        .isEqualTo("200");
    assertThat(send(sign("GET", "/photos/key", "")).headers())
        .containsEntry("cache-control", "private");
  }

  @Test
  void verifiesTheUnsignedDigestOfAPresignedUpload() throws Exception {
    String header = "x-amz-content-sha256: " + SHA256_OF_ABC;
    assertThat(getOutcome(presign("PUT", "/photos/key", "abd", header)))
        .isEqualTo("400 XAmzContentSHA256Mismatch");
    assertThat(getText("key")).isEqualTo("original");
    assertThat(getOutcome(presign("PUT", "/photos/key", "abc", header))).isEqualTo("200");
  }

  @Test
  void doesNotStoreChunkFramingAsContent() throws Exception {
    String[] headers = {"Content-Encoding", "aws-chunked", "x-amz-decoded-content-length", "5"};
    assertThat(getOutcome(sign("PUT", "/photos/key", "5\r\nhello\r\n0\r\n\r\n", headers)))
        .isEqualTo("400 InvalidRequest");
    assertThat(getText("key")).isEqualTo("original");
    assertThat(getOutcome(sign("PUT", "/photos/key", "hello", headers))).isEqualTo("200");
  }

  @Test
  void takesTheContentTypeAndDigestOfAPresignedUploadFromItsQuery() throws Exception {
    String target =
        "/photos/key?Content-Type=image%2Fpng&Content-MD5=kAFQmDzST7DWlj99KOF%2Fcg%3D%3D";
    assertThat(getOutcome(presign("PUT", target, "abd", "Content-Type: image/png")))
        .isEqualTo("400 BadDigest");
    assertThat(getOutcome(presign("PUT", target, "abc", "Content-Type: text/html")))
        .isEqualTo("200");
    assertThat(send(sign("GET", "/photos/key", "")).headers())
        .containsEntry("content-type", "image/png");
  }

  @Test
  void encodesThePrefixOfAVersion1Listing() {
    for (String prefix : List.of("ann+photos/", "my%2Ddir/", "100%/", "album\u001b/")) {
      put(prefix + "a", "");
      var page =
          s3.listObjects(
              request -> request.bucket(BUCKET).prefix(prefix).encodingType(EncodingType.URL));
      assertThat(page.prefix()).isEqualTo(prefix);
      assertThat(page.contents()).extracting(object -> object.key()).containsExactly(prefix + "a");
    }
  }

  @Test
  void statesTheSizeOfAnObjectWhoseRangeIsNotSatisfiable() throws Exception {
    put("empty", "");
    var response = send(sign("GET", "/photos/empty", "", "Range", "bytes=0-8388607"));
    assertThat(response.status()).isEqualTo(416);
    assertThat(response.body()).contains("<ActualObjectSize>0</ActualObjectSize>");
  }

  @Test
  void rejectsAResponseOverrideOutsideLatin1() throws Exception {
    String target = "/photos/key?response-content-disposition=attachment%3Bfilename%3D";
    assertThat(getOutcome(sign("GET", target + "%E5%86%99.jpg", "")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getOutcome(sign("GET", target + "%C3%A9.jpg", ""))).isEqualTo("200");
  }

  @Test
  void completesAnUploadWhosePartEtagHasDoubledQuotes() {
    String uploadId =
        s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    String etag =
        s3.uploadPart(
                request -> request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(1),
                RequestBody.fromString("part"))
            .eTag();
    s3.completeMultipartUpload(request ->
        request
            .bucket(BUCKET)
            .key("key")
            .uploadId(uploadId)
            .multipartUpload(
                upload -> upload.parts(part -> part.partNumber(1).eTag('"' + etag + '"'))));
    assertThat(getText("key")).isEqualTo("part");
  }

  @Test
  void makesABrowserRevalidateUnlessTheObjectHasItsOwnRule() throws Exception {
    assertThat(send(presign("GET", "/photos/key", "", "Accept: */*")).headers())
        .containsEntry("cache-control", "no-cache");
    assertThat(send(sign("GET", "/photos/key", "", "User-Agent", "Mozilla/5.0")).headers())
        .containsEntry("cache-control", "no-cache");
    assertThat(send(sign("GET", "/photos/key", "")).headers()).doesNotContainKey("cache-control");
    send(sign("PUT", "/photos/key", "", "Cache-Control", "max-age=60"));
    assertThat(send(presign("GET", "/photos/key", "", "Accept: */*")).headers())
        .containsEntry("cache-control", "max-age=60");
  }

  @Test
  void forbidsCachingTheAttributesOfAnObject() throws Exception {
    String target = "/photos/key?attributes";
    assertThat(send(sign("GET", target, "", "x-amz-object-attributes", "ETag")).headers())
        .containsKey("last-modified")
        .containsEntry("cache-control", "no-store");
  }

  @Test
  void appliesTheZoneOfADate() throws Exception {
    ZonedDateTime earlier = Instant.now().minusSeconds(3600).atZone(ZoneOffset.ofHours(2));
    for (var entry : Map.of(earlier, "200", earlier.plusHours(2), "304").entrySet()) {
      String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(entry.getKey());
      assertThat(getOutcome(sign("GET", "/photos/key", "", "If-Modified-Since", date)))
          .isEqualTo(entry.getValue());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'Mon, 01 Jan 2024 00:00:00 EST', 412 PreconditionFailed",
    "'Mon, 01 Jan 2024 00:00:00 gmt', 412 PreconditionFailed",
    "'Mon, 01 Jan 2024 00:00:00 CEST', 400 InvalidArgument",
    "2024-01-01, 400 InvalidArgument"
  })
  void neverIgnoresTheDateConditionOfACopy(String date, String expected) throws Exception {
    String[] headers = {
      "x-amz-copy-source", "photos/key", "x-amz-copy-source-if-unmodified-since", date
    };
    assertThat(getOutcome(sign("PUT", "/photos/copy", "", headers))).isEqualTo(expected);
  }

  @Test
  void acceptsMetadataAsItWasReturned() throws Exception {
    send(
        sign(
            "PUT",
            "/photos/key",
            "",
            "x-amz-meta-title",
            "=?UTF-8?B?" + "w6nDqcOp".repeat(300) + "?="));
    String value = send(sign("GET", "/photos/key", "")).headers().get("x-amz-meta-title");
    assertThat(value).hasSizeGreaterThan(2048);
    assertThat(
            getOutcome(
                sign(
                    "PUT",
                    "/photos/key",
                    "",
                    "x-amz-meta-title",
                    "=?UTF-8?B?" + "w6nDqcOp".repeat(350) + "?=")))
        .isEqualTo("400 MetadataTooLarge");
  }

  private String presign(String method, String target, String body, String unsignedHeader) {
    return sign(
            signing ->
                signing
                    .putProperty(AwsV4HttpSigner.AUTH_LOCATION, AuthLocation.QUERY_STRING)
                    .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, Duration.ofMinutes(5))
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false),
            method,
            "https://127.0.0.1:" + address.getPort() + target,
            body)
        .replaceFirst("\r\n", "\r\n" + unsignedHeader + "\r\n");
  }
}
