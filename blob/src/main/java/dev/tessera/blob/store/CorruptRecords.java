package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that await repair. They are bits in the index, so they survive a restart, and any
 * update that replaces or removes a record clears its bits. A corrupt record stays indexed, because
 * its other blocks may be the last copy. Thread-safe.
 */
public final class CorruptRecords {
  /** A corrupt record, and whether no live replica had an intact copy at the last attempt. */
  public record Entry(BlobRef blob, BlobLocation location, boolean lost) {
    public boolean isLostPlaceholder() {
      return lost && location.segmentId() == BlobLocation.NO_SEGMENT;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(CorruptRecords.class);

  private final BlobIndex index;
  private final Counter corruptionCounter;
  private final AtomicLong lossCount = new AtomicLong();

  CorruptRecords(BlobIndex index, MeterRegistry metrics) {
    this.index = index;
    corruptionCounter = metrics.counter("tessera.blob.corruptions");
  }

  public long countCorrupt() {
    return streamHostedVolumes().mapToLong(VolumeState::corruptCount).sum();
  }

  public long countLost() {
    return streamHostedVolumes().mapToLong(VolumeState::lostCount).sum();
  }

  /** Returns how many records this process has marked as lost. It never decreases. */
  public long getLossCount() {
    return lossCount.get();
  }

  /** The records of a removed volume await their discarding, and no repair. */
  private Stream<VolumeState> streamHostedVolumes() {
    return index.listVolumes().stream().filter(volume -> !volume.removed());
  }

  /**
   * Returns those of {@code blobs} that have neither a tombstone nor a record that counts as
   * intact, in their order, each with the location of its corrupt record or null.
   */
  public Map<BlobRef, @Nullable BlobLocation> findMissing(List<BlobRef> blobs) {
    return findMissing(blobs, /* includesDeleted= */ false);
  }

  /** With {@code includesDeleted}, a blob that has a tombstone counts as missing too. */
  public Map<BlobRef, @Nullable BlobLocation> findMissing(
      List<BlobRef> blobs, boolean includesDeleted) {
    index.indexQueuedCommits();
    Map<BatchKey, BatchRow> rows = new HashMap<>();
    Map<BlobRef, @Nullable BlobLocation> missing = new LinkedHashMap<>();
    for (BlobRef blob : blobs) {
      BatchRow row = rows.computeIfAbsent(BatchKey.of(blob), index::readStoredRow);
      int slot = blob.getSlot();
      if (row.isDeleted(slot)
          ? includesDeleted
          : isAbsent(row, blob) || (row.getCorruptSlots() >>> slot & 1) != 0) {
        missing.put(blob, row.getLocation(slot));
      }
    }
    return missing;
  }

  /** Returns those of {@code blobs} that have a tombstone, except in removed volumes. */
  public List<BlobRef> findDeleted(List<BlobRef> blobs) {
    Set<Integer> volumeIds = streamHostedVolumes().map(VolumeState::id).collect(Collectors.toSet());
    return blobs.stream()
        .filter(blob -> volumeIds.contains(blob.volumeId()))
        .filter(blob -> index.readStoredRow(BatchKey.of(blob)).isDeleted(blob.getSlot()))
        .toList();
  }

  /** Returns the corrupt records of up to {@code batchCount} batches, from {@code start} on. */
  public List<Entry> listRecords(BatchKey start, int batchCount) {
    index.indexQueuedCommits();
    List<Entry> entries = new ArrayList<>();
    for (BatchKey key : index.listKeys(IndexKeys.CORRUPT, start, batchCount)) {
      BatchRow row = index.readStoredRow(key);
      for (long rest = row.getCorruptSlots(); rest != 0; rest &= rest - 1) {
        int slot = Long.numberOfTrailingZeros(rest);
        BlobLocation location = row.getLocation(slot);
        if (location != null) {
          boolean lost = (row.getLostSlots() >>> slot & 1) != 0;
          entries.add(new Entry(key.getBlob(slot, location.length()), location, lost));
        }
      }
    }
    return entries;
  }

  /** Marks those of {@code records} as corrupt to which the index still points. */
  void markCorrupt(List<LocatedBlob> records) {
    countCorruptions(markRecords(records, false));
  }

  /** Marks those of {@code records} as lost to which the index still points. */
  public void markLost(List<LocatedBlob> records) {
    List<LocatedBlob> marked = markRecords(records, true);
    lossCount.addAndGet(marked.size());
    if (!marked.isEmpty()) {
      LOG.error(
          "No live replica has an intact copy of blobCount={} blobs, the first being {}. 'tessera bucket lost-objects' lists their objects",
          marked.size(),
          marked.getFirst().blob());
    }
  }

  /** Marks the referenced {@code blobs} that have neither a record nor a tombstone as corrupt. */
  public void markAbsent(List<BlobRef> blobs) {
    List<LocatedBlob> marked = new ArrayList<>();
    for (BlobRef blob : blobs) {
      if (!isAbsent(index.readStoredRow(BatchKey.of(blob)), blob)) {
        continue;
      }
      index.updateRows(
          List.of(BatchKey.of(blob)),
          (update, key) -> {
            BatchRow row = update.editRow(key);
            if (isAbsent(row, blob)) {
              marked.add(addMissingRecord(update, row, blob));
            }
          });
    }
    countCorruptions(marked);
  }

  /**
   * Removes the tombstones of the referenced {@code blobs}, and marks those as corrupt whose
   * records have been reclaimed.
   */
  public void restoreDeleted(List<BlobRef> blobs) {
    Map<BatchKey, List<BlobRef>> blobsByBatch =
        blobs.stream().collect(Collectors.groupingBy(BatchKey::of));
    List<LocatedBlob> marked = new ArrayList<>();
    index.updateRows(
        blobsByBatch.keySet(),
        (update, key) -> {
          BatchRow row = update.editRow(key);
          for (BlobRef blob : blobsByBatch.getOrDefault(key, List.of())) {
            if (row.isDeleted(blob.getSlot())) {
              row.setDeletedSlots(row.getDeletedSlots() & ~(1L << blob.getSlot()));
              update.lowerSweptGeneration(key.volumeId(), key.generation());
              if (isAbsent(row, blob)) {
                marked.add(addMissingRecord(update, row, blob));
              }
            }
          }
        });
    countCorruptions(marked);
  }

  private static LocatedBlob addMissingRecord(IndexUpdate update, BatchRow row, BlobRef blob) {
    BatchKey key = BatchKey.of(blob);
    BlobLocation location = new BlobLocation(BlobLocation.NO_SEGMENT, 0, blob.length());
    update.setLocation(key, row, blob.getSlot(), location);
    update.setCorruptSlots(
        key, row, row.getCorruptSlots() | 1L << blob.getSlot(), row.getLostSlots());
    return new LocatedBlob(blob, location);
  }

  /**
   * Removes those of {@code records} to which the index still points, without a tombstone, unless
   * their volume's membership has changed from {@code membershipVersion}.
   */
  public void discardRecords(List<LocatedBlob> records, int membershipVersion) {
    for (LocatedBlob record : records) {
      index.updateRows(
          List.of(BatchKey.of(record.blob())),
          (update, key) -> {
            BatchRow row = update.editRow(key);
            int slot = record.blob().getSlot();
            if (index.getVolume(key.volumeId()).membershipVersion() == membershipVersion
                && record.location().equals(row.getLocation(slot))) {
              update.setLocation(key, row, slot, null);
            }
          });
    }
  }

  /**
   * Removes the index entries of those of {@code blobs} that are lost and have no record in any
   * segment. It writes no tombstone, so a later {@link #markAbsent} reports them again.
   */
  public void discardLostPlaceholders(List<BlobRef> blobs) {
    for (BlobRef blob : blobs) {
      if (!isLostPlaceholder(index.readStoredRow(BatchKey.of(blob)), blob)) {
        continue;
      }
      index.updateRows(
          List.of(BatchKey.of(blob)),
          (update, key) -> {
            BatchRow row = update.editRow(key);
            if (isLostPlaceholder(row, blob)) {
              update.setLocation(key, row, blob.getSlot(), null);
            }
          });
    }
  }

  private static boolean isLostPlaceholder(BatchRow row, BlobRef blob) {
    return row.getState(blob.getSlot()) == BlobState.LOST_PLACEHOLDER;
  }

  private static boolean isAbsent(BatchRow row, BlobRef blob) {
    return row.getLocation(blob.getSlot()) == null && !row.isDeleted(blob.getSlot());
  }

  /** Returns the records whose bits have changed. */
  private List<LocatedBlob> markRecords(List<LocatedBlob> records, boolean lost) {
    Map<BatchKey, List<LocatedBlob>> recordsByBatch =
        records.stream().collect(Collectors.groupingBy(record -> BatchKey.of(record.blob())));
    List<LocatedBlob> marked = new ArrayList<>();
    index.updateRows(
        recordsByBatch.keySet(),
        (update, key) -> {
          BatchRow row = update.editRow(key);
          for (LocatedBlob record : recordsByBatch.getOrDefault(key, List.of())) {
            int slot = record.blob().getSlot();
            long bit = 1L << slot;
            if (record.location().equals(row.getLocation(slot))
                && ((lost ? row.getLostSlots() : row.getCorruptSlots()) & bit) == 0) {
              update.setCorruptSlots(
                  key, row, row.getCorruptSlots() | bit, row.getLostSlots() | (lost ? bit : 0));
              marked.add(record);
            }
          }
        });
    return marked;
  }

  private void countCorruptions(List<LocatedBlob> records) {
    if (!records.isEmpty()) {
      corruptionCounter.increment(records.size());
      LOG.warn(
          "recordCount={} blob records are corrupt or missing, the first being {}",
          records.size(),
          records.getFirst());
    }
  }
}
