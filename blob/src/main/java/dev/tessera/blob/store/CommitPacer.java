package dev.tessera.blob.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses the pause between the commits of a log. A commit costs far more CPU than a small record,
 * so a busy log commits less often. The rate alone cannot tell many clients from a few that each
 * wait for their last write and would slow down, so a gateway marks which records are deferrable.
 */
public final class CommitPacer {
  static final long SHORT_INTERVAL_NANOS = 2_000_000;
  static final long LONG_INTERVAL_NANOS = 4_000_000;

  private static final int BUSY_COMMIT_RECORDS = 12;
  private static final int VERY_BUSY_COMMIT_RECORDS = 48;

  /** Above the rate of any one client. A long interval then collects six records. */
  private static final long MIN_DEFERRABLE_RECORDS_PER_SECOND = 1_500;

  private static final long RATE_WINDOW_NANOS = 100_000_000;

  private final AtomicLong deferrableCount = new AtomicLong();
  private long windowStartNanos;
  private boolean defersCommits;

  CommitPacer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Callable from any thread. */
  public void addDeferrableRecords(int count) {
    deferrableCount.addAndGet(count);
  }

  /** Returns the time from a commit of {@code recordCount} records to the next. */
  long computeIntervalNanos(int recordCount, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      defersCommits =
          deferrableCount.getAndSet(0) * 1e9 / elapsedNanos >= MIN_DEFERRABLE_RECORDS_PER_SECOND;
      windowStartNanos = nowNanos;
    }
    if (defersCommits || recordCount >= VERY_BUSY_COMMIT_RECORDS) {
      return LONG_INTERVAL_NANOS;
    }
    return recordCount >= BUSY_COMMIT_RECORDS ? SHORT_INTERVAL_NANOS : 0;
  }
}
