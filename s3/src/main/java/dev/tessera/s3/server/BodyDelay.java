package dev.tessera.s3.server;

/**
 * By how much a gateway may have delayed the last byte of a request, by not reading a body that a
 * socket's buffer may not hold (journal/write-order.md). Confined to the request's event loop.
 */
final class BodyDelay {
  /** Below the first receive window of a connection, which is 64 KiB on Linux. */
  private static final long MAX_BUFFERED_BODY_BYTES = 32 << 10;

  /** Shorter holds are ordinary flow control. Counting them would fail concurrent uploads. */
  private static final long MIN_HOLD_NANOS = 50_000_000;

  /** After waits of this sum, a proxy may still be sending the body of a client that has left. */
  private static final long MIN_LONG_DELAY_NANOS = 500_000_000;

  private long bodyBytes;
  private long heldNanos;
  private long stalledNanos;

  /** The stalls of the loop that cannot have delayed this request. */
  private long earlierStallNanos;

  /** When the first hold or stall began, or any earlier time while there is none. */
  private long firstWaitNanos;

  /** The part of {@link #heldNanos} in the {@link ArrivalQueue}, and its end. */
  private long queuedNanos;

  private long queueEndNanos;

  /** The request has waited undecoded for {@code nanos}. Call it first. */
  void recordQueueWait(long nanos, long nowNanos) {
    recordHold(nanos, nowNanos);
    queuedNanos = heldNanos;
    queueEndNanos = nowNanos;
  }

  /** The last byte had arrived by {@code arrivalNanos}, so the later queue wait delayed nothing. */
  void recordArrival(long arrivalNanos) {
    long excessNanos = Math.clamp(queueEndNanos - arrivalNanos, 0, queuedNanos);
    queuedNanos -= excessNanos;
    queueEndNanos -= excessNanos;
    heldNanos -= excessNanos;
  }

  /** The gateway has not read the socket for {@code nanos}, because the body was not consumed. */
  void recordHold(long nanos, long nowNanos) {
    recordWaits(heldNanos + (nanos >= MIN_HOLD_NANOS ? nanos : 0), stalledNanos, nowNanos);
  }

  void recordContent(int byteCount, LoopStalls stalls, long nowNanos) {
    long totalNanos = stalls.getTotalNanos(nowNanos);
    if (bodyBytes == 0) {
      earlierStallNanos = totalNanos - stalls.getRecentStallNanos(nowNanos);
    }
    recordWaits(heldNanos, totalNanos - earlierStallNanos, nowNanos);
    bodyBytes += byteCount;
  }

  /**
   * Returns the sum of the long holds and of the loop's stalls, for a body whose last byte was read
   * at {@code readNanos}. If that is long, the transfer after its start counts too, for up to as
   * long again: a proxy has then received the body much earlier than it could forward it.
   */
  long computeNanos(long readNanos) {
    long waitNanos = bodyBytes > MAX_BUFFERED_BODY_BYTES ? heldNanos + stalledNanos : 0;
    return waitNanos < MIN_LONG_DELAY_NANOS
        ? waitNanos
        : Math.clamp(readNanos - firstWaitNanos, waitNanos, 2 * waitNanos);
  }

  private void recordWaits(long newHeldNanos, long newStalledNanos, long nowNanos) {
    if (heldNanos + stalledNanos == 0) {
      firstWaitNanos = nowNanos - newHeldNanos - newStalledNanos;
    }
    heldNanos = newHeldNanos;
    stalledNanos = newStalledNanos;
  }
}
