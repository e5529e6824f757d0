package dev.tessera.s3.server;

/**
 * Notices when an event loop has not run, as in a paused process. The kernel dates the bytes that a
 * socket buffers meanwhile, but a large body waits at its sender. Confined to that loop.
 */
final class LoopStalls {
  /** The loop calls {@link #recordTick} this often. */
  static final long TICK_MILLIS = 25;

  private static final long TICK_NANOS = TICK_MILLIS * 1_000_000;

  /** A loop reads its waiting sockets within a stall's own length after it, or at least this. */
  private static final long MIN_READ_DELAY_NANOS = 100_000_000;

  private long lastTickNanos;
  private long stallEndNanos;
  private long stallNanos;
  private long totalNanos;

  LoopStalls(long nowNanos) {
    lastTickNanos = nowNanos;
    stallEndNanos = nowNanos;
  }

  void recordTick(long nowNanos) {
    long delayNanos = nowNanos - lastTickNanos - TICK_NANOS;
    lastTickNanos = nowNanos;
    totalNanos += delayNanos > TICK_NANOS ? delayNanos : 0;
    if (delayNanos > TICK_NANOS && delayNanos > getLastStallNanos(nowNanos)) {
      stallNanos = delayNanos;
      stallEndNanos = nowNanos;
    }
  }

  /** Returns the length of a stall that may have delayed the bytes which the loop reads now. */
  long getRecentStallNanos(long nowNanos) {
    long delayNanos = nowNanos - lastTickNanos - TICK_NANOS;
    return Math.max(delayNanos > TICK_NANOS ? delayNanos : 0, getLastStallNanos(nowNanos));
  }

  /** Returns the sum of all stalls so far. */
  long getTotalNanos(long nowNanos) {
    long delayNanos = nowNanos - lastTickNanos - TICK_NANOS;
    return totalNanos + (delayNanos > TICK_NANOS ? delayNanos : 0);
  }

  private long getLastStallNanos(long nowNanos) {
    return nowNanos - stallEndNanos < Math.max(stallNanos, MIN_READ_DELAY_NANOS) ? stallNanos : 0;
  }
}
