package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.metadata.Query;

/**
 * Measures how often the cache entries with a given {@link EntryHistory} are stale at their next
 * read, separately for point reads and pages (journal/one-round-trip.md). Confined to one event
 * loop. A wrong prediction costs time and never correctness.
 */
final class StalenessPredictor {
  private static final int MAX_SAMPLE_COUNT = 64;

  private final double[] staleShares = new double[2 * EntryHistory.CLASS_COUNT];
  private final int[] sampleCounts = new int[staleShares.length];

  double getStaleShare(Query query, byte history) {
    return staleShares[getIndex(query, history)];
  }

  /** A class starts with one sample of a current entry. */
  void recordCheck(Query query, byte history, boolean wasStale) {
    int index = getIndex(query, history);
    sampleCounts[index] = Math.min(MAX_SAMPLE_COUNT, sampleCounts[index] + 1);
    staleShares[index] += ((wasStale ? 1 : 0) - staleShares[index]) / (sampleCounts[index] + 1);
  }

  private static int getIndex(Query query, byte history) {
    return (query instanceof Query.Scan ? EntryHistory.CLASS_COUNT : 0)
        + EntryHistory.getClassIndex(history);
  }
}
