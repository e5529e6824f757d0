package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The index row of a batch. A slot moves from absent to stored to deleted, and back only if a
 * metadata group has lost its deletion. A deleted slot keeps its location while a download retains
 * it.
 */
final class BatchRow {
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);
  private static final int FIELDS_PER_LOCATION = 4;

  /** The row on disk. Each location is a slot, a segment ID, an offset and a length. */
  record Stored(long deletedSlots, int[] locations, long corruptSlots, long lostSlots) {}

  private final @Nullable BlobLocation[] locations = new BlobLocation[BlobRef.SLOTS_PER_BATCH];
  private long storedSlots;
  private long deletedSlots;
  private long corruptSlots;
  private long lostSlots;
  private long originalLiveSlots;
  private boolean wasEmpty = true;

  static BatchRow decode(byte @Nullable [] bytes) {
    BatchRow row = new BatchRow();
    if (bytes != null) {
      Stored stored = CODEC.decode(bytes);
      row.deletedSlots = stored.deletedSlots();
      row.setCorruptSlots(stored.corruptSlots(), stored.lostSlots());
      int[] fields = stored.locations();
      for (int index = 0; index < fields.length; index += FIELDS_PER_LOCATION) {
        row.setLocation(
            fields[index],
            new BlobLocation(fields[index + 1], fields[index + 2], fields[index + 3]));
      }
      row.originalLiveSlots = row.getLiveSlots();
      row.wasEmpty = false;
    }
    return row;
  }

  /** Returns the encoding, or null for a row without content. */
  byte @Nullable [] encode() {
    if (isEmpty()) {
      return null;
    }
    int[] fields = new int[Long.bitCount(storedSlots) * FIELDS_PER_LOCATION];
    int index = 0;
    for (int slot = 0; index < fields.length; slot++) {
      BlobLocation location = locations[slot];
      if (location != null) {
        fields[index++] = slot;
        fields[index++] = location.segmentId();
        fields[index++] = location.offset();
        fields[index++] = location.length();
      }
    }
    return CODEC.encode(new Stored(deletedSlots, fields, corruptSlots, lostSlots));
  }

  @Nullable BlobLocation getLocation(int slot) {
    return locations[slot];
  }

  void setLocation(int slot, @Nullable BlobLocation location) {
    locations[slot] = location;
    storedSlots = location == null ? storedSlots & ~(1L << slot) : storedSlots | 1L << slot;
  }

  long getStoredSlots() {
    return storedSlots;
  }

  /** Returns the slots that are stored and not deleted. */
  long getLiveSlots() {
    return storedSlots & ~deletedSlots;
  }

  /** Returns {@link #getLiveSlots} as it was decoded. */
  long getOriginalLiveSlots() {
    return originalLiveSlots;
  }

  boolean isEmpty() {
    return storedSlots == 0 && deletedSlots == 0;
  }

  /** Returns whether the index had no such row when it was decoded. */
  boolean wasEmpty() {
    return wasEmpty;
  }

  long getDeletedSlots() {
    return deletedSlots;
  }

  void setDeletedSlots(long slots) {
    deletedSlots = slots;
  }

  long getCorruptSlots() {
    return corruptSlots;
  }

  long getLostSlots() {
    return lostSlots;
  }

  void setCorruptSlots(long corruptSlots, long lostSlots) {
    this.corruptSlots = corruptSlots;
    this.lostSlots = lostSlots;
  }

  boolean isDeleted(int slot) {
    return (deletedSlots >>> slot & 1) != 0;
  }

  BlobState getState(int slot) {
    BlobLocation location = locations[slot];
    if (isDeleted(slot)) {
      return BlobState.TOMBSTONE;
    } else if (location == null) {
      return BlobState.ABSENT;
    }
    return location.segmentId() == BlobLocation.NO_SEGMENT && (lostSlots >>> slot & 1) != 0
        ? BlobState.LOST_PLACEHOLDER
        : BlobState.STORED;
  }

  BatchSummary toSummary(BatchKey key) {
    int[] lengths = new int[Long.SIZE - Long.numberOfLeadingZeros(getLiveSlots())];
    for (int slot = 0; slot < lengths.length; slot++) {
      BlobLocation location = locations[slot];
      lengths[slot] = location == null || isDeleted(slot) ? 0 : location.length();
    }
    return new BatchSummary(key, deletedSlots, lengths);
  }
}
