package dev.tessera.gateway.forward;

import java.util.function.IntPredicate;

/**
 * Bounds each owner's share of one sender's requests. The excess, such as the reads of a hot key,
 * goes to the next owners, as do the requests of an unavailable one.
 */
final class OwnerSelector {
  static final int NO_OWNER = -1;

  /** Relative to an equal share. */
  private static final double MAX_SHARE = 1.5;

  private static final int MAX_BURST_COUNT = 64;

  /** A leaky bucket for each owner, whose clock is {@link #requestCount}. */
  private double[] emptyAtCounts = new double[0];

  private long requestCount;

  /** Returns the first available owner from {@code firstIndex} that is below its share. */
  int selectOwner(int firstIndex, int ownerCount, IntPredicate isAvailable) {
    if (emptyAtCounts.length != ownerCount) {
      emptyAtCounts = new double[ownerCount];
    }
    requestCount++;
    double interval = ownerCount / MAX_SHARE;
    for (int offset = 0; offset < ownerCount; offset++) {
      int index = (firstIndex + offset) % ownerCount;
      if (emptyAtCounts[index] - requestCount <= MAX_BURST_COUNT * interval
          && isAvailable.test(index)) {
        emptyAtCounts[index] = Math.max(emptyAtCounts[index], (double) requestCount) + interval;
        return index;
      }
    }
    return NO_OWNER;
  }
}
