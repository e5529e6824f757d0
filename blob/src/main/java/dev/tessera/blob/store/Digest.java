package dev.tessera.blob.store;

/**
 * The XOR of the 128-bit hashes of a set of blob names. The hash function is part of the disk and
 * wire formats.
 */
public record Digest(long high, long low) {
  static final Digest EMPTY = new Digest(0, 0);

  private static final long HIGH_SEED = 0x243f6a8885a308d3L;
  private static final long LOW_SEED = 0x13198a2e03707344L;
  private static final long SLOT_INCREMENT = 0x9e3779b97f4a7c15L;

  /** Returns the digest of the blobs of {@code key} whose bits are set in {@code slots}. */
  static Digest ofSlots(BatchKey key, long slots) {
    long highBase = hashKey(key, HIGH_SEED);
    long lowBase = hashKey(key, LOW_SEED);
    long high = 0;
    long low = 0;
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      long increment = (Long.numberOfTrailingZeros(rest) + 1) * SLOT_INCREMENT;
      high ^= mixBits(highBase + increment);
      low ^= mixBits(lowBase + increment);
    }
    return new Digest(high, low);
  }

  /** Returns a hash of {@code key} that is independent of the digests of its slots. */
  static Digest ofKey(BatchKey key) {
    return new Digest(mixBits(hashKey(key, HIGH_SEED)), mixBits(hashKey(key, LOW_SEED)));
  }

  /** Returns the digest of the symmetric difference of the two sets. */
  Digest xor(Digest other) {
    return new Digest(high ^ other.high, low ^ other.low);
  }

  private static long hashKey(BatchKey key, long seed) {
    long prefix = (long) key.volumeId() << Integer.SIZE | Integer.toUnsignedLong(key.generation());
    return mixBits(mixBits(prefix ^ seed) ^ mixBits(key.batchId() - seed));
  }

  private static long mixBits(long value) {
    value = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    value = (value ^ value >>> 27) * 0x94d049bb133111ebL;
    return value ^ value >>> 31;
  }
}
