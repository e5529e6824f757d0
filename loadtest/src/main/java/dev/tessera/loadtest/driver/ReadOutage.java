package dev.tessera.loadtest.driver;

/**
 * The slowest reads of one kind in a period.
 *
 * @param slowCount the reads that took over 100 ms
 */
public record ReadOutage(double longestMillis, long slowCount) {
  public static final ReadOutage NONE = new ReadOutage(0, 0);

  /** A faster read is not classified, which saves the generator's CPU time. */
  static final long MIN_NANOS = 10_000_000;

  private static final long SLOW_NANOS = 100_000_000;

  static ReadOutage of(long latencyNanos) {
    return new ReadOutage(latencyNanos / 1e6, latencyNanos > SLOW_NANOS ? 1 : 0);
  }

  ReadOutage mergeWith(ReadOutage other) {
    return new ReadOutage(
        Math.max(longestMillis, other.longestMillis), slowCount + other.slowCount);
  }
}
