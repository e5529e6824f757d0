package dev.tessera.gateway.admission;

/**
 * Decides, from one period to the next, whether heavy users delay one kind of requests of the
 * others. That covers every queue behind the gateway, such as those of the storage nodes and their
 * connections.
 *
 * <p>The baseline is the others' latency in the periods in which no user had much in progress. A
 * cluster that is slow for another reason brings the heavy users down to that level, which raises
 * the baseline, so they are never throttled for good.
 */
final class Congestion {
  /** The mean latency may exceed twice the baseline by this much, beside costly requests. */
  private static final long COSTLY_TOLERANCE_NANOS = 1_000_000;

  /** Beside many cheap requests, a gateway delays its calls even if nothing is saturated. */
  private static final long CHEAP_TOLERANCE_NANOS = 10_000_000;

  private static final int MIN_COSTLY_MEAN_COST = 4;

  /** One request that waits for a failover must not decide a period. */
  private static final long MAX_SAMPLE_NANOS = 100_000_000;

  /** The weight of a period in the baseline, as a divisor. */
  private static final int SMOOTHING_DIVISOR = 8;

  private long baselineNanos;

  // These describe the current period.
  private long latencySumNanos;
  private long requestCount;
  private long heavyCost;
  private long heavyCount;

  void recordLatency(long latencyNanos) {
    latencySumNanos += Math.min(latencyNanos, MAX_SAMPLE_NANOS);
    requestCount++;
  }

  void recordHeavyCall(int cost) {
    heavyCost += cost;
    heavyCount++;
  }

  /** Returns whether the heavy users' calls in this period were mostly listings or transfers. */
  boolean hasCostlyCalls() {
    return heavyCost >= MIN_COSTLY_MEAN_COST * heavyCount;
  }

  /**
   * Ends a period, and returns whether it was congested.
   *
   * @param wasUncontended whether no user had more than the smallest window in progress
   */
  boolean finishPeriod(boolean wasUncontended) {
    long meanNanos = requestCount == 0 ? 0 : latencySumNanos / requestCount;
    if (requestCount > 0 && wasUncontended) {
      baselineNanos += (meanNanos - baselineNanos) / SMOOTHING_DIVISOR;
    }
    long toleranceNanos = hasCostlyCalls() ? COSTLY_TOLERANCE_NANOS : CHEAP_TOLERANCE_NANOS;
    boolean isCongested = heavyCount > 0 && meanNanos > 2 * baselineNanos + toleranceNanos;
    latencySumNanos = 0;
    requestCount = 0;
    heavyCost = 0;
    heavyCount = 0;
    return isCongested;
  }
}
