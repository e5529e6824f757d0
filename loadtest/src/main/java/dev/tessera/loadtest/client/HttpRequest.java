package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/**
 * An unsigned request.
 *
 * @param key the object key, not encoded; empty for the bucket itself
 * @param query the canonical query string: encoded, sorted by name, with {@code =} after each name
 * @param headers further header lines, each ending in CRLF; they are not signed
 * @param copySource the key of the same bucket that a PUT copies with new metadata, or null
 */
public record HttpRequest(
    String method,
    String key,
    String query,
    String headers,
    Payload payload,
    Service service,
    @Nullable String copySource) {
  /** A request to STS has the path {@code /}. */
  public enum Service {
    S3,
    STS
  }

  public HttpRequest(String method, String key, String query, String headers, Payload payload) {
    this(method, key, query, headers, payload, Service.S3, null);
  }

  public static HttpRequest ofCopy(String sourceKey, String key) {
    return new HttpRequest("PUT", key, "", "", Payload.EMPTY, Service.S3, sourceKey);
  }

  public static HttpRequest of(String method, String key, String query) {
    return new HttpRequest(method, key, query, "", Payload.EMPTY);
  }

  /** Percent-encodes a query value as SigV4 requires. */
  public static String encodeQueryValue(String value) {
    return URLEncoder.encode(value, UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }
}
