package dev.tessera.protocol;

/**
 * A version is an epoch and a batch sequence number, packed so that versions of one group compare
 * as numbers. Sequence number 0 is the epoch's {@code Open} record.
 */
public final class Versions {
  private static final int SEQUENCE_BITS = 36;
  private static final long MAX_SEQUENCE = (1L << SEQUENCE_BITS) - 1;

  private Versions() {}

  public static long getOpenVersion(int epoch) {
    return (long) epoch << SEQUENCE_BITS;
  }

  public static int getEpoch(long version) {
    return (int) (version >>> SEQUENCE_BITS);
  }

  public static boolean isLastOfEpoch(long version) {
    return (version & MAX_SEQUENCE) == MAX_SEQUENCE;
  }
}
