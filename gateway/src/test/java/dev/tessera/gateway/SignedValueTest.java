package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** An operation uses the value that was signed, or rejects the request. */
class SignedValueTest extends GatewayFixture {
  private static final String COPY_SOURCE = "x-amz-copy-source";

  @Test
  void joinsAHeaderThatWasSplitAtAComma() throws Exception {
    put("a", "private");
    put("a,b", "signed");
    for (String request :
        new String[] {
          sign("PUT", "/photos/key", "", COPY_SOURCE, "photos/a,b"),
          signVersion2(COPY_SOURCE, "photos/a,b", "")
        }) {
      assertThat(getOutcome(request.replace("/a,b", "/a\r\n" + COPY_SOURCE + ": b")))
          .isEqualTo("200");
      assertThat(getText("key")).isEqualTo("signed");
    }
  }

  @Test
  void rejectsWhitespaceThatTheSignatureDoesNotCover() throws Exception {
    put("a  b", "private");
    put("a b", "signed");
    String request = sign("PUT", "/photos/key", "", COPY_SOURCE, "photos/a b");
    assertThat(getOutcome(request)).isEqualTo("200");
    assertThat(getOutcome(request.replace("/a b", "/a  b"))).isEqualTo("400 InvalidArgument");
  }

  @Test
  void verifiesTheBodyDigestOfAVersion2Url() throws Exception {
    String digest =
        HexFormat.of()
            .formatHex(MessageDigest.getInstance("SHA-256").digest("signed".getBytes(UTF_8)));
    assertThat(getOutcome(signVersion2("x-amz-content-sha256", digest, "other")))
        .isEqualTo("400 XAmzContentSHA256Mismatch");
    assertThat(getOutcome(signVersion2("x-amz-content-sha256", digest, "signed"))).isEqualTo("200");
  }

  private static String signVersion2(String name, String value, String body) throws Exception {
    Mac mac = Mac.getInstance("HmacSHA1");
    mac.init(new SecretKeySpec(ADMIN.secretAccessKey().getBytes(UTF_8), "HmacSHA1"));
    byte[] signature =
        mac.doFinal(
            ("PUT\n\n\n4100000000\n" + name + ":" + value + "\n/photos/key").getBytes(UTF_8));
    return "PUT /photos/key?AWSAccessKeyId=ADMIN&Expires=4100000000&Signature="
        + URLEncoder.encode(Base64.getEncoder().encodeToString(signature), UTF_8)
        + " HTTP/1.1\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(name, value, body.length(), body);
  }
}
