package dev.tessera.blob.repair;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.protocol.blob.BlobRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The blobs that this node stores although a peer has their tombstone. That tombstone may be from a
 * history that a metadata group has abandoned, so it deletes nothing by itself: a blob is deleted
 * only if a scan that started after the tombstone was seen finds no reference to it. Thread-safe.
 */
public final class DisputedBlobs {
  /**
   * Each of the maps uses up to a tenth of the heap. Orphan rounds collect the blobs of further
   * batches.
   */
  private static final long MAX_BATCH_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  private final BlobIndex index;
  private final Leases leases;
  private final Map<BatchKey, Long> pendingSlotsByBatch = new HashMap<>();
  private final Map<BatchKey, Long> keptSlotsByBatch = new HashMap<>();
  private Map<BatchKey, Long> referencedSlotsByBatch = Map.of();

  DisputedBlobs(BlobIndex index, Leases leases) {
    this.index = index;
    this.leases = leases;
  }

  /** Requests a scan for the blobs of {@code key} whose bits are set in {@code slots}. */
  synchronized void addSlots(BatchKey key, long slots) {
    mergeSlots(pendingSlotsByBatch, key, slots);
  }

  private static void mergeSlots(Map<BatchKey, Long> slotsByBatch, BatchKey key, long slots) {
    if (slots != 0 && (slotsByBatch.size() < MAX_BATCH_COUNT || slotsByBatch.containsKey(key))) {
      slotsByBatch.merge(key, slots, (known, added) -> known | added);
    }
  }

  /** Requests another scan for the disputed blobs to which earlier scans found a reference. */
  public synchronized void requeueKeptSlots() {
    keptSlotsByBatch.forEach(this::addSlots);
    keptSlotsByBatch.clear();
  }

  void addBlobs(Collection<BlobRef> blobs) {
    blobs.forEach(blob -> addSlots(BatchKey.of(blob), 1L << blob.getSlot()));
  }

  /** Returns whether the last scan covered {@code blob} and found a reference to it. */
  synchronized boolean isReferenced(BlobRef blob) {
    return (referencedSlotsByBatch.getOrDefault(BatchKey.of(blob), 0L) >>> blob.getSlot() & 1) != 0;
  }

  /**
   * Returns the slots that need a scan, without those whose deletion has arrived meanwhile. Call it
   * and {@link #finishScan} from one thread.
   */
  public Map<BatchKey, Long> prepareScan() {
    Map<BatchKey, Long> slotsByBatch;
    synchronized (this) {
      slotsByBatch = new HashMap<>(pendingSlotsByBatch);
    }
    slotsByBatch.replaceAll((key, slots) -> {
      long deletedSlots = index.readSummary(key).deletedSlots();
      removePendingSlots(key, deletedSlots);
      return slots & ~deletedSlots;
    });
    slotsByBatch.values().removeIf(slots -> slots == 0);
    return slotsByBatch;
  }

  /**
   * Records a complete scan, and deletes the blobs to which it found no reference.
   *
   * @param scannedSlots the result of the {@link #prepareScan} that preceded the scan
   * @param referencedSlots the slots of those batches to which it found a reference
   */
  public void finishScan(Map<BatchKey, Long> scannedSlots, Map<BatchKey, Long> referencedSlots) {
    Map<BatchKey, Long> garbageSlots = new HashMap<>(scannedSlots);
    garbageSlots.replaceAll((key, slots) -> slots & ~referencedSlots.getOrDefault(key, 0L));
    garbageSlots.values().removeIf(slots -> slots == 0);
    index.deleteSlots(garbageSlots, leases::isRetained);
    synchronized (this) {
      scannedSlots.forEach(this::removePendingSlots);
      referencedSlots.forEach((key, slots) ->
          mergeSlots(keptSlotsByBatch, key, slots & scannedSlots.getOrDefault(key, 0L)));
      referencedSlotsByBatch = referencedSlots;
    }
  }

  private synchronized void removePendingSlots(BatchKey key, long slots) {
    pendingSlotsByBatch.computeIfPresent(
        key, (_, pending) -> (pending & ~slots) == 0 ? null : pending & ~slots);
  }
}
