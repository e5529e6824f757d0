package dev.tessera.s3.server;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** One request and its response, confined to the connection's event loop. */
public final class Exchange {
  private final Connection connection;
  private final HttpRequest request;
  private final RequestBody body;
  private final String requestId;
  final boolean keepAliveRequested;
  boolean responseStarted;
  boolean responseWritten;
  boolean keepAlive;

  /** Whether the response has no {@code Content-Length}, and ends with the connection. */
  boolean closeDelimited;

  Exchange(Connection connection, HttpRequest request, RequestBody body, String requestId) {
    this.connection = connection;
    this.request = request;
    this.body = body;
    this.requestId = requestId;
    this.keepAliveRequested = HttpUtil.isKeepAlive(request);
  }

  public HttpRequest getRequest() {
    return request;
  }

  public RequestBody getBody() {
    return body;
  }

  public String getRequestId() {
    return requestId;
  }

  public @Nullable SocketAddress getRemoteAddress() {
    return connection.getRemoteAddress();
  }

  /** Returns whether the client may still be waiting for the response. */
  public boolean isConnected() {
    return connection.isConnected();
  }

  /** Like {@link #isConnected}, but also sees a disconnect that the loop has not processed yet. */
  public boolean pollConnection() {
    return connection.pollConnection();
  }

  /** Sends {@code response}. An exception closes the connection and does not reach the caller. */
  public void sendResponse(S3Response response) {
    try {
      connection.sendResponse(this, response);
    } catch (RuntimeException | Error defect) {
      abort(defect);
    }
  }

  /** Closes the connection, because {@code failure} prevents a response. */
  public void abort(Throwable failure) {
    connection.closeOnFailure(failure);
  }
}
