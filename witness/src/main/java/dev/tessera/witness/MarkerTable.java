package dev.tessera.witness;

import dev.tessera.protocol.metadata.ChangeRecord;

/**
 * Upper bounds on the last write of each key, in fixed memory. A slot holds the highest version
 * that was hashed to it, and {@code floor} bounds the writes that the table has not seen.
 */
final class MarkerTable {
  /** Bucket states have slots of their own, which object writes never raise. */
  private static final int BUCKET_SLOT_COUNT = 1 << 14;

  private final long[] keySlots;
  private final long[] bucketSlots = new long[BUCKET_SLOT_COUNT];
  private long floor;

  /** Creates an empty table. {@code slotCount} is a power of two. */
  MarkerTable(int slotCount, long floor) {
    this.keySlots = new long[slotCount];
    this.floor = floor;
  }

  long getFloor() {
    return floor;
  }

  /** The caller guarantees that the table has every write after {@code version}, or gets it. */
  void setFloor(long version) {
    floor = version;
  }

  void raiseMarkers(int[] hashes, long version) {
    raiseMarkers(hashes, 0, hashes.length, version);
  }

  private void raiseMarkers(int[] hashes, int start, int end, long version) {
    for (int offset = start; offset < end; offset++) {
      int hash = hashes[offset];
      long[] slots = hash < 0 ? bucketSlots : keySlots;
      int index = hash & (slots.length - 1);
      slots[index] = Math.max(slots[index], version);
    }
  }

  /** Adds the change record at the floor, and lowers the floor to the record before it. */
  void lowerFloor(ChangeRecord record) {
    // A higher version than a batch's own would invalidate the entries that its writers cached.
    int[] batchEnds = record.batchEnds();
    int start = 0;
    for (int batch = 0; batch < batchEnds.length; batch++) {
      raiseMarkers(
          record.hashes(), start, batchEnds[batch], record.version() - batchEnds.length + batch);
      start = batchEnds[batch];
    }
    raiseMarkers(record.hashes(), start, record.hashes().length, record.version());
    floor = record.previousVersion();
  }

  long getMarker(int primaryHash, int secondaryHash, int bucketHash) {
    // Each of the two slots is an upper bound by itself, so the lower one is still safe.
    int mask = keySlots.length - 1;
    long keyMarker = Math.min(keySlots[primaryHash & mask], keySlots[secondaryHash & mask]);
    return Math.max(Math.max(floor, keyMarker), bucketSlots[bucketHash & (BUCKET_SLOT_COUNT - 1)]);
  }
}
