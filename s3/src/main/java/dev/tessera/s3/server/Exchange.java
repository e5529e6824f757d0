package dev.tessera.s3.server;

import dev.tessera.s3.RequestHead;
import dev.tessera.s3.S3Request;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** One request and its response, confined to the connection's event loop. */
public final class Exchange {
  /** See {@link #pollArrivalNanos}. */
  public static final long DISCONNECTED = Long.MIN_VALUE;

  /** Precedes any time. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE / 2;

  private static final long MAX_HELD_NANOS = 10_000_000_000L;

  /** Half of the heap for each connection. The rest is for the objects of a request of any size. */
  private static final int MAX_SUSPENDED_BYTES = 8 << 10;

  /** The heap of a parsed query parameter, apart from its text. */
  private static final int PARAMETER_BYTES = 128;

  private final Connection connection;
  private final RequestHead request;
  private final RequestBody body;
  private final String requestId;
  private final boolean reusesConnection;

  private long readNanos;

  /** Null until a body is read. */
  private @Nullable BodyDelay bodyDelay;

  boolean responseStarted;
  boolean responseWritten;
  boolean keepAlive;
  boolean isSuspended;

  /** Whether the request was rejected without an active permit, and its connection stays open. */
  boolean isShed;

  /** Whether the request fits the heap that the limit of idle connections leaves for each. */
  boolean isSmall;

  /** Whether the response has no {@code Content-Length}, and ends with the connection. */
  boolean closeDelimited;

  Exchange(Connection connection, RequestHead request, RequestBody body, String requestId) {
    this.connection = connection;
    this.request = request;
    this.body = body;
    this.requestId = requestId;
    this.reusesConnection = connection.hasFinishedExchange();
    if (request.mayWrite()) {
      readNanos = System.nanoTime();
    }
  }

  public RequestHead getRequest() {
    return request;
  }

  public RequestBody getBody() {
    return body;
  }

  /** Returns whether the connection to this gateway is encrypted. */
  public boolean usesTls() {
    return connection.usesTls();
  }

  public String getRequestId() {
    return requestId;
  }

  public @Nullable SocketAddress getRemoteAddress() {
    return connection.getRemoteAddress();
  }

  /** Notes the request's user, in whose turn the connection's next request waits at an overload. */
  public void recordUser(int userHash) {
    connection.recordUser(userHash);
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
   * Returns the {@link System#nanoTime} at which the last bytes so far were decoded. Only for a
   * request that may write.
   */
  public long getReadNanos() {
    return readNanos;
  }

  /**
   * Returns an upper bound on the time at which the request's last bytes reached this machine,
   * however long they then waited in the socket. Returns {@link #DISCONNECTED} after this request's
   * response or a disconnect, even one that the loop has not processed yet.
   */
  public long pollArrivalNanos() {
    long arrivalNanos =
        !responseStarted && isConnected()
            ? connection.getSocket().pollArrivalNanos()
            : DISCONNECTED;
    if (arrivalNanos != DISCONNECTED && bodyDelay != null && body.isReceived()) {
      bodyDelay.recordArrival(arrivalNanos);
    }
    return arrivalNanos;
  }

  /** Returns the {@link BodyDelay} of that arrival. Call it after a poll. */
  public long getHeldNanos() {
    return bodyDelay != null
        ? Math.min(
            bodyDelay.computeNanos(readNanos),
            Math.clamp(readNanos - getEarliestSendNanos(), 0, MAX_HELD_NANOS))
        : 0;
  }

  /** The gateway has not read the socket for {@code nanos}, because the body was not consumed. */
  void recordHold(long nanos) {
    getBodyDelay().recordHold(nanos, System.nanoTime());
  }

  /** The request has waited undecoded for {@code nanos}, until now. */
  void recordQueueWait(long nanos) {
    getBodyDelay().recordQueueWait(nanos, System.nanoTime());
  }

  void recordContent(int byteCount, LoopStalls stalls) {
    readNanos = System.nanoTime();
    getBodyDelay().recordContent(byteCount, stalls, readNanos);
  }

  private BodyDelay getBodyDelay() {
    if (bodyDelay == null) {
      bodyDelay = new BodyDelay();
    }
    return bodyDelay;
  }

  /**
   * Returns a time before which the client did not send the request, unless it pipelines: that of
   * the previous response or the handshake, or {@link #UNKNOWN_TIME}. Call it after a poll.
   */
  public long getEarliestSendNanos() {
    return connection.getSocket().getEarliestSendNanos();
  }

  /**
   * Acknowledges the request's segments now, and returns the nanoseconds after which a FIN behind
   * them should have arrived. After packet loss, a closed socket retransmits its request first, and
   * its FIN only after that acknowledgement. Call it after a poll.
   */
  public long solicitFin() {
    return connection.getSocket().solicitFin();
  }

  /** Returns false once the client has left, or the server waits for its requests to end. */
  public boolean maySuspend() {
    return isConnected() && !connection.isDraining();
  }

  /**
   * Starts a wait that the client has asked for. The connection can then be evicted like a stalled
   * one, and takes none of the active limit unless {@code parsed}, its request, is large.
   */
  public void suspend(S3Request parsed) {
    isSmall =
        body.getLength() == 0
            && request.headers().getBufferLength()
                    + 2 * request.uri().length()
                    + PARAMETER_BYTES * parsed.query().size()
                <= MAX_SUSPENDED_BYTES;
    isSuspended = true;
    connection.updateReading();
  }

  /** Ends that wait. Returns false if the active limit allows only a short response. */
  public boolean tryResume() {
    isSuspended = false;
    return connection.tryResume();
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
