package dev.tessera.loadtest.client;

import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Formats path-style request heads with a SigV4 signature. Not thread-safe. */
final class RequestSigner {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** A store may choose its handling of retries by the SDK that sends them. */
  private static final String SDK_NAME = "aws-sdk-java/2.30.0 ";

  private final Target target;
  private final Credentials accessKey;
  private final String bucketPath;
  private final String attemptSuffix;
  private final String unsignedHeaders;
  private final MessageDigest sha256 = Digests.createDigest("SHA-256");
  private final Mac mac = Credentials.createMac();
  private final AsciiBuilder head = new AsciiBuilder();
  private final AsciiBuilder canonical = new AsciiBuilder();
  private final AsciiBuilder signedNames = new AsciiBuilder();
  private @Nullable SecretKeySpec macKey;
  private long epochSecond = -1;
  private String timestamp = "";
  private String s3Scope = "";

  /** Where the text starts that {@link #head} shares with the canonical request. */
  private int sharedStart;

  RequestSigner(Target target, int maxAttempts) {
    this.target = target;
    accessKey = new Credentials(target.accessKeyId(), target.secretAccessKey(), null);
    bucketPath = "/" + target.bucket();
    attemptSuffix = "; max=" + maxAttempts;
    unsignedHeaders =
        "\r\nAccept-Encoding: identity\r\nUser-Agent: "
            + (target.sendsSdkHeaders() ? SDK_NAME : "")
            + "tessera-bench\r\n";
  }

  /**
   * Returns the request line and the headers, with the empty line that ends them. The result is
   * valid until the next call.
   */
  AsciiBuilder formatHead(
      HttpRequest request, Exchange exchange, String host, long nowEpochSecond) {
    if (nowEpochSecond != epochSecond) {
      setTime(nowEpochSecond);
    }
    Credentials credentials = exchange.session == null ? accessKey : exchange.session;
    String scope = request.service() == HttpRequest.Service.S3 ? s3Scope : formatScope("sts");
    appendRequestLine(request);
    appendSignedHeaders(request, exchange, host, credentials.sessionToken);
    canonical.append('\n').append(signedNames, 1).append('\n').append(request.payload().sha256());
    head.append("Authorization: AWS4-HMAC-SHA256 Credential=")
        .append(credentials.accessKeyId)
        .append('/')
        .append(scope)
        .append(", SignedHeaders=")
        .append(signedNames, 1)
        .append(", Signature=")
        .appendHex(computeSignature(credentials.getSigningKey(scope), scope))
        .append(unsignedHeaders);
    if (request.method().equals("PUT") || request.method().equals("POST")) {
      head.append("Content-Length: ").appendDecimal(request.payload().length()).endLine();
    }
    return head.append(request.headers()).endLine();
  }

  private void appendRequestLine(HttpRequest request) {
    canonical.clear().append(request.method()).append('\n');
    head.clear().append(request.method()).append(' ');
    sharedStart = head.getLength();
    head.append(request.service() == HttpRequest.Service.S3 ? bucketPath : "/");
    if (!request.key().isEmpty()) {
      head.append('/').appendEncodedPath(request.key());
    }
    canonical.append(head, sharedStart).append('\n').append(request.query()).append('\n');
    if (!request.query().isEmpty()) {
      head.append('?').append(request.query());
    }
    head.append(" HTTP/1.1\r\n");
    sharedStart = head.getLength();
  }

  /** SigV4 requires the order of the names. */
  private void appendSignedHeaders(
      HttpRequest request, Exchange exchange, String host, @Nullable String sessionToken) {
    Payload payload = request.payload();
    String copySource = request.copySource();
    signedNames.clear();
    if (exchange.invocationId != null) {
      head.append("amz-sdk-invocation-id:").append(exchange.invocationId.toString());
      endSignedHeader();
      head.append("amz-sdk-request:attempt=")
          .appendDecimal(exchange.attemptCount)
          .append(attemptSuffix);
      endSignedHeader();
      signedNames.append(";amz-sdk-invocation-id;amz-sdk-request");
    }
    addSignedHeader("host:", ";host", host);
    if (payload.crc32() != null) {
      addSignedHeader("x-amz-checksum-crc32:", ";x-amz-checksum-crc32", payload.crc32());
    }
    addSignedHeader("x-amz-content-sha256:", ";x-amz-content-sha256", payload.sha256());
    if (copySource != null) {
      head.append("x-amz-copy-source:")
          .append(bucketPath)
          .append('/')
          .appendEncodedPath(copySource);
      endSignedHeader();
      signedNames.append(";x-amz-copy-source");
    }
    addSignedHeader("x-amz-date:", ";x-amz-date", timestamp);
    if (copySource != null) {
      addSignedHeader("x-amz-metadata-directive:", ";x-amz-metadata-directive", "REPLACE");
    }
    if (payload.crc32() != null) {
      addSignedHeader("x-amz-sdk-checksum-algorithm:", ";x-amz-sdk-checksum-algorithm", "CRC32");
    }
    if (sessionToken != null) {
      addSignedHeader("x-amz-security-token:", ";x-amz-security-token", sessionToken);
    }
  }

  private void addSignedHeader(String lineStart, String listedName, String value) {
    head.append(lineStart).append(value);
    endSignedHeader();
    signedNames.append(listedName);
  }

  /** A header line without a space after its colon is also the line of the canonical request. */
  private void endSignedHeader() {
    canonical.append(head, sharedStart).append('\n');
    sharedStart = head.endLine().getLength();
  }

  private byte[] computeSignature(SecretKeySpec key, String scope) {
    sha256.update(canonical.getBytes(), 0, canonical.getLength());
    AsciiBuilder stringToSign = canonical.clear();
    stringToSign
        .append("AWS4-HMAC-SHA256\n")
        .append(timestamp)
        .append('\n')
        .append(scope)
        .append('\n');
    stringToSign.appendHex(sha256.digest());
    setMacKey(key);
    mac.update(stringToSign.getBytes(), 0, stringToSign.getLength());
    return mac.doFinal();
  }

  @SuppressWarnings("ReferenceEquality") // Equal keys are one object; see Credentials.
  private void setMacKey(SecretKeySpec key) {
    if (key != macKey) {
      Credentials.setKey(mac, key);
      macKey = key;
    }
  }

  private void setTime(long nowEpochSecond) {
    epochSecond = nowEpochSecond;
    timestamp = TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(nowEpochSecond));
    // One instance for all threads lets a session compare scopes without a cache miss.
    s3Scope = formatScope("s3").intern();
  }

  private String formatScope(String service) {
    return String.join("/", timestamp.substring(0, 8), target.region(), service, "aws4_request");
  }
}
