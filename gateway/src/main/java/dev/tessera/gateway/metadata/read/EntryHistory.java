package dev.tessera.gateway.metadata.read;

/**
 * How the checks of one cache entry have ended, packed into a byte: whether it was ever stale, and
 * how often it has been current since. A check is a validation or a refill.
 */
final class EntryHistory {
  static final byte NEW = 0;
  static final byte STALE = (byte) 0x80;

  /** {@link #getClassIndex} is below this. */
  static final int CLASS_COUNT = 16;

  private static final int RUN_LENGTH_MASK = 0x7f;

  private EntryHistory() {}

  static byte addCurrentCheck(byte history) {
    return (history & RUN_LENGTH_MASK) == RUN_LENGTH_MASK ? history : (byte) (history + 1);
  }

  /** Histories share a class if their runs of current checks have the same binary logarithm. */
  static int getClassIndex(byte history) {
    int runLengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(history & RUN_LENGTH_MASK);
    return (history < 0 ? CLASS_COUNT / 2 : 0) + runLengthBits;
  }
}
