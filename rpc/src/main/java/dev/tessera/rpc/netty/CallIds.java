package dev.tessera.rpc.netty;

/**
 * A call ID is a sequence number, whose highest byte is the client's batch delay in units of 0.125
 * ms, or 0 if the response must not wait. A server of an earlier release ignores that byte.
 */
final class CallIds {
  private static final int DELAY_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long DELAY_UNIT_NANOS = 125_000;
  private static final long MAX_DELAY_UNITS = Byte.MAX_VALUE;

  /** With a shorter delay, responses are worth neither a timer nor the wait. */
  private static final long MIN_DELAY_NANOS = 2_000_000;

  private CallIds() {}

  static long createCallId(long sequence, long delayNanos) {
    return delayNanos < MIN_DELAY_NANOS
        ? sequence
        : Math.min(delayNanos / DELAY_UNIT_NANOS, MAX_DELAY_UNITS) << DELAY_SHIFT | sequence;
  }

  static long getDelayNanos(long callId) {
    return Math.max(0, callId >> DELAY_SHIFT) * DELAY_UNIT_NANOS;
  }
}
