package dev.tessera.gateway.admission;

/**
 * A limit on operations in flight that follows their latency. It falls while three quarters of them
 * are slow for several windows, which means a standing queue and not a burst or a pause.
 */
final class InFlightLimit {
  private static final int MIN_SLOW_WINDOW_COUNT = 3;

  /** A backlog that would be gone after this many windows is left alone. */
  private static final int DRAIN_WINDOW_COUNT = 50;

  private final long targetLatencyMillis;
  private final int minLimit;
  private final int maxLimit;
  private int limit;
  private int peakInFlightCount;
  private int slowWindowCount;
  private int initialBacklogCount;
  private int finishedCount;
  private int quickCount;

  InFlightLimit(long targetLatencyMillis, int minLimit, int maxLimit) {
    this.targetLatencyMillis = targetLatencyMillis;
    this.minLimit = minLimit;
    this.maxLimit = maxLimit;
    this.limit = maxLimit;
  }

  /**
   * Returns whether {@code inFlightCount} has reached the limit, and records it for this window.
   */
  boolean isReachedBy(int inFlightCount) {
    peakInFlightCount = Math.max(peakInFlightCount, inFlightCount);
    return inFlightCount >= limit;
  }

  void recordLatency(long latencyMillis) {
    finishedCount++;
    quickCount += latencyMillis <= targetLatencyMillis ? 1 : 0;
  }

  /**
   * Adjusts the limit to the latencies recorded since the last call. Without any, it stays:
   * operations finish in batches, and a failover should delay them, not shed them.
   */
  void startWindow() {
    if (finishedCount == 0 && peakInFlightCount == 0) {
      // The load has ended.
      slowWindowCount = 0;
      limit = maxLimit;
    } else if (4 * quickCount < finishedCount) {
      // The quickest operation alone would not do: a DELETE passes a queue of blob writes.
      if (++slowWindowCount == 1) {
        initialBacklogCount = peakInFlightCount;
      }
      if (slowWindowCount >= MIN_SLOW_WINDOW_COUNT && !isBacklogDraining()) {
        limit = Math.max(minLimit, Math.min(limit, peakInFlightCount) * 3 / 4);
      }
    } else if (finishedCount > 0) {
      slowWindowCount = 0;
      limit = Math.min(maxLimit, limit + limit / 8);
    }
    peakInFlightCount = 0;
    finishedCount = 0;
    quickCount = 0;
  }

  /** Returns whether the queue shrinks without shedding, as it does after a failover. */
  private boolean isBacklogDraining() {
    return limit == maxLimit
        && peakInFlightCount * DRAIN_WINDOW_COUNT
            < initialBacklogCount
                * (DRAIN_WINDOW_COUNT - (slowWindowCount - MIN_SLOW_WINDOW_COUNT));
  }
}
