package dev.tessera.raft;

/**
 * Records in the high bits of a Raft term that an operator has accepted the disk of a voter. That
 * disk may be an old copy, whose later run has voted and acknowledged entries. The raised term
 * exceeds every term of that run, so a log with its entries wins no election against a later
 * commit. See journal/peer-returns-after-acceptance.md.
 */
public final class AcceptanceTerms {
  private static final int ELECTION_BITS = 30;
  private static final long MAX_EPOCH_SECONDS = 1L << 32;

  private AcceptanceTerms() {}

  /** Returns 0 before the group's first acceptance, and a higher number after each one. */
  public static long getAcceptanceNumber(long term) {
    return term >>> ELECTION_BITS;
  }

  /** Returns whether an acceptance lies between {@code earlierTerm} and {@code term}. */
  public static boolean followsAcceptance(long term, long earlierTerm) {
    return getAcceptanceNumber(term) > getAcceptanceNumber(earlierTerm);
  }

  /** {@code epochSeconds} orders this acceptance after one that only the lost run had seen. */
  public static long computeNextTerm(long term, long epochSeconds) {
    return Math.max(getAcceptanceNumber(term) + 1, Math.min(epochSeconds, MAX_EPOCH_SECONDS))
        << ELECTION_BITS;
  }
}
