package dev.tessera.loadtest.check;

/**
 * The packed state of one key. A key has at most one write in flight. Its versions rise with each
 * acknowledged write: odd versions are PUTs, even versions are DELETEs, and 0 is the initial
 * absence.
 */
public final class KeyState {
  private static final int VERSION_BITS = 29;
  private static final long VERSION_MASK = (1L << VERSION_BITS) - 1;

  static final long PUT_PENDING = 1L << 58;
  static final long DELETE_PENDING = 1L << 59;

  /** A completed read has returned something that replaced the acknowledged version. */
  static final long SUPERSEDED = 1L << 60;

  /** The table holds the ETag of the acknowledged version. */
  static final long ETAG_VALID = 1L << 61;

  private KeyState() {}

  public static int getAcknowledgedVersion(long state) {
    return (int) (state & VERSION_MASK);
  }

  public static boolean isPresent(long state) {
    return (state & 1) == 1;
  }

  public static boolean hasPendingWrite(long state) {
    return hasFlag(state, PUT_PENDING | DELETE_PENDING);
  }

  /** Returns the version that the next or the pending PUT writes. */
  public static int getNextPutVersion(long state) {
    return (getAcknowledgedVersion(state) + 1) | 1;
  }

  static int getLastDeleteVersion(long state) {
    return (int) (state >>> VERSION_BITS & VERSION_MASK);
  }

  /** Returns the version of the pending write, or the acknowledged version if none is pending. */
  static int getIssuedVersion(long state) {
    if (hasFlag(state, PUT_PENDING)) {
      return getNextPutVersion(state);
    }
    return getAcknowledgedVersion(state) + (hasFlag(state, DELETE_PENDING) ? 1 : 0);
  }

  static boolean hasFlag(long state, long flags) {
    return (state & flags) != 0;
  }

  /** Returns the state after the acknowledgement of the pending write. */
  static long acknowledgeWrite(long state) {
    long version = getIssuedVersion(state);
    return hasFlag(state, PUT_PENDING)
        ? version | (long) getLastDeleteVersion(state) << VERSION_BITS | ETAG_VALID
        : version | version << VERSION_BITS;
  }
}
