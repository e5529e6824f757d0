package dev.tessera.gateway.admission;

/**
 * Counts the requests of one scope that wait for the cluster, and limits that count by their
 * latency. The limit falls while three quarters of them are slow for several windows, which means a
 * standing queue and not a burst or a pause.
 */
final class QueueLimit {
  /** Above the concurrency of one ordinary client. */
  static final int MIN_LIMIT = 16;

  /** A request with this priority would pass a queue of twice the limit. */
  static final int PRIORITY_COUNT = 32;

  /** First attempts that arrive this many times as fast as requests finish are a flood. */
  private static final int FLOOD_RATIO = 2;

  /** No queue is long enough for a flood, so a longer one would only delay the other scopes. */
  private static final long FLOOD_TARGET_MILLIS = 50;

  /** Fewer requests in flight make smaller batches, which lowers the capacity itself. */
  private static final int MIN_FLOOD_LIMIT = 256;

  private static final int MIN_SLOW_WINDOW_COUNT = 3;

  /** A backlog that would be gone after this many windows is left alone. */
  private static final int DRAIN_WINDOW_COUNT = 50;

  private final long targetMillis;
  private final int maxLimit;
  private int limit;
  private int waitingCount;
  private int slowWindowCount;
  private int initialBacklogCount;

  // These describe the current window.
  private int peakWaitingCount;
  private int firstAttemptCount;
  private int finishedCount;
  private int withinTargetCount;
  private int withinFloodTargetCount;

  QueueLimit(long targetMillis, int maxLimit) {
    this.targetMillis = targetMillis;
    this.maxLimit = maxLimit;
    this.limit = maxLimit;
  }

  /** Returns whether {@code count} requests fill {@code limit} for one with {@code priority}. */
  static boolean isReached(long count, int limit, int priority) {
    return count >= limit + (long) limit * priority / PRIORITY_COUNT;
  }

  /** Returns whether the queue is full for a request with {@code priority}. */
  boolean isFull(int priority) {
    peakWaitingCount = Math.max(peakWaitingCount, waitingCount);
    return isReached(waitingCount, limit, priority);
  }

  int getWaitingCount() {
    return waitingCount;
  }

  void addWaitingRequests(int count) {
    waitingCount += count;
    if (waitingCount < 0) {
      throw new IllegalStateException("waitingCount=" + waitingCount + " is negative");
    }
  }

  void recordFirstAttempt() {
    firstAttemptCount++;
  }

  void recordLatency(long latencyMillis) {
    finishedCount++;
    withinTargetCount += latencyMillis <= targetMillis ? 1 : 0;
    withinFloodTargetCount += latencyMillis <= FLOOD_TARGET_MILLIS ? 1 : 0;
  }

  /** Returns whether a new instance would behave the same. */
  boolean isIdle() {
    return waitingCount == 0 && limit == maxLimit;
  }

  /**
   * Adjusts the limit to the latencies recorded since the last call. Without any, it stays:
   * requests finish in batches, and a failover should delay them, not shed them.
   */
  void startWindow() {
    if (finishedCount == 0 && peakWaitingCount == 0) {
      // The load has ended.
      slowWindowCount = 0;
      limit = maxLimit;
    } else if (isSlow(withinTargetCount)) {
      lowerLimit(MIN_LIMIT);
    } else if (isSlow(withinFloodTargetCount)
        && firstAttemptCount >= FLOOD_RATIO * finishedCount
        && limit >= MIN_FLOOD_LIMIT) {
      lowerLimit(MIN_FLOOD_LIMIT);
    } else if (finishedCount > 0) {
      slowWindowCount = 0;
      limit = Math.min(maxLimit, limit + limit / 8);
    }
    peakWaitingCount = 0;
    firstAttemptCount = 0;
    finishedCount = 0;
    withinTargetCount = 0;
    withinFloodTargetCount = 0;
  }

  /** The quickest request alone would not do: a DELETE passes a queue of blob writes. */
  private boolean isSlow(int quickCount) {
    return 4 * quickCount < finishedCount;
  }

  private void lowerLimit(int minLimit) {
    if (++slowWindowCount == 1) {
      initialBacklogCount = peakWaitingCount;
    }
    if (slowWindowCount >= MIN_SLOW_WINDOW_COUNT && !isBacklogDraining()) {
      limit = Math.max(minLimit, Math.min(limit, peakWaitingCount) * 3 / 4);
    }
  }

  /** Returns whether the queue shrinks without shedding, as it does after a failover. */
  private boolean isBacklogDraining() {
    return limit == maxLimit
        && peakWaitingCount * DRAIN_WINDOW_COUNT
            < initialBacklogCount
                * (DRAIN_WINDOW_COUNT - (slowWindowCount - MIN_SLOW_WINDOW_COUNT));
  }
}
