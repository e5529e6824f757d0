package dev.tessera.blob.store;

import dev.tessera.blob.store.IndexDatabase.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Changes to the index that are written together, with the counters that follow from them. */
final class IndexUpdate {
  static final byte[] EMPTY_VALUE = new byte[0];

  final Map<BatchKey, BatchRow> rows = new HashMap<>();
  final Map<Integer, SegmentState> segments = new HashMap<>();
  final Map<Integer, VolumeState> volumes = new HashMap<>();
  final List<Change> otherChanges = new ArrayList<>();
  private final BlobIndex index;

  IndexUpdate(BlobIndex index) {
    this.index = index;
  }

  /** Returns the row, which will be written with whatever changes are made to it. */
  BatchRow editRow(BatchKey key) {
    return rows.computeIfAbsent(key, index::readRow);
  }

  SegmentState getSegment(int id) {
    return segments.computeIfAbsent(id, index::getSegment);
  }

  void setLocation(BatchKey key, BatchRow row, int slot, @Nullable BlobLocation location) {
    BlobLocation previous = row.getLocation(slot);
    if (previous != null) {
      adjustCounters(key, previous, -1);
    }
    if (location != null) {
      adjustCounters(key, location, 1);
    }
    row.setLocation(slot, location);
  }

  /** Removes the locations of the slots whose bits are set, which makes their records garbage. */
  void clearLocations(BatchKey key, BatchRow row, long slots) {
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      setLocation(key, row, Long.numberOfTrailingZeros(rest), null);
    }
  }

  private void adjustCounters(BatchKey key, BlobLocation location, int sign) {
    SegmentState segment = getSegment(location.segmentId());
    int liveBytes = segment.liveBytes() + sign * location.getRecordLength();
    segments.put(
        segment.id(),
        new SegmentState(segment.id(), segment.length(), liveBytes, segment.sealed()));
    VolumeState volume = volumes.computeIfAbsent(key.volumeId(), index::getVolume);
    volumes.put(
        volume.id(),
        new VolumeState(
            volume.id(),
            volume.membershipVersion(),
            volume.removed(),
            volume.liveBytes() + (long) sign * location.length(),
            volume.blobCount() + sign));
  }
}
