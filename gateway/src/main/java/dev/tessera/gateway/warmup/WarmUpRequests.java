package dev.tessera.gateway.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.s3.Digests;
import dev.tessera.s3.auth.Credential;
import dev.tessera.s3.auth.SignatureVerifier;
import dev.tessera.s3.auth.SigningKey;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32;

/** Creates signed requests in the proportions of interactive traffic. Bodies consist of zeros. */
final class WarmUpRequests {
  private static final int OBJECT_COUNT = 256;

  private static final int MAX_OBJECT_BYTES = 200_000;

  /** It has no common divisor with the number of distinct requests for an object. */
  private static final int PLAIN_CLIENT_PERIOD = 7;

  record EncodedRequest(byte[] bytes, boolean isHead) {}

  private final String timestamp =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'")
          .withZone(ZoneOffset.UTC)
          .format(Instant.now());
  private final String accessKeyId;
  private final SigningKey signingKey;
  private int requestCount;

  WarmUpRequests(AccessKey key) {
    accessKeyId = key.id();
    signingKey =
        new SigningKey(
            new Credential(key.id(), timestamp.substring(0, 8), "us-east-1", "s3"), key.secret());
  }

  List<EncodedRequest> createRequests(String bucketName) {
    List<EncodedRequest> requests = new ArrayList<>();
    for (int index = 0; index < OBJECT_COUNT; index++) {
      String path = "/" + bucketName + "/album/" + index % 16 + "/IMG_" + index + ".jpg";
      byte[] body = new byte[MAX_OBJECT_BYTES / (1 + index)];
      String etag = '"' + computeHexDigest("MD5", index % 4 == 0 ? new byte[0] : body) + '"';
      Map<String, String> putHeaders =
          Map.of(
              "content-length", Integer.toString(body.length),
              "content-type", "image/jpeg",
              "x-amz-checksum-crc32", computeCrc32(body));
      Map<String, String> getHeaders =
          index % 2 == 0 ? Map.of() : Map.of("x-amz-checksum-mode", "ENABLED");
      String listQuery =
          (index % 2 == 0 ? "" : "delimiter=%2F&encoding-type=url&")
              + "list-type=2&max-keys=1000&prefix=album%2F";
      requests.addAll(Collections.nCopies(4, encodeRequest("GET", path, "", getHeaders, 0)));
      requests.addAll(Collections.nCopies(2, encodeRequest("HEAD", path, "", Map.of(), 0)));
      requests.add(encodeRequest("GET", path, "", Map.of("if-none-match", etag), 0));
      requests.add(encodeRequest("GET", "/" + bucketName, listQuery, Map.of(), 0));
      requests.add(
          index % 8 == 0
              ? encodeRequest("DELETE", path, "", Map.of(), 0)
              : encodeRequest("PUT", path, "", putHeaders, body.length));
    }
    return requests;
  }

  /** {@code path} and {@code query} are in canonical form. */
  private EncodedRequest encodeRequest(
      String method, String path, String query, Map<String, String> extraHeaders, int bodyLength) {
    String payloadHash = computeHexDigest("SHA-256", new byte[bodyLength]);
    Map<String, String> headers = new TreeMap<>(extraHeaders);
    headers.putAll(
        Map.of("host", "localhost", "x-amz-content-sha256", payloadHash, "x-amz-date", timestamp));
    // The compiler discards code when a branch is first taken, so both kinds of client occur.
    boolean isFromSdk = requestCount++ % PLAIN_CLIENT_PERIOD != 0;
    if (isFromSdk) {
      headers.put("amz-sdk-invocation-id", UUID.randomUUID().toString());
      headers.put("amz-sdk-request", "attempt=1; max=3");
    }
    String names = String.join(";", headers.keySet());
    String canonicalRequest =
        String.join(
            "\n", method, path, query, formatHeaders("%s:%s\n", headers), names, payloadHash);
    String signature =
        signingKey.computeSignature(
            String.join(
                "\n",
                SignatureVerifier.ALGORITHM,
                timestamp,
                signingKey.getScope(),
                computeHexDigest("SHA-256", canonicalRequest.getBytes(ISO_8859_1))));
    headers.put("Host", headers.remove("host"));
    headers.put("Accept-Encoding", "identity");
    headers.put("User-Agent", isFromSdk ? "aws-sdk-java/2" : "warm-up");
    headers.put(
        isFromSdk ? "Authorization" : "authorization",
        "%s Credential=%s/%s, SignedHeaders=%s, Signature=%s"
            .formatted(
                SignatureVerifier.ALGORITHM, accessKeyId, signingKey.getScope(), names, signature));
    String head =
        method
            + " "
            + path
            + (query.isEmpty() ? "" : "?" + query)
            + " HTTP/1.1\r\n"
            + formatHeaders("%s: %s\r\n", headers)
            + "\r\n";
    return new EncodedRequest(
        Arrays.copyOf(head.getBytes(ISO_8859_1), head.length() + bodyLength),
        method.equals("HEAD"));
  }

  private static String formatHeaders(String lineFormat, Map<String, String> headers) {
    return headers.entrySet().stream()
        .map(header -> lineFormat.formatted(header.getKey(), header.getValue()))
        .collect(joining());
  }

  private static String computeHexDigest(String algorithm, byte[] bytes) {
    return HexFormat.of().formatHex(Digests.create(algorithm).digest(bytes));
  }

  private static String computeCrc32(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }
}
