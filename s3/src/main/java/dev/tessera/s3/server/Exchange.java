package dev.tessera.s3.server;

import dev.tessera.s3.RequestHead;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request and its response, confined to the connection's event loop. */
public final class Exchange {
  /** See {@link #pollProofNanos}. It is below {@link #NO_PROOF}, which is below any time. */
  public static final long DISCONNECTED = Long.MIN_VALUE;

  public static final long NO_PROOF = DISCONNECTED + 1;

  private final Connection connection;
  private final RequestHead request;
  private final RequestBody body;
  private final String requestId;
  private final boolean reusesConnection;

  boolean responseStarted;
  boolean responseWritten;
  boolean keepAlive;

  /** Whether the response has no {@code Content-Length}, and ends with the connection. */
  boolean closeDelimited;

  Exchange(Connection connection, RequestHead request, RequestBody body, String requestId) {
    this.connection = connection;
    this.request = request;
    this.body = body;
    this.requestId = requestId;
    this.reusesConnection = connection.hasFinishedExchange();

    connection.getProbe().recordRequest(request);
  }

  public RequestHead getRequest() {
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

  /** Returns whether another request has preceded this one on its connection. */
  public boolean reusesConnection() {
    return reusesConnection;
  }

  /** Returns whether the client may still be waiting for the response. */
  public boolean isConnected() {
    return connection.isConnected();
  }

  /**
   * Returns the {@link System#nanoTime} before the last bytes were sent that the client has
   * acknowledged, or else {@link #NO_PROOF}. Returns {@link #DISCONNECTED} after this request's
   * response or a disconnect, even one that the loop has not processed yet.
   */
  public long pollProofNanos() {
    return isAwaitingResponse() ? connection.getProbe().pollProofNanos() : DISCONNECTED;
  }

  /**
   * Sends a probe, and returns whether the client has acknowledged it. Concurrent calls share a
   * probe. The result is false unless {@link #canProbeClient}.
   */
  public CompletableFuture<Boolean> probeClient() {
    return isAwaitingResponse()
        ? connection.getProbe().sendProbe(selectProbeMethod())
        : CompletableFuture.completedFuture(false);
  }

  /** Returns whether a further probe is safe for this client. A request has at most five. */
  public boolean canProbeClient() {
    return connection.getProbe().canSendProbe(selectProbeMethod());
  }

  /** Returns whether no probe is safe for this client, a browser that follows redirects. */
  public boolean needsRedirectForProof() {
    return selectProbeMethod() == ProbeMethod.NONE;
  }

  private ProbeMethod selectProbeMethod() {
    return connection.getProbe().selectMethod(request);
  }

  private boolean isAwaitingResponse() {
    return !responseStarted && isConnected();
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
