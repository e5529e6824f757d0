package dev.tessera.blob.repair;

import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.protocol.blob.BlobRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that this node stores although a peer has their tombstone. That tombstone may be from a
 * history that a metadata group has abandoned, so it deletes nothing by itself: a blob is deleted
 * only if a query that started after the tombstone was seen finds no reference to it. Thread-safe.
 */
public final class TombstoneConflicts {
  /** They use up to a tenth of the heap. An orphan sweep collects the blobs of further batches. */
  private static final long MAX_BATCH_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  /** The blobs of one query use up to about as much. */
  private static final long MAX_REMOVED_BLOB_COUNT = Runtime.getRuntime().maxMemory() / 2048;

  private final BlobIndex index;

  /** The disks of a node share both limits. */
  private final IntSupplier diskCount;

  /** In the order of insertion, so that an undecided batch goes to the end. */
  private final SequencedMap<BatchKey, Long> slotsByBatch = new LinkedHashMap<>();

  private volatile Set<BlobRef> referencedBlobs = Set.of();

  TombstoneConflicts(BlobIndex index, IntSupplier diskCount) {
    this.diskCount = diskCount;
    this.index = index;
  }

  /** Adds the blobs of {@code key} whose bits are set in {@code slots}. */
  void addSlots(BatchKey key, long slots) {
    synchronized (this) {
      if (slotsByBatch.size() < MAX_BATCH_COUNT / diskCount.getAsInt()
          || slotsByBatch.containsKey(key)) {
        slotsByBatch.merge(key, slots, (known, added) -> known | added);
        return;
      }
    }
    index.lowerSweptGeneration(key.volumeId(), key.generation());
  }

  public void addBlobs(Collection<BlobRef> blobs) {
    blobs.forEach(blob -> addSlots(BatchKey.of(blob), 1L << blob.getSlot()));
  }

  /** Removes the oldest conflicts, and returns those whose deletion has not arrived meanwhile. */
  public List<BlobRef> removeBlobs() {
    List<BlobRef> blobs = new ArrayList<>();
    while (blobs.size() < MAX_REMOVED_BLOB_COUNT / diskCount.getAsInt()) {
      Map.Entry<BatchKey, Long> entry = removeFirst();
      if (entry == null) {
        break;
      }
      index.readSummary(entry.getKey()).listLiveBlobs().stream()
          .filter(blob -> (entry.getValue() >>> blob.getSlot() & 1) != 0)
          .forEach(blobs::add);
    }
    return blobs;
  }

  public synchronized int countBatches() {
    return slotsByBatch.size();
  }

  private synchronized Map.@Nullable Entry<BatchKey, Long> removeFirst() {
    return slotsByBatch.pollFirstEntry();
  }

  /** Records to which blobs the last query found a reference. */
  public void setReferencedBlobs(Set<BlobRef> blobs) {
    referencedBlobs = blobs;
  }

  /** Returns whether the last query covered {@code blob} and found a reference to it. */
  boolean isReferenced(BlobRef blob) {
    return referencedBlobs.contains(blob);
  }
}
