package dev.tessera.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;

/**
 * The request line and the headers of an HTTP request.
 *
 * @param uri the request target, with one character per received byte
 * @param isHttp11 false for HTTP/1.0
 */
public record RequestHead(HttpMethod method, String uri, boolean isHttp11, RequestHeaders headers) {
  /** Returns whether the client asks to keep the connection after the response. */
  public boolean isKeepAlive() {
    return !headers.containsToken(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        && (isHttp11
            || headers.containsToken(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE));
  }

  /** Returns whether the client waits for {@code 100 Continue} before it sends the body. */
  public boolean expectsContinue() {
    return isHttp11 && headers.containsToken(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE);
  }

  /** Returns false for GET and HEAD. */
  public boolean mayWrite() {
    return !method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD);
  }
}
