package dev.tessera.loadtest.driver;

import java.util.random.RandomGenerator;

/**
 * A Poisson process. Its backlog takes no memory: it is the distance from the next arrival to now.
 */
final class Arrivals {
  /** Stands for an arrival that never comes, and cannot overflow a time: 73 years. */
  private static final double MAX_GAP_NANOS = 0x1p61;

  private final double ratePerNano;
  private final RandomGenerator random;
  private long nextNanos;

  /** Creates a process with {@code rate} arrivals per second, which may be 0. */
  Arrivals(double rate, long startNanos, RandomGenerator random) {
    this.ratePerNano = rate / 1e9;
    this.random = random;
    this.nextNanos = startNanos + drawGapNanos();
  }

  long getNextNanos() {
    return nextNanos;
  }

  void skipToNextArrival() {
    nextNanos += drawGapNanos();
  }

  /** Returns the expected number of arrivals that are due. */
  long estimateBacklog(long nowNanos) {
    return (long) (Math.max(0, nowNanos - nextNanos) * ratePerNano);
  }

  private long drawGapNanos() {
    return Math.round(
        ratePerNano == 0
            ? MAX_GAP_NANOS
            : Math.min(MAX_GAP_NANOS, random.nextExponential() / ratePerNano));
  }
}
