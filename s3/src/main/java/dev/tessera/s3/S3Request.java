package dev.tessera.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The head of a request. Paths are never normalized: {@code a//b} and {@code a/../b} are keys.
 *
 * @param rawPath the path as it was received
 * @param virtualHosted whether the host, and not the path, names the bucket
 * @param bucket empty for a request to the service
 * @param key empty for a request to the service or to a bucket
 * @param headers values have one character per received byte
 */
public record S3Request(
    HttpMethod method,
    String rawPath,
    boolean virtualHosted,
    String bucket,
    String key,
    List<QueryParameter> query,
    RequestHeaders headers) {
  public static final int MAX_HEADER_COUNT = 256;

  /**
   * Parses a request.
   *
   * @param domain the host name whose subdomains name buckets, or null for path-style only
   */
  public static S3Request parse(RequestHead request, @Nullable String domain) {
    String uri = request.uri();
    if (!uri.startsWith("/")) {
      throw S3Error.INVALID_URI.withMessage("The request target must start with '/'.");
    }
    int questionMark = uri.indexOf('?');
    String rawPath = questionMark < 0 ? uri : uri.substring(0, questionMark);
    List<QueryParameter> query =
        questionMark < 0 ? List.of() : QueryParameter.parseAll(uri.substring(questionMark + 1));
    String path = PercentEncoding.decodePath(rawPath);
    String bucket = domain == null ? null : findHostBucket(request.headers(), domain);
    boolean virtualHosted = bucket != null;
    String key;
    if (bucket != null) {
      key = path.substring(1);
    } else {
      int slash = path.indexOf('/', 1);
      bucket = slash < 0 ? path.substring(1) : path.substring(1, slash);
      key = slash < 0 ? "" : path.substring(slash + 1);
    }
    return new S3Request(
        request.method(), rawPath, virtualHosted, bucket, key, query, request.headers());
  }

  /** Returns the path of this request's object on this request's host. */
  public String formatObjectPath() {
    return (virtualHosted ? "/" : "/" + bucket + "/")
        + PercentEncoding.encodePath(key).replaceFirst("^/", "%2F");
  }

  public @Nullable String getHeader(CharSequence name) {
    return headers.get(name);
  }

  /** Returns the first value of a query parameter, or null. */
  public @Nullable String getParameter(String name) {
    for (int index = 0; index < query.size(); index++) {
      if (query.get(index).name().equals(name)) {
        return query.get(index).value();
      }
    }
    return null;
  }

  public String getParameter(String name, String defaultValue) {
    return Objects.requireNonNullElse(getParameter(name), defaultValue);
  }

  /** Returns a query parameter that must be a non-negative integer. */
  public int getIntParameter(String name, int defaultValue) {
    String text = getParameter(name);
    return text == null ? defaultValue : parseInt(name, text);
  }

  /** Parses the non-negative integer {@code text}; {@code name} is for the error message. */
  public static int parseInt(String name, String text) {
    long value = Decimals.parse(text);
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          name + "=" + text + " must be an integer from 0 to " + Integer.MAX_VALUE + ".");
    }
    return (int) value;
  }

  private static @Nullable String findHostBucket(RequestHeaders headers, String domain) {
    String host = headers.get(HttpHeaderNames.HOST, "");
    int colon = host.lastIndexOf(':');
    int end = colon < 0 ? host.length() : colon;
    int dot = end - (host.startsWith(".", end - 1) ? 1 : 0) - domain.length() - 1;
    return dot > 0
            && host.charAt(dot) == '.'
            && host.regionMatches(true, dot + 1, domain, 0, domain.length())
        ? host.substring(0, dot).toLowerCase(Locale.ROOT)
        : null;
  }
}
