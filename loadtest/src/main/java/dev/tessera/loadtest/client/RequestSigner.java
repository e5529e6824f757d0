package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Formats path-style request heads with a SigV4 signature. Not thread-safe. */
final class RequestSigner {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** A store may choose its handling of retries by the SDK that sends them. */
  private static final String SDK_NAME = "aws-sdk-java/2.30.0 ";

  private static final String SDK_HEADERS = "amz-sdk-invocation-id;amz-sdk-request;";
  private static final String SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date";
  private static final String SIGNED_HEADERS_WITH_CHECKSUM =
      "host;x-amz-checksum-crc32;x-amz-content-sha256;x-amz-date;x-amz-sdk-checksum-algorithm";

  private final Target target;
  private final String bucketPath;
  private final String attemptSuffix;
  private final AsciiBuilder invocationId = new AsciiBuilder();
  private final AsciiBuilder attempt = new AsciiBuilder();
  private final MessageDigest sha256 = Digests.createDigest("SHA-256");
  private final AsciiBuilder path = new AsciiBuilder();
  private final AsciiBuilder text = new AsciiBuilder();
  private long epochSecond = -1;
  private String timestamp = "";
  private String stringToSignStart = "";
  private String authorizationStart = "";
  private Mac mac = createMac(new byte[1]);

  RequestSigner(Target target, int maxAttempts) {
    this.attemptSuffix = "; max=" + maxAttempts;
    this.target = target;
    this.bucketPath = "/" + target.bucket();
  }

  /**
   * Returns the request line and the headers, with the empty line that ends them. The result is
   * valid until the next call.
   */
  AsciiBuilder formatHead(
      HttpRequest request, Exchange exchange, String host, long nowEpochSecond) {
    if (nowEpochSecond != epochSecond) {
      deriveSigningKey(nowEpochSecond);
    }
    invocationId.clear();
    if (exchange.invocationId != null) {
      invocationId.append(exchange.invocationId.toString());
      attempt.clear().append("attempt=" + exchange.attemptCount).append(attemptSuffix);
    }
    path.clear().append(bucketPath);
    if (!request.key().isEmpty()) {
      path.append("/").appendEncodedPath(request.key());
    }
    Payload payload = request.payload();
    byte[] signature = computeSignature(request, host);
    text.clear().append(request.method()).append(" ").append(path);
    if (!request.query().isEmpty()) {
      text.append("?").append(request.query());
    }
    text.append(" HTTP/1.1\r\n");
    appendSignedHeaders(host, payload, ": ", "\r\n");
    text.append(authorizationStart);
    appendSignedHeaderNames(payload)
        .append(", Signature=")
        .appendHex(signature)
        .append("\r\nAccept-Encoding: identity\r\nUser-Agent: ")
        .append(invocationId.getLength() == 0 ? "" : SDK_NAME)
        .append("tessera-bench\r\n");
    if (request.method().equals("PUT") || request.method().equals("POST")) {
      text.append("Content-Length: " + payload.length() + "\r\n");
    }
    return text.append(request.headers()).append("\r\n");
  }

  private byte[] computeSignature(HttpRequest request, String host) {
    Payload payload = request.payload();
    text.clear().append(request.method()).append("\n").append(path).append("\n");
    text.append(request.query()).append("\n");
    appendSignedHeaders(host, payload, ":", "\n");
    text.append("\n");
    appendSignedHeaderNames(payload).append("\n").append(payload.sha256());
    sha256.update(text.getBytes(), 0, text.getLength());
    text.clear().append(stringToSignStart).appendHex(sha256.digest());
    mac.update(text.getBytes(), 0, text.getLength());
    return mac.doFinal();
  }

  private AsciiBuilder appendSignedHeaderNames(Payload payload) {
    return text.append(invocationId.getLength() == 0 ? "" : SDK_HEADERS)
        .append(payload.crc32() == null ? SIGNED_HEADERS : SIGNED_HEADERS_WITH_CHECKSUM);
  }

  private void appendSignedHeaders(String host, Payload payload, String colon, String newline) {
    if (invocationId.getLength() > 0) {
      text.append("amz-sdk-invocation-id").append(colon).append(invocationId).append(newline);
      text.append("amz-sdk-request").append(colon).append(attempt).append(newline);
    }
    text.append("host").append(colon).append(host).append(newline);
    if (payload.crc32() != null) {
      text.append("x-amz-checksum-crc32").append(colon).append(payload.crc32()).append(newline);
    }
    text.append("x-amz-content-sha256").append(colon).append(payload.sha256()).append(newline);
    text.append("x-amz-date").append(colon).append(timestamp).append(newline);
    if (payload.crc32() != null) {
      text.append("x-amz-sdk-checksum-algorithm").append(colon).append("CRC32").append(newline);
    }
  }

  private void deriveSigningKey(long nowEpochSecond) {
    epochSecond = nowEpochSecond;
    timestamp = TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(nowEpochSecond));
    List<String> scopeParts =
        List.of(timestamp.substring(0, 8), target.region(), "s3", "aws4_request");
    String scope = String.join("/", scopeParts);
    stringToSignStart = "AWS4-HMAC-SHA256\n" + timestamp + "\n" + scope + "\n";
    authorizationStart =
        "Authorization: AWS4-HMAC-SHA256 Credential="
            + target.accessKeyId()
            + "/"
            + scope
            + ", SignedHeaders=";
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
