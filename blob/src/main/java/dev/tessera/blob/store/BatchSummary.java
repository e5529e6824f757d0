package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica knows of a batch.
 *
 * @param deletedSlots one bit for each slot that has a tombstone
 * @param lengths for each slot up to the last stored one, the length of its live blob or 0
 */
public record BatchSummary(BatchKey key, long deletedSlots, int[] lengths) {
  /** Returns whether the slot has neither a blob nor a tombstone. */
  public boolean isAbsent(int slot) {
    return !isDeleted(slot) && (slot >= lengths.length || lengths[slot] == 0);
  }

  public boolean isDeleted(int slot) {
    return (deletedSlots >>> slot & 1) != 0;
  }

  /** Returns the blobs that are stored and not deleted. */
  public List<BlobRef> listLiveBlobs() {
    List<BlobRef> blobs = new ArrayList<>(lengths.length);
    for (int slot = 0; slot < lengths.length; slot++) {
      if (lengths[slot] > 0) {
        blobs.add(key.getBlob(slot, lengths[slot]));
      }
    }
    return blobs;
  }
}
