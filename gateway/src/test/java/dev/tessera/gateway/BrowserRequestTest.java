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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BrowserRequestTest extends EncryptionFixture {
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
  void encryptsAFormUploadByItsFields() throws Exception {
    String form =
        createForm(
            "2099",
            "{\"" + TYPE_HEADER + "\":\"AES256\"}",
            Map.of(TYPE_HEADER, "AES256"),
            "content");
    assertThat(send(form).headers()).containsEntry(TYPE_HEADER, "AES256");
    assertThat(getStoredMode("user/a;b.png")).isEqualTo(Mode.SSE_S3);
    assertThat(getText("user/a;b.png")).isEqualTo("content");
    assertThat(getOutcome(form.replaceFirst("\r\n", "\r\n" + TYPE_HEADER + ": AES256\r\n")))
        .isEqualTo("501 NotImplemented");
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          filename="12\\" record.jpg"           | 12" record.jpg
          filename="the \\"best\\"; a.jpg"      | the "best"; a.jpg
          filename="12" record.jpg"             | 12" record.jpg
          filename="12%22 record.jpg"           | 12%22 record.jpg
          FileName = a.jpg ; size=1             | a.jpg
          filename="trip/a.jpg"                 | a.jpg
          filename="C:\\photos\\a.jpg"          | a.jpg
          filename*=UTF-8''%C3%A9+.jpg          | \u00e9+.jpg
          filename="e.jpg"; filename*=utf-8''%C3%A9 | \u00e9
          """)
  void readsTheFileNameAsItsClientEncodedIt(String parameters, String expectedName)
      throws Exception {
    assertThat(getOutcome(createFileForm(parameters, "content"))).isEqualTo("204");
    assertThat(getText("user/" + expectedName)).isEqualTo("content");
  }

  @ParameterizedTest
  @ValueSource(strings = {"filename=\"a.jpg", "filename=\"a\\\"", "filename*=UTF-16''a"})
  void rejectsAFileNameThatCannotBeRead(String parameters) throws Exception {
    assertThat(getOutcome(createFileForm(parameters, ""))).isEqualTo("400 MalformedPOSTRequest");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void replacesTheFileNameVariableInEveryField() throws Exception {
    String form =
        createForm(
            "2099",
            "{\"x-amz-meta-name\":\"a;b.png\"}",
            Map.of("x-amz-meta-name", "${filename}"),
            "");
    assertThat(getOutcome(form)).isEqualTo("204");
    assertThat(send(sign("GET", "/photos/user/a%3Bb.png", "")).headers())
        .containsEntry("x-amz-meta-name", "a;b.png");
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "x-ignore-name"})
  void rejectsALargeExpansionOfTheFileNameBeforeAuthentication(String field) throws Exception {
    String form =
        encodeForm(Map.of(field, "${filename}".repeat(1400)), "filename=" + "a".repeat(16_000), "");
    assertThat(getOutcome(form)).isEqualTo("400 MaxPostPreDataLengthExceededError");
  }

  @Test
  void rejectsAFormOfWhichOnlyAPartWouldBeStored() throws Exception {
    String nextPart = "first\r\n--boundary\r\nContent-Disposition: form-data; name=";
    assertThat(getOutcome(createFileForm("filename=a", nextPart + "file\r\n\r\nsecond")))
        .isEqualTo("400 InvalidArgument");
    assertThat(getOutcome(createFileForm("filename=a", "first\r\n--boundary2 second")))
        .isEqualTo("400 MalformedPOSTRequest");
    assertThat(metadata.objects).isEmpty();
    assertThat(getOutcome(createFileForm("filename=a", nextPart + "submit\r\n\r\nUpload")))
        .isEqualTo("204");
    assertThat(getText("user/a")).isEqualTo("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-MD5", "x-amz-checksum-crc32", "x-amz-object-lock-legal-hold"})
  void rejectsAGuaranteeInTheHeadersOfAForm(String name) throws Exception {
    String form = createFileForm("filename=a", "").replaceFirst("\r\n", "\r\n" + name + ": ON\r\n");
    assertThat(getOutcome(form)).isEqualTo("501 NotImplemented");
    assertThat(metadata.objects).isEmpty();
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
    return encodeForm(
        signFields(expirationYear, condition, extraFields), "filename=\"a;b.png\"", content);
  }

  static String createFileForm(String fileParameters, String content) throws Exception {
    return encodeForm(
        signFields("2099", "{\"bucket\":\"photos\"}", Map.of()), fileParameters, content);
  }

  private static Map<String, String> signFields(
      String expirationYear, String condition, Map<String, String> extraFields) throws Exception {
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
    return fields;
  }

  private static String encodeForm(
      Map<String, String> fields, String fileParameters, String content) {
    StringBuilder body = new StringBuilder();
    String partHead = "--boundary\r\nContent-Disposition: form-data; name=";
    fields.forEach(
        (name, value) -> body.append(partHead + '"' + name + "\"\r\n\r\n" + value + "\r\n"));
    body.append(
        partHead + "\"file\"; " + fileParameters + "\r\n\r\n" + content + "\r\n--boundary--\r\n");
    return "POST /photos HTTP/1.1\r\nContent-Type: multipart/form-data; boundary=boundary\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }
}
