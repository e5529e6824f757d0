package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobIndex.Commit;
import dev.tessera.blob.store.BlobIndex.NewRecord;
import dev.tessera.blob.store.IndexDatabase.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes to the index that are written together, with the counters that follow from them. */
final class IndexUpdate {
  static final byte[] EMPTY_VALUE = new byte[0];

  final Map<BatchKey, BatchRow> rows = new LinkedHashMap<>();
  final Map<Integer, SegmentState> segments = new HashMap<>();
  final Map<Integer, VolumeState> volumes = new HashMap<>();
  final List<Change> otherChanges = new ArrayList<>();

  /** For each volume, the lowest generation that a sweep must compare again. */
  final Map<Integer, Integer> unsweptGenerations = new HashMap<>();

  final DigestUpdate digests;

  private final BlobIndex index;

  IndexUpdate(BlobIndex index) {
    this.index = index;
    digests = index.getDigests().startUpdate();
  }

  /** Returns the row, which will be written with whatever changes are made to it. */
  BatchRow editRow(BatchKey key) {
    return rows.computeIfAbsent(key, index::readStoredRow);
  }

  SegmentState getSegment(int id) {
    return segments.computeIfAbsent(id, index::getSegment);
  }

  /**
   * Indexes {@code commits}. A record is garbage from the start if its blob has been deleted,
   * stored or moved in the meantime, except that a copy of a deleted blob awaits the end of its
   * lease.
   */
  void addCommits(List<Commit> commits) {
    List<NewRecord> records = new ArrayList<>();
    for (Commit commit : commits) {
      int id = commit.segmentId();
      segments.put(
          id,
          new SegmentState(
              id,
              commit.endOffset(),
              getSegment(id).liveBytes(),
              commit.sealed(),
              commit.footerLength(),
              commit.volumeId(),
              getSegment(id).needsVerification(),
              /* erasedLiveBytes= */ 0));
      records.addAll(commit.records());
    }
    // In key order, consecutive lookups and insertions share their paths through the database.
    records.sort(Comparator.comparing(record -> BatchKey.of(record.blob())));
    Map<Integer, Set<BatchKey>> keysBySegment = new HashMap<>();
    for (NewRecord record : records) {
      BatchKey key = BatchKey.of(record.blob());
      BatchRow row = editRow(key);
      int slot = record.blob().getSlot();
      BlobLocation current = row.getLocation(slot);
      boolean reclaimed = current == null && row.isDeleted(slot);
      if (Objects.equals(current, record.replaced()) && (!reclaimed || record.copied())) {
        if (reclaimed) {
          deferReclamation(key);
        }
        setLocation(key, row, slot, record.location());
        keysBySegment.computeIfAbsent(record.location().segmentId(), _ -> new HashSet<>()).add(key);
      }
    }
    keysBySegment.forEach((id, keys) ->
        otherChanges.add(
            new Change(
                IndexKeys.encodeSegmentContent(id, getSegment(id).length()),
                IndexKeys.encodeBatchList(keys))));
  }

  void deferReclamation(BatchKey key) {
    otherChanges.add(new Change(IndexKeys.encodeBatch(IndexKeys.DEFERRED, key), EMPTY_VALUE));
  }

  void setLocation(BatchKey key, BatchRow row, int slot, @Nullable BlobLocation location) {
    BlobLocation previous = row.getLocation(slot);
    if (previous != null) {
      adjustCounters(key, previous, -1);
    }
    if (location != null) {
      adjustCounters(key, location, 1);
      if (previous == null) {
        lowerSweptGeneration(key.volumeId(), key.generation());
      }
    }
    row.setLocation(slot, location);
    long otherSlots = ~(1L << slot);
    setCorruptSlots(key, row, row.getCorruptSlots() & otherSlots, row.getLostSlots() & otherSlots);
  }

  /** A blob that arrives late, or from a peer, may be an orphan of a generation that was swept. */
  void lowerSweptGeneration(int volumeId, int generation) {
    unsweptGenerations.merge(volumeId, generation, Math::min);
  }

  /** Replaces the bit masks of {@code row}; {@code lostSlots} is a subset of the other. */
  void setCorruptSlots(BatchKey key, BatchRow row, long corruptSlots, long lostSlots) {
    if (corruptSlots == row.getCorruptSlots() && lostSlots == row.getLostSlots()) {
      return;
    }
    if (corruptSlots == 0 || row.getCorruptSlots() == 0) {
      otherChanges.add(
          new Change(
              IndexKeys.encodeBatch(IndexKeys.CORRUPT, key),
              corruptSlots == 0 ? null : EMPTY_VALUE));
    }
    int corruptDelta = Long.bitCount(corruptSlots) - Long.bitCount(row.getCorruptSlots());
    int lostDelta = Long.bitCount(lostSlots) - Long.bitCount(row.getLostSlots());
    volumes.put(key.volumeId(), getVolume(key).addCounts(0, 0, corruptDelta, lostDelta));
    row.setCorruptSlots(corruptSlots, lostSlots);
  }

  private VolumeState getVolume(BatchKey key) {
    return volumes.computeIfAbsent(key.volumeId(), index::getVolume);
  }

  /** Removes the locations of the slots whose bits are set, which makes their records garbage. */
  void clearLocations(BatchKey key, BatchRow row, long slots) {
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      setLocation(key, row, Long.numberOfTrailingZeros(rest), null);
    }
  }

  private void adjustCounters(BatchKey key, BlobLocation location, int sign) {
    volumes.put(
        key.volumeId(), getVolume(key).addCounts((long) sign * location.length(), sign, 0, 0));
    if (location.segmentId() == BlobLocation.NO_SEGMENT) {
      return;
    }
    SegmentState segment = getSegment(location.segmentId());
    int liveBytes = segment.liveBytes() + sign * location.getRecordLength();
    segments.put(segment.id(), segment.withLiveBytes(liveBytes));
  }
}
