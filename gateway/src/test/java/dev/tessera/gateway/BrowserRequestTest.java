package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class BrowserRequestTest extends GatewayFixture {
  private static final String CREDENTIAL = "ADMIN/20300101/us-east-1/s3/aws4_request";

  @Test
  void appliesTheFirstMatchingCorsRule() throws Exception {
    assertError(
        404, "NoSuchCORSConfiguration", () -> s3.getBucketCors(request -> request.bucket(BUCKET)));
    s3.putBucketCors(request ->
        request
            .bucket(BUCKET)
            .corsConfiguration(cors ->
                cors.corsRules(
                    rule ->
                        rule.allowedOrigins("https://*.app.test")
                            .allowedMethods("PUT")
                            .allowedHeaders("x-amz-*")
                            .exposeHeaders("ETag"),
                    rule -> rule.allowedOrigins("*").allowedMethods("GET"))));
    assertThat(s3.getBucketCors(request -> request.bucket(BUCKET)).corsRules()).hasSize(2);
    assertThat(sendPreflight("https://www.app.test", "PUT", "X-Amz-Date").headers())
        .containsEntry("access-control-allow-origin", "https://www.app.test")
        .containsEntry("access-control-expose-headers", "ETag");
    assertThat(sendPreflight("https://www.app.test", "PUT", "other").status()).isEqualTo(403);
    assertThat(sendPreflight("https://app.test.other", "PUT", "").status()).isEqualTo(403);
    assertThat(getOutcome("OPTIONS /photos/key HTTP/1.1\r\n\r\n")).isEqualTo("400 BadRequest");
    assertThat(send(sign("GET", "/photos/missing", "", "Origin", "https://other.test")).headers())
        .containsEntry("access-control-allow-origin", "*");
    s3.deleteBucketCors(request -> request.bucket(BUCKET));
    assertThat(sendPreflight("https://other.test", "GET", "").status()).isEqualTo(403);
  }

  @Test
  void storesAFormUpload() throws Exception {
    String content = new String(createRandomBytes(5 * MIB), ISO_8859_1) + "\r\n--boundar";
    assertThat(
            getOutcome(
                createForm(
                    "2099",
                    "[\"starts-with\",\"$Content-Type\",\"image/\"]",
                    Map.of("Content-Type", "image/png"),
                    content)))
        .isEqualTo("204");
    var stored = send(sign("GET", "/photos/user/a%3Bb.png", ""));
    assertThat(stored.body().equals(content)).isTrue();
    assertThat(stored.headers()).containsEntry("content-type", "image/png");
  }

  @Test
  void respondsToAFormAsItSpecifies() throws Exception {
    var created =
        send(
            createForm(
                "2099",
                "{\"success_action_status\":\"201\"}",
                Map.of("success_action_status", "201"),
                ""));
    assertThat(created.status()).isEqualTo(201);
    assertThat(created.body()).contains("<Key>user/a;b.png</Key>");
    var redirect =
        send(
            createForm(
                "2099",
                "{\"success_action_redirect\":\"/done?a\"}",
                Map.of("success_action_redirect", "/done?a"),
                ""));
    assertThat(redirect.status()).isEqualTo(303);
    assertThat(redirect.headers().get("location"))
        .startsWith("/done?a&bucket=photos&key=user%2Fa%3Bb.png&etag=%22");
  }

  @Test
  void enforcesTheFormPolicy() throws Exception {
    String sizeRange = "[\"content-length-range\",2,4]";
    String valid = createForm("2099", sizeRange, Map.of(), "abc");
    assertThat(getOutcome(createForm("2001", sizeRange, Map.of(), "abc")))
        .isEqualTo("403 AccessDenied");
    assertThat(getOutcome(createForm("2099", sizeRange, Map.of(), "a")))
        .isEqualTo("400 EntityTooSmall");
    assertThat(getOutcome(createForm("2099", sizeRange, Map.of(), "abcde")))
        .isEqualTo("400 EntityTooLarge");
    assertThat(getOutcome(createForm("2099", sizeRange, Map.of("x-amz-meta-a", "b"), "abc")))
        .isEqualTo("403 AccessDenied");
    assertThat(getOutcome(createForm("2099", "[", Map.of(), "abc")))
        .isEqualTo("400 InvalidPolicyDocument");
    assertThat(getOutcome(valid.replace("user/${", "root/${"))).isEqualTo("403 AccessDenied");
    assertThat(getOutcome(valid.replace("POST /photos", "POST /albums")))
        .isEqualTo("403 AccessDenied");
    assertThat(getOutcome(valid.replace("20300101", "20300102")))
        .isEqualTo("403 SignatureDoesNotMatch");
    assertThat(getOutcome(valid.replace("--boundary--", "truncated...")))
        .isEqualTo("400 MalformedPOSTRequest");
    assertThat(
            getOutcome(
                createForm("2099", sizeRange, Map.of("x-amz-checksum-crc32", "AAAAAA=="), "abc")))
        .isEqualTo("400 BadDigest");
    assertThat(metadata.objects).isEmpty();
    assertThat(getOutcome(valid)).isEqualTo("204");
  }

  private RawConnection.Response sendPreflight(String origin, String method, String headers)
      throws IOException {
    return send(
        "OPTIONS /photos/key?uploads HTTP/1.1\r\nOrigin: %s\r\nAccess-Control-Request-Method: %s\r\nAccess-Control-Request-Headers: %s\r\n\r\n"
            .formatted(origin, method, headers));
  }

  private static String createForm(
      String expirationYear, String condition, Map<String, String> extraFields, String content)
      throws Exception {
    String policy =
        Base64.getEncoder()
            .encodeToString(
                """
                {"expiration": "%s-01-01T00:00:00Z", "conditions": [{"bucket": "photos"}, ["starts-with", "$key", "user/"],
                 {"x-amz-algorithm": "AWS4-HMAC-SHA256"}, {"x-amz-credential": "%s"}, %s]}
                """
                    .formatted(expirationYear, CREDENTIAL, condition)
                    .getBytes(UTF_8));
    byte[] signature = ("AWS4" + ADMIN.secretAccessKey()).getBytes(UTF_8);
    for (String input : List.of("20300101", "us-east-1", "s3", "aws4_request", policy)) {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(signature, "HmacSHA256"));
      signature = mac.doFinal(input.getBytes(UTF_8));
    }
    Map<String, String> fields = new TreeMap<>(extraFields);
    fields.putAll(
        Map.of(
            "key",
            "user/${filename}",
            "policy",
            policy,
            "x-amz-algorithm",
            "AWS4-HMAC-SHA256",
            "x-amz-credential",
            CREDENTIAL,
            "x-amz-signature",
            HexFormat.of().formatHex(signature)));
    StringBuilder body = new StringBuilder();
    String partHead = "--boundary\r\nContent-Disposition: form-data; name=";
    fields.forEach(
        (name, value) -> body.append(partHead + '"' + name + "\"\r\n\r\n" + value + "\r\n"));
    body.append(
        partHead + "\"file\"; filename=\"a;b.png\"\r\n\r\n" + content + "\r\n--boundary--\r\n");
    return "POST /photos HTTP/1.1\r\nContent-Type: multipart/form-data; boundary=boundary\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }
}
