package dev.tessera.witness;

import dev.tessera.protocol.metadata.ChangeRecord;

/**
 * Upper bounds on the last write of each key, in fixed memory. A slot holds the highest version
 * that was hashed to it, and {@code floor} bounds the writes that the table has not seen. A result
 * is usable only if {@link #isCorrupt} is false afterward.
 */
final class MarkerTable {
  /** Bucket states have slots of their own, which object writes never raise. */
  private static final int BUCKET_SLOT_COUNT = 1 << 14;

  private final ChecksummedVersions keySlots;
  private final ChecksummedVersions bucketSlots = new ChecksummedVersions(BUCKET_SLOT_COUNT);
  private final ChecksummedVersions floor = new ChecksummedVersions(1);

  /** Creates an empty table. {@code slotCount} is a power of two. */
  MarkerTable(int slotCount, long floor) {
    this.keySlots = new ChecksummedVersions(slotCount);
    setFloor(floor);
  }

  boolean isCorrupt() {
    return keySlots.isCorrupt() || bucketSlots.isCorrupt() || floor.isCorrupt();
  }

  long getFloor() {
    return floor.getVersion(0);
  }

  /** The caller guarantees that the table has every write after {@code version}, or gets it. */
  void setFloor(long version) {
    floor.setVersion(0, version);
  }

  void raiseMarkers(int[] hashes, long version) {
    raiseMarkers(hashes, 0, hashes.length, version);
  }

  private void raiseMarkers(int[] hashes, int start, int end, long version) {
    for (int offset = start; offset < end; offset++) {
      int hash = hashes[offset];
      ChecksummedVersions slots = hash < 0 ? bucketSlots : keySlots;
      slots.raiseVersion(hash & (slots.getLength() - 1), version);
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
    setFloor(record.previousVersion());
  }

  /** Returns an upper bound on the last write of a key, if that write is above the floor. */
  long getSlotMarker(int primaryHash, int secondaryHash, int bucketHash) {
    // Each of the two slots is an upper bound by itself, so the lower one is still safe.
    long keyMarker = Math.min(readSlot(keySlots, primaryHash), readSlot(keySlots, secondaryHash));
    return Math.max(keyMarker, readSlot(bucketSlots, bucketHash));
  }

  private static long readSlot(ChecksummedVersions slots, int hash) {
    return slots.getVersion(hash & (slots.getLength() - 1));
  }
}
