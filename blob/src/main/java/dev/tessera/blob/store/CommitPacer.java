package dev.tessera.blob.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the least time between the commits of a log, in proportion to its rate of deferrable
 * records. A commit costs far more CPU time than a small record. The total rate cannot tell many
 * clients from a few that each wait for their last write and would slow down, so a gateway marks
 * which records are deferrable. Without those, a commit starts as soon as the last has ended.
 */
public final class CommitPacer {
  static final long MAX_INTERVAL_NANOS = 4_000_000;

  /** The rate at which the interval reaches its maximum. */
  private static final double FULL_RECORDS_PER_SECOND = 2_000;

  private static final long RATE_WINDOW_NANOS = 100_000_000;

  private final AtomicLong deferrableCount = new AtomicLong();
  private long windowStartNanos;
  private long intervalNanos;

  CommitPacer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Callable from any thread. */
  public void addDeferrableRecords(int count) {
    deferrableCount.addAndGet(count);
  }

  /** Returns the time from a commit that starts at {@code nowNanos} to the next. */
  long computeIntervalNanos(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      double recordsPerSecond = deferrableCount.getAndSet(0) * 1e9 / elapsedNanos;
      intervalNanos =
          (long) (MAX_INTERVAL_NANOS * Math.min(1, recordsPerSecond / FULL_RECORDS_PER_SECOND));
      windowStartNanos = nowNanos;
    }
    return intervalNanos;
  }
}
