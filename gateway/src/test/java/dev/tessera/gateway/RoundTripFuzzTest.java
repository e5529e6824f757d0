package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.RawConnection.Response;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.payload.ChecksumAlgorithm;
import dev.tessera.s3.xml.XmlElement;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;

/**
 * Whatever a client stores is either rejected with 400 or returned unchanged, in a response that
 * parses. {@code -Dfuzz.seed=N} and {@code -Dfuzz.iterations=N} explore further.
 */
class RoundTripFuzzTest extends GatewayFixture {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 150);
  private static final int[] BOUNDARY_CODE_POINTS = {
    0, 1, '\t', '\n', '\r', 0x1f, 0x7f, 0x80, 0x85, 0xa0, 0xff, 0x100, 0x130, 0x10a, 0x10d, 0x2028,
    0xd7ff, 0xe000, 0xfeff, 0xfffd, 0xfffe, 0xffff, 0x10000, 0x10ffff
  };
  private static final List<String> SYNTAX_FRAGMENTS =
      List.of("]]>", "&#1;", "&amp;", "%2F", "%", "../", "//", "=?UTF-8?B?", "  ", "*", ",", "+");
  private static final List<String> SDK_ALGORITHMS =
      List.of("CRC32", "CRC32C", "SHA1", "SHA256", "SHA512", "MD5");
  private static final List<String> CONTENT_HEADERS =
      List.of(
          "content-type",
          "content-encoding",
          "content-disposition",
          "content-language",
          "cache-control",
          "expires");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));

  private interface RoundTrip {
    /** Returns whether the value was stored. */
    boolean storeAndVerify(String text) throws IOException;
  }

  @Test
  void returnsKeys() throws IOException {
    fuzz(key -> {
      String target = "/photos/" + PercentEncoding.encodePath(key);
      if (!isAccepted(sendSigned("PUT", target, "content"))) {
        return false;
      }
      assertThat(sendSigned("GET", target, "").body()).isEqualTo("content");
      String listedKey =
          fetchXml("/photos?list-type=2&encoding-type=url", "ListBucketResult")
              .getChildren("Contents")
              .getFirst()
              .getText("Key");
      assertThat(PercentEncoding.decodeQueryComponent(listedKey)).isEqualTo(key);
      assertThat(sendSigned("DELETE", target, "").status()).isEqualTo(204);
      return true;
    });
  }

  @Test
  void returnsTags() throws IOException {
    put("key", "");
    fuzz(text -> {
      String component = PercentEncoding.encodeQueryComponent(text);
      String document =
          "<Tagging><TagSet><Tag><Key>%1$s</Key><Value>%1$s</Value></Tag></TagSet></Tagging>"
              .formatted(escapeXml(text));
      if (!isAccepted(
          random.nextBoolean()
              ? sendSigned("PUT", "/photos/key", "", "x-amz-tagging", component + "=" + component)
              : sendSigned("PUT", "/photos/key?tagging", document))) {
        return false;
      }
      XmlElement tag =
          fetchXml("/photos/key?tagging", "Tagging").children().getFirst().children().getFirst();
      assertThat(List.of(tag.getText("Key"), tag.getText("Value"))).containsOnly(text);
      return true;
    });
  }

  @Test
  void returnsCorsRules() throws IOException {
    fuzz(text -> {
      String element = pick(List.of("ID", "AllowedOrigin", "AllowedHeader", "ExposeHeader"));
      String document =
          ("<CORSConfiguration><CORSRule><%1$s>%2$s</%1$s><AllowedOrigin>*</AllowedOrigin>"
                  + "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
              .formatted(element, escapeXml(text));
      if (!isAccepted(sendSigned("PUT", "/photos?cors", document))) {
        return false;
      }
      assertThat(
              fetchXml("/photos?cors", "CORSConfiguration").children().getFirst().getText(element))
          .isEqualTo(element.equals("ID") ? text : text.trim());
      Response preflight =
          send(
              "OPTIONS /photos/key HTTP/1.1\r\nOrigin: a\r\nAccess-Control-Request-Method: GET\r\n\r\n");
      assertThat(preflight.headers()).containsEntry("access-control-allow-origin", "*");
      assertThat(preflight.headers().getOrDefault("access-control-expose-headers", ""))
          .isEqualTo(element.equals("ExposeHeader") ? toBytes(text.trim()) : "");
      return true;
    });
  }

  /** A header can also arrive in the query, where HTTP's own validation does not apply. */
  @Test
  void returnsUserMetadataAndContentHeaders() throws IOException {
    fuzz(text -> {
      boolean userMetadata = random.nextBoolean();
      String name = userMetadata ? "x-amz-meta-a" : pick(CONTENT_HEADERS);
      boolean inQuery = userMetadata && random.nextBoolean();
      if (!inQuery && (text.contains("\n") || text.contains("\r"))) {
        return false;
      }
      String query = inQuery ? "?" + name + "=" + PercentEncoding.encodeQueryComponent(text) : "";
      String request = sign("PUT", "/photos/key" + query, "");
      if (!inQuery) {
        // The SDK signs a header's UTF-8 bytes.
        request =
            sign("PUT", "/photos/key", "", name, text)
                .replace(name + ": " + text, name + ": " + toBytes(text));
      }
      if (text.trim().isEmpty() || !isAccepted(send(request))) {
        return false;
      }
      assertThat(sendSigned("PUT", "/photos/copy", "", "x-amz-copy-source", "photos/key").status())
          .isEqualTo(200);
      String expected = toBytes(text.trim());
      if (userMetadata && !expected.equals(text.trim())) {
        expected =
            "=?UTF-8?B?" + Base64.getEncoder().encodeToString(expected.getBytes(ISO_8859_1)) + "?=";
      }
      for (String target : List.of("/photos/key", "/photos/copy")) {
        assertThat(sendSigned("GET", target, "").headers()).containsEntry(name, expected);
      }
      return true;
    });
  }

  @Test
  void returnsChecksums() throws IOException {
    fuzz(text -> {
      ChecksumAlgorithm algorithm = ChecksumAlgorithm.valueOf(pick(SDK_ALGORITHMS));
      String name = algorithm.getHeaderName().toString();
      String checksum = computeChecksum(algorithm, text);
      if (!isAccepted(sendSigned("PUT", "/photos/key", text, name, mutateChecksum(checksum)))) {
        return false;
      }
      assertThat(sendSigned("GET", "/photos/key", "", "x-amz-checksum-mode", "ENABLED").headers())
          .containsEntry(name, checksum);
      return true;
    });
  }

  @Test
  void returnsTheAttributesOfAMultipartUpload() throws IOException {
    fuzz(text -> {
      ChecksumAlgorithm algorithm = ChecksumAlgorithm.valueOf(pick(SDK_ALGORITHMS));
      String component = PercentEncoding.encodeQueryComponent(text);
      Response created =
          sendSigned(
              "POST",
              "/photos/key?uploads",
              "",
              "x-amz-tagging",
              "a=" + component,
              "x-amz-checksum-algorithm",
              algorithm.name(),
              "x-amz-checksum-type",
              pick(List.of("COMPOSITE", "COMPOSITE", "FULL_OBJECT")));
      if (!isAccepted(created)) {
        return false;
      }
      String upload =
          "/photos/key?uploadId="
              + parseXml(created, "InitiateMultipartUploadResult").getText("UploadId");
      int partNumber = random.nextBoolean() ? 1 : random.nextInt(1, 10_001);
      String etag =
          sendSigned("PUT", upload + "&partNumber=" + partNumber, text).headers().get("etag");
      String element = algorithm.getElementName();
      String checksum = computeChecksum(algorithm, text);
      assertThat(
              fetchXml(upload, "ListPartsResult").getChildren("Part").getFirst().getText(element))
          .isEqualTo(checksum);
      String completion =
          ("<CompleteMultipartUpload><Part><PartNumber>%d</PartNumber><ETag>%s</ETag><%3$s>%4$s</%3$s>"
                  + "</Part></CompleteMultipartUpload>")
              .formatted(partNumber, etag, element, escapeXml(mutateChecksum(checksum)));
      if (!isAccepted(sendSigned("POST", upload, completion))) {
        return false;
      }
      Response part =
          sendSigned("GET", "/photos/key?partNumber=1", "", "x-amz-checksum-mode", "ENABLED");
      assertThat(part.body()).isEqualTo(toBytes(text));
      assertThat(part.headers()).containsEntry(algorithm.getHeaderName().toString(), checksum);
      XmlElement parts =
          fetchXml(
                  "/photos/key?attributes",
                  "GetObjectAttributesResponse",
                  "x-amz-object-attributes",
                  "ObjectParts")
              .children()
              .getFirst();
      assertThat(parts.getChildren("Part").getFirst().getText(element)).isEqualTo(checksum);
      XmlElement tags = fetchXml("/photos/key?tagging", "Tagging").children().getFirst();
      assertThat(tags.children().getFirst().getText("Value")).isEqualTo(text);
      return true;
    });
  }

  private void fuzz(RoundTrip roundTrip) throws IOException {
    int storedCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      String text = generateText();
      try {
        storedCount += roundTrip.storeAndVerify(text) ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("text=" + PercentEncoding.encodePath(text) + ": " + e, e);
      }
    }
    assertThat(storedCount).as("stored values").isGreaterThan(ITERATION_COUNT / 10);
  }

  private String generateText() {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      switch (random.nextInt(10)) {
        case 0, 1, 2 ->
            text.appendCodePoint(BOUNDARY_CODE_POINTS[random.nextInt(BOUNDARY_CODE_POINTS.length)]);
        case 3, 4 -> text.append(pick(SYNTAX_FRAGMENTS));
        case 5 -> text.repeat('a', 1 << random.nextInt(12));
        default -> text.append((char) random.nextInt(' ', 0x7f));
      }
    }
    return text.toString();
  }

  /** Returns {@code checksum}, or a variant that a Base64 decoder may take for the same bytes. */
  private String mutateChecksum(String checksum) {
    int lastDigit = checksum.replace("=", "").length() - 1;
    return switch (random.nextInt(8)) {
      case 0 -> checksum.replace("=", "");
      case 1 -> checksum + "-1";
      case 2 ->
          checksum.substring(0, lastDigit)
              + (char) (checksum.charAt(lastDigit) + 1)
              + checksum.substring(lastDigit + 1);
      default -> checksum;
    };
  }

  private static String computeChecksum(ChecksumAlgorithm algorithm, String content) {
    SdkChecksum checksum =
        SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.fromValue(algorithm.name()));
    checksum.update(content.getBytes(UTF_8));
    return Base64.getEncoder().encodeToString(checksum.getChecksumBytes());
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static boolean isAccepted(Response response) {
    assertThat(response.status()).as(response.body()).isIn(200, 400);
    if (response.status() == 400) {
      parseXml(response, "Error");
    }
    return response.status() == 200;
  }

  private Response sendSigned(String method, String target, String body, String... headers)
      throws IOException {
    return send(sign(method, target, toBytes(body), headers));
  }

  private XmlElement fetchXml(String target, String root, String... headers) throws IOException {
    return parseXml(sendSigned("GET", target, "", headers), root);
  }

  private static XmlElement parseXml(Response response, String root) {
    return XmlElement.parse(response.body().getBytes(ISO_8859_1), root);
  }

  /** Returns one character for each UTF-8 byte of {@code text}. */
  private static String toBytes(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  private static String escapeXml(String text) {
    return text.codePoints()
        .mapToObj(value -> value == 'a' ? "a" : "&#" + value + ";")
        .collect(Collectors.joining());
  }
}
