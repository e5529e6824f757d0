package dev.tessera.s3.server;

/**
 * Decides when a client has stopped, from periodic checks of its socket's byte counts. Those show
 * progress that the connection cannot see: inside a large buffer, the kernel's queue or a TLS
 * record.
 */
final class ClientTimeout {
  static final int CHECKS_PER_TIMEOUT = 4;

  /**
   * A client that reads slowly from large buffers, its own or a proxy's, acknowledges bytes only in
   * bursts of up to megabytes. So a response may stall for this many timeouts.
   */
  static final int SENDING_TIMEOUT_FACTOR = 10;

  /** What a connection waits for. */
  enum Wait {
    /** The next step is the server's. */
    NONE,
    /** The rest of a head. Its bytes are no progress, but those of the last response are. */
    HEAD,
    BODY,
    SENDING
  }

  private long acknowledgedBytes;
  private long receivedBytes;
  private int stalledCheckCount;
  private int slowCheckCount;

  /** Restarts the timeout, because the connection has decoded or written a part of a message. */
  void recordProgress() {
    stalledCheckCount = 0;
    slowCheckCount = 0;
  }

  /** Takes the socket's total counts, and returns whether {@code wait} has timed out. */
  boolean checkExpiry(Wait wait, long totalAcknowledgedBytes, long totalReceivedBytes) {
    long progressBytes =
        wait == Wait.BODY
            ? totalReceivedBytes - receivedBytes
            : totalAcknowledgedBytes - acknowledgedBytes;
    acknowledgedBytes = totalAcknowledgedBytes;
    receivedBytes = totalReceivedBytes;
    stalledCheckCount = wait == Wait.NONE ? 0 : progressBytes > 0 ? 1 : stalledCheckCount + 1;
    slowCheckCount =
        wait == Wait.SENDING && progressBytes < ConnectionSlot.MIN_PROGRESS_BYTES
            ? slowCheckCount + 1
            : 0;
    return stalledCheckCount
        > CHECKS_PER_TIMEOUT * (wait == Wait.SENDING ? SENDING_TIMEOUT_FACTOR : 1);
  }

  /** Returns whether a response has made so little progress that it may lose its slot. */
  boolean isSendingSlowly() {
    return slowCheckCount > CHECKS_PER_TIMEOUT;
  }
}
