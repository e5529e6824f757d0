package dev.tessera.raft.identity;

import org.jspecify.annotations.Nullable;

/**
 * Records in a node's generation that an operator has accepted its disk, so that each node which
 * stores that generation knows it. The low 32 bits keep counting. The high bits hold the first
 * count that the accepted disk had not reached; a run that reached it before belongs to a history
 * that the operator has abandoned. See journal/peer-returns-after-acceptance.md.
 */
final class AcceptedGenerations {
  private static final int COUNT_BITS = 32;

  /** The generations of 97 days. A peer that has seen an even later one gives up its ID. */
  private static final long SKIPPED_COUNT = 1 << 23;

  private AcceptedGenerations() {}

  /**
   * Returns the generation that follows the acceptance of a disk at {@code current}. Unless {@code
   * retiresPeers}, it skips the counts that peers can have seen, so that they keep their IDs.
   */
  static Position computeNextGeneration(Position current, boolean retiresPeers) {
    long nextCount = getCount(current) + (retiresPeers ? 1 : SKIPPED_COUNT);
    return new Position((nextCount << COUNT_BITS) | nextCount, 0);
  }

  /** Returns the high bits of {@code generation}, which are 0 before the first acceptance. */
  static long getAcceptedSequence(Position generation) {
    return getFirstAbandonedCount(generation) << COUNT_BITS;
  }

  static boolean followsAcceptance(Position generation) {
    return getFirstAbandonedCount(generation) > 0;
  }

  /**
   * Returns whether a node that is now at {@code generation} has abandoned the {@code seen} run.
   */
  static boolean isAbandoned(@Nullable Observation seen, Position generation) {
    long firstCount = getFirstAbandonedCount(generation);
    return seen != null
        && getFirstAbandonedCount(seen.position()) < firstCount
        && getCount(seen.position()) >= firstCount;
  }

  private static long getCount(Position generation) {
    return Integer.toUnsignedLong((int) generation.sequence());
  }

  static long getFirstAbandonedCount(Position generation) {
    return generation.sequence() >>> COUNT_BITS;
  }
}
