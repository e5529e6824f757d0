package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Formats path-style request heads with a SigV4 signature. Not thread-safe. */
final class RequestSigner {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final String SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date";
  private static final String SIGNED_HEADERS_WITH_CHECKSUM =
      "host;x-amz-checksum-crc32;x-amz-content-sha256;x-amz-date;x-amz-sdk-checksum-algorithm";

  private final Target target;
  private long epochSecond = -1;
  private String timestamp = "";
  private String scope = "";
  private Mac mac = createMac(new byte[1]);

  RequestSigner(Target target) {
    this.target = target;
  }

  /** Returns the request line and the headers, with the empty line that ends them. */
  byte[] formatHead(HttpRequest request, String host, long nowEpochSecond) {
    if (nowEpochSecond != epochSecond) {
      deriveSigningKey(nowEpochSecond);
    }
    Payload payload = request.payload();
    String path =
        request.key().isEmpty()
            ? "/" + target.bucket()
            : "/" + target.bucket() + "/" + request.key();
    String headerNames = payload.crc32() == null ? SIGNED_HEADERS : SIGNED_HEADERS_WITH_CHECKSUM;
    String canonicalRequest =
        request.method()
            + "\n"
            + path
            + "\n"
            + request.query()
            + "\n"
            + formatSignedHeaders(host, payload, ":", "\n")
            + "\n"
            + headerNames
            + "\n"
            + payload.sha256();
    String stringToSign =
        "AWS4-HMAC-SHA256\n"
            + timestamp
            + "\n"
            + scope
            + "\n"
            + Digests.computeSha256Hex(canonicalRequest.getBytes(ISO_8859_1));
    String signature = HexFormat.of().formatHex(mac.doFinal(stringToSign.getBytes(ISO_8859_1)));
    boolean hasBody = request.method().equals("PUT") || request.method().equals("POST");
    String head =
        request.method()
            + " "
            + path
            + (request.query().isEmpty() ? "" : "?")
            + request.query()
            + " HTTP/1.1\r\n"
            + formatSignedHeaders(host, payload, ": ", "\r\n")
            + "Authorization: AWS4-HMAC-SHA256 Credential="
            + target.accessKeyId()
            + "/"
            + scope
            + ", SignedHeaders="
            + headerNames
            + ", Signature="
            + signature
            + "\r\nAccept-Encoding: identity\r\nUser-Agent: tessera-bench\r\n"
            + (hasBody ? "Content-Length: " + payload.bytes().length + "\r\n" : "")
            + request.headers()
            + "\r\n";
    return head.getBytes(ISO_8859_1);
  }

  private String formatSignedHeaders(String host, Payload payload, String colon, String newline) {
    boolean hasChecksum = payload.crc32() != null;
    return "host"
        + colon
        + host
        + newline
        + (hasChecksum ? "x-amz-checksum-crc32" + colon + payload.crc32() + newline : "")
        + "x-amz-content-sha256"
        + colon
        + payload.sha256()
        + newline
        + "x-amz-date"
        + colon
        + timestamp
        + newline
        + (hasChecksum ? "x-amz-sdk-checksum-algorithm" + colon + "CRC32" + newline : "");
  }

  private void deriveSigningKey(long nowEpochSecond) {
    epochSecond = nowEpochSecond;
    timestamp = TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(nowEpochSecond));
    List<String> scopeParts =
        List.of(timestamp.substring(0, 8), target.region(), "s3", "aws4_request");
    scope = String.join("/", scopeParts);
    mac = createMac(("AWS4" + target.secretAccessKey()).getBytes(UTF_8));
    for (String part : scopeParts) {
      mac = createMac(mac.doFinal(part.getBytes(UTF_8)));
    }
  }

  private static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
