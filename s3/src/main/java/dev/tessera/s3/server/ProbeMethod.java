package dev.tessera.s3.server;

import dev.tessera.s3.RequestHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What a client may be sent before its write has committed. The connection can end at any time, and
 * the client must not then take those bytes for a response. Clients with an HTTP/0.9 fallback
 * report status 200 for a partial status line (see journal/probe-read-as-success.md).
 */
enum ProbeMethod {
  /** The start of the status line. The connection is reset unless the response is completed. */
  STATUS_LINE_PREFIX,

  /** The same, but only {@code HT}, a byte at a time. Browsers accept four bytes or more. */
  SHORT_PREFIX,

  /** The same, but {@code HTTP/1.} at once, and then a byte at a time. Squid accepts less. */
  LONG_PREFIX,

  /** One complete {@code 100 Continue}, after whose final response the connection is closed. */
  INTERIM_RESPONSE,

  /** Nothing. A write that needs a probe is redirected, or fails with a retryable error. */
  NONE;

  private static final Pattern EXPLICIT_PORT = Pattern.compile(":(?!80$)[0-9]+$");

  static ProbeMethod selectMethod(
      HttpMethod method, RequestHeaders headers, boolean isLwpConnection) {
    // LWP applies the fallback even after a reset. Some other clients take an interim response as
    // final, and the final one for that of their next request.
    if (isLwpConnection || LwpRequests.isFromLwp(headers)) {
      return INTERIM_RESPONSE;
    }
    // Squid applies it after an orderly close, and passes a complete 200 on to any client.
    if (headers.getAll(HttpHeaderNames.VIA).stream().anyMatch(via -> via.contains("(squid"))) {
      return LONG_PREFIX;
    }
    // A browser applies it after an orderly close, into which a TCP relay may turn the reset, and
    // also after an interim response. CORS rejects that result for a page of another origin, and
    // any
    // other HTTP proxy replaces it with 502.
    String origin = headers.get(HttpHeaderNames.ORIGIN, "").toLowerCase(Locale.ROOT);
    String host = headers.get(HttpHeaderNames.HOST, "").toLowerCase(Locale.ROOT);
    // The scheme does not count, because that relay may terminate TLS.
    if (headers.contains("x-forwarded-for")
        || !(origin.equals("null") || origin.endsWith("://" + host))) {
      return STATUS_LINE_PREFIX;
    }
    // On port 80, Chromium accepts even one byte, except in response to a PUT.
    boolean mayUsePort80 = !origin.startsWith("https:") && !EXPLICIT_PORT.matcher(host).find();
    return mayUsePort80 && !method.equals(HttpMethod.PUT) ? NONE : SHORT_PREFIX;
  }
}
