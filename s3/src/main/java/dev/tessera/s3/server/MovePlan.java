package dev.tessera.s3.server;

import java.util.random.RandomGenerator;

/**
 * Which connections change their event loop during one period of the {@link LoopBalancer}. Each
 * connection that finishes a request draws once, so a loop loses the planned share of its load
 * whatever its connections' rates are.
 */
final class MovePlan {
  /** A smaller excess over the mean utilization is noise, and not worth cold CPU caches. */
  private static final double MIN_EXCESS_UTILIZATION = 0.03;

  /** The weight of a receiving loop that has no deficit. */
  private static final double MIN_RECEIVER_WEIGHT = 1e-6;

  private final long period;
  private final double gain;

  /** The share of each active loop's load that is an excess. */
  private final double[] excessShares;

  /** For each active loop, the sum of its weight as a receiver and those of the loops before it. */
  private final double[] cumulativeWeights;

  /**
   * Empties the loops from {@code activeCount} on, and equalizes the others.
   *
   * @param connectionCounts how many connections of each loop caused its utilization
   * @param gain the share of a loop's excess that moves in one period
   */
  MovePlan(
      long period, double[] utilizations, long[] connectionCounts, int activeCount, double gain) {
    this.period = period;
    this.gain = gain;
    double total = 0;
    double lowest = Double.MAX_VALUE;
    for (int index = 0; index < utilizations.length; index++) {
      total += utilizations[index];
      lowest = index < activeCount ? Math.min(lowest, utilizations[index]) : lowest;
    }
    excessShares = new double[activeCount];
    cumulativeWeights = new double[activeCount];
    double weightSum = 0;
    for (int index = 0; index < activeCount; index++) {
      double utilization = utilizations[index];
      double excess = utilization - total / activeCount;
      // A connection that is heavier than the difference would only move back and forth.
      boolean isDivisible = utilization < (utilization - lowest) * (connectionCounts[index] - 0.5);
      if (excess >= MIN_EXCESS_UTILIZATION && isDivisible) {
        excessShares[index] = excess / utilization;
      }
      weightSum += Math.max(MIN_RECEIVER_WEIGHT, -excess);
      cumulativeWeights[index] = weightSum;
    }
  }

  long getPeriod() {
    return period;
  }

  /**
   * Returns the next loop of a connection that is on the loop {@code currentIndex}.
   *
   * @param previousPeriod when the connection last drew; a rare one makes up for missed draws
   */
  int selectLoop(int currentIndex, long previousPeriod, RandomGenerator random) {
    if (currentIndex < excessShares.length
        && random.nextDouble()
            >= excessShares[currentIndex] * Math.min(1, gain * (period - previousPeriod))) {
      return currentIndex;
    }
    double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = 0;
    while (cumulativeWeights[index] <= point) {
      index++;
    }
    return index;
  }
}
