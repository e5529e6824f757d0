package dev.tessera.s3.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.RequestHead;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Request;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URLDecoder;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LegacySignatureTest {
  private static final String SECRET = "secret";

  @ParameterizedTest
  @CsvSource({
    // The first two would be GetObject, which ignores an unknown parameter that has a value.
    "tagging&versionId=null, tagging%26versionId=null",
    "partNumber=1&uploadId=2, partNumber=1%26uploadId%3D2",
    "response-content-disposition=attachment, response-content-disposition%3Dattachment",
    "response-cache-control=a&response-expires=b, response-cache-control=a%26response-expires%3Db"
  })
  void rejectsParametersThatWereMerged(String signedQuery, String mergedQuery) {
    assertThat(verifyUrl(signedQuery, signedQuery).query()).isNotEmpty();
    assertThatThrownBy(() -> verifyUrl(signedQuery, mergedQuery))
        .hasMessageStartingWith("InvalidArgument");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "inline;filename=a&versionId=1",
        "attachment;filename=a&tagging",
        "attachment;filename=a&uploadId=1",
        "inline;filename=a&response-content-type=text/html",
        "inline;filename=a&response-content-type=image/png,text/html",
        "inline;filename=a&response-content-type=image/png&response-content-type=image/png",
      })
  void rejectsParametersThatCouldBeSplitOffAFileName(String disposition) {
    String query = "response-content-disposition=" + disposition;
    assertThatThrownBy(() -> verifyUrl(query, query)).hasMessageStartingWith("InvalidArgument");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "response-content-type=text/html",
        "response-content-disposition=inline&response-content-type=application/pdf",
        "partNumber=1&response-cache-control=a&response-content-disposition=attachment&response-content-type=text/html",
      })
  void acceptsOverridesThatAHolderGainsNothingFrom(String query) {
    assertThat(verifyUrl(query, query).query()).hasSameSizeAs(query.split("&", -1));
  }

  /**
   * An assumption of docs/guarantees.md. A Version 2 signature does not show where a response
   * override ends.
   */
  @Test
  void acceptsAnOverrideThatWasSplitOffAnUnquotedFileName() {
    // The signer's only parameter is the disposition, and the URL's holder has decoded its %26.
    String query = "response-content-disposition=inline;filename=a&response-content-type=image/png";
    assertThat(verifyUrl(query, query).getParameter("response-content-type"))
        .isEqualTo("image/png");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "attachment;filename=%22a.exe&response-expires=.pdf%22",
        "attachment;filename=%22a.exe&response-x.pdf%22",
        "attachment;filename=%22a%5C%22.exe&response-expires=%5C%22%5C%5C%22",
        "inline;filename=%22a&response-content-type=image/png&response-expires=%22"
      })
  void rejectsAnOverrideThatWasSplitOffAQuotedFileName(String disposition) {
    String query = "response-content-disposition=" + disposition;
    assertThatThrownBy(() -> verifyUrl(URLDecoder.decode(query, UTF_8), query))
        .hasMessageStartingWith("InvalidArgument");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%22a.jpg%22", "%2212%5C%22.jpg%22", "%2212%22.jpg%22"})
  void acceptsAQuotedFileNameAmongOtherOverrides(String fileName) {
    String query =
        "response-cache-control=a&response-content-disposition=attachment;filename="
            + fileName
            + "&response-content-type=text/plain;charset=%22utf-8%22";
    assertThat(verifyUrl(URLDecoder.decode(query, UTF_8), query).query()).hasSize(3);
  }

  @Test
  void rejectsLineFeedInAValue() {
    assertThatThrownBy(() -> verifyUrl("x-id=\n100\n/photos/other", "x-id=%0A100%0A/photos/other"))
        .hasMessageStartingWith("InvalidArgument");
  }

  @Test
  void acceptsAmpersandInFileName() {
    String name = "response-content-disposition";
    String value = "attachment; filename=\"R&D.pdf\"";
    S3Request request =
        verifyUrl(name + "=" + value, name + "=" + PercentEncoding.encodeQueryComponent(value));
    assertThat(request.getParameter(name)).isEqualTo(value);
  }

  private static S3Request verifyUrl(String signedQuery, String sentQuery) {
    byte[] signature =
        SigningKey.createMac("HmacSHA1", SECRET.getBytes(UTF_8))
            .doFinal(("GET\n\n\n100\n/photos/key?" + signedQuery).getBytes(UTF_8));
    String uri =
        "/photos/key?%s&AWSAccessKeyId=A&Expires=100&Signature=%s"
            .formatted(
                sentQuery,
                PercentEncoding.encodeQueryComponent(
                    Base64.getEncoder().encodeToString(signature)));
    return LegacySignature.verifyUrl(
        S3Request.parse(new RequestHead(HttpMethod.GET, uri, true, new RequestHeaders()), null),
        SECRET,
        0);
  }
}
