package dev.tessera.loadtest.client;

/** Receives the progress of one {@link Call}, after the call itself has seen it. */
public interface CallListener {
  /**
   * Reports the end of an attempt.
   *
   * @param result the status and S3 error code, or the transport error
   */
  void onAttemptEnd(int endpointIndex, long startNanos, String result, boolean isSuccess);

  /** Reports the handshake of a connection that this call has opened. */
  default void onTlsHandshake(boolean isResumed) {}

  /** Reports bytes that a throttled call has sent or received. */
  default void onThrottledTransfer(int byteCount) {}

  /** Reports the end of a call through {@link CallSender#cancelThrottledCalls}. */
  default void onCancellation() {}

  /** Reports the end of the last attempt. */
  void onCallEnd(int endpointIndex, boolean isSuccess);
}
