package dev.tessera.protocol.blob;

import java.util.Comparator;

/**
 * An immutable, uniquely named run of object bytes.
 *
 * @param generation the upload generation, by which orphans are fenced before they are collected
 * @param id unique within the volume. The blobs of one write share all but the lowest {@link
 *     #SLOT_BITS} bits, so a storage node indexes them in one row.
 * @param length at most {@link #MAX_LENGTH}
 */
public record BlobRef(int volumeId, int generation, long id, int length) {
  /** The usual encoded size. */
  public static final int ENCODED_BYTES = 22;

  /** The size on the heap, as an element of a list. */
  public static final long HEAP_BYTES = 36;

  public static final int MAX_LENGTH = 4 << 20;

  /** Blobs up to this length are batched, cached and read whole. */
  public static final int MAX_SMALL_LENGTH = 256 << 10;

  public static final int SLOT_BITS = 6;
  public static final int SLOTS_PER_BATCH = 1 << SLOT_BITS;

  /** Orders blobs by their names, which do not include the length. */
  public static final Comparator<BlobRef> NAME_ORDER = BlobRef::compareNames;

  private static int compareNames(BlobRef first, BlobRef second) {
    int order = Integer.compare(first.volumeId, second.volumeId);
    order = order != 0 ? order : Integer.compare(first.generation, second.generation);
    return order != 0 ? order : Long.compareUnsigned(first.id, second.id);
  }

  public static BlobRef of(int volumeId, int generation, long batchId, int slot, int length) {
    return new BlobRef(volumeId, generation, batchId << SLOT_BITS | slot, length);
  }

  public long getBatchId() {
    return id >>> SLOT_BITS;
  }

  public int getSlot() {
    return (int) id & (SLOTS_PER_BATCH - 1);
  }

  public boolean isSmall() {
    return length <= MAX_SMALL_LENGTH;
  }

  /** Returns a well-mixed 64-bit hash of the name; different seeds give unrelated hashes. */
  public long computeHash(long seed) {
    return mixBits(mixBits(id + seed) ^ ((long) volumeId << Integer.SIZE | generation));
  }

  private static long mixBits(long value) {
    value = (value ^ value >>> 32) * 0x9e3779b97f4a7c15L;
    value = (value ^ value >>> 29) * 0x9e3779b97f4a7c15L;
    return value ^ value >>> 32;
  }
}
