package dev.tessera.raft.identity;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Records in a node's generation that an operator has accepted its disk, so that each node which
 * stores that generation knows it. The low 32 bits of the generation and of the minor generation
 * keep counting.
 *
 * <p>The high bits of the generation hold the acceptance number, which orders all acceptances. The
 * high bits of the minor generation hold the first count that the accepted disk had not reached, or
 * 0; a run that reached it before belongs to a history that the operator has abandoned. See
 * journal/peer-returns-after-acceptance.md.
 */
final class AcceptedGenerations {
  private static final int COUNT_BITS = 32;
  private static final Instant CLOCK_ORIGIN = Instant.parse("2025-01-01T00:00:00Z");

  /** About 66 years. It leaves numbers for the acceptances after one with a wrong clock. */
  private static final long MAX_CLOCK_SECONDS = Integer.MAX_VALUE - (1L << 26);

  private AcceptedGenerations() {}

  /**
   * Returns the generation that follows the acceptance of a disk at {@code current}. Unless {@code
   * retiresPeers}, it abandons no count, so that the peers keep their IDs.
   *
   * @param knownNumber the highest acceptance number that this node knows of other disks
   * @param now orders this acceptance after one that no running node knows
   */
  static Position computeNextGeneration(
      Position current, boolean retiresPeers, long knownNumber, Instant now) {
    long clockSeconds = now.getEpochSecond() - CLOCK_ORIGIN.getEpochSecond();
    long number =
        Math.max(
            Math.max(getAcceptanceNumber(current), knownNumber) + 1,
            Math.min(clockSeconds, MAX_CLOCK_SECONDS));
    long nextCount = getCount(current) + 1;
    return new Position(
        (number << COUNT_BITS) | nextCount, retiresPeers ? nextCount << COUNT_BITS : 0);
  }

  /** Returns the generation after {@code current}, with the same acceptance and no minor count. */
  static Position incrementGeneration(Position current) {
    return new Position(current.sequence() + 1, getFirstAbandonedCount(current) << COUNT_BITS);
  }

  static boolean hasMinorCount(Position generation) {
    return (int) generation.logIndex() != 0;
  }

  /** Returns the high bits of {@code generation}, which are 0 before the first acceptance. */
  static long getAcceptedSequence(Position generation) {
    return getAcceptanceNumber(generation) << COUNT_BITS;
  }

  static boolean followsAcceptance(Position generation) {
    return getAcceptanceNumber(generation) > 0;
  }

  /**
   * Returns whether a node that is now at {@code generation} has abandoned the {@code seen} run.
   */
  static boolean isAbandoned(@Nullable Observation seen, Position generation) {
    long firstCount = getFirstAbandonedCount(generation);
    return seen != null
        && firstCount > 0
        && getAcceptanceNumber(seen.position()) < getAcceptanceNumber(generation)
        && getCount(seen.position()) >= firstCount;
  }

  /** {@code position} is a generation, or the position of a replica on the same disk. */
  static long getAcceptanceNumber(Position position) {
    return position.sequence() >>> COUNT_BITS;
  }

  private static long getCount(Position generation) {
    return Integer.toUnsignedLong((int) generation.sequence());
  }

  private static long getFirstAbandonedCount(Position generation) {
    return generation.logIndex() >>> COUNT_BITS;
  }
}
