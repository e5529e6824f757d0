package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.ReferenceState.BuildPosition;
import dev.tessera.metadata.state.row.MeteredView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.OwnedRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The table from each blob's name to its length and to the key that references it.
 *
 * <p>It is a superset: an entry that stores a row with blobs also stores their back references,
 * which are removed only later, with the garbage queue's row or by {@link #pruneRows}. So neither a
 * handoff nor the order of a move's chunks can leave a referenced blob without one. {@link
 * ReferenceQueries} tells the stale rows apart. A blob belongs to one key for its whole life.
 */
public final class BackReferences {
  private static final int ROW_KEY_LENGTH = 1 + 2 * Integer.BYTES + Long.BYTES;

  /** Bounds the rows of owners that one entry reads. It is part of the log format. */
  private static final int MAX_PRUNE_READ_BYTES = 8 << 20;

  /** The largest object has 262,144 blobs or more, and the row of each can have a key of 1 KiB. */
  private static final long MAX_BUFFERED_VALUE_BYTES = 16 << 20;

  private BackReferences() {}

  static byte[] encodeRowKey(BlobRef blob) {
    return ByteBuffer.allocate(ROW_KEY_LENGTH)
        .put(RowKeys.BACK_REFERENCES)
        .putInt(blob.volumeId())
        .putInt(blob.generation())
        .putLong(blob.id())
        .array();
  }

  static BlobRef decodeBlob(byte[] rowKey, byte[] value) {
    ByteBuffer name = ByteBuffer.wrap(rowKey).position(1);
    return new BlobRef(
        name.getInt(), name.getInt(), name.getLong(), ByteBuffer.wrap(value).getInt());
  }

  static ObjectKey decodeOwner(byte[] value) {
    return new ObjectKey(Arrays.copyOfRange(value, Integer.BYTES, value.length));
  }

  /** Adds the rows of {@code blobs}, which {@code owner} references. It reads nothing. */
  static void addRows(ObjectKey owner, List<BlobRef> blobs, WriteSet changes) {
    if ((long) blobs.size() * owner.bytes().length > MAX_BUFFERED_VALUE_BYTES) {
      // The store then writes a table file, with one value in memory at a time.
      blobs.forEach(blob -> changes.putSpilled(encodeRowKey(blob), () -> encodeValue(owner, blob)));
      return;
    }
    byte[] value = null;
    int length = 0;
    for (BlobRef blob : blobs) {
      // Most blobs of a large object have one length, and so share one array.
      if (value == null || blob.length() != length) {
        length = blob.length();
        value = encodeValue(owner, blob);
      }
      changes.put(encodeRowKey(blob), value);
    }
  }

  private static byte[] encodeValue(ObjectKey owner, BlobRef blob) {
    return ByteBuffer.allocate(Integer.BYTES + owner.bytes().length)
        .putInt(blob.length())
        .put(owner.bytes())
        .array();
  }

  static void removeRows(List<BlobRef> blobs, WriteSet changes) {
    blobs.forEach(blob -> changes.delete(encodeRowKey(blob)));
  }

  /** Adds the rows for the objects, versions and parts that {@code changes} stores. */
  static void addImportedRows(WriteSet changes) {
    for (WriteSet.Change change : List.copyOf(changes.getChanges())) {
      switch (change) {
        case WriteSet.Put put -> addImportedRow(put.key(), put.value(), changes);
        case WriteSet.SpilledPut put -> addImportedRow(put.key(), put.value().get(), changes);
        case WriteSet.Delete _, WriteSet.DeleteRange _ -> {}
      }
    }
  }

  private static void addImportedRow(byte[] row, byte[] value, WriteSet changes) {
    List<BlobRef> blobs = BlobRows.decodeBlobs(row, value);
    if (!blobs.isEmpty()) {
      addRows(BlobRows.decodeKey(row), blobs, changes);
    }
  }

  /**
   * Starts the table if necessary, and adds the rows for one page of the owned ranges. A range that
   * arrives meanwhile gets its rows from {@link #addImportedRows}, so the table cannot start during
   * an import.
   */
  static @Nullable ReferenceState buildPage(GroupState state, KeyValueView view, WriteSet changes) {
    ReferenceState references = state.references();
    if (references == null && state.moves().incoming() != null) {
      return null;
    }
    ReferenceState started = references == null ? ReferenceState.INITIAL : references;
    BuildPosition position = started.buildPosition();
    return position == null
        ? started
        : started.withBuildPosition(addPageRows(position, state.record(), view, changes));
  }

  /** Returns the next position, or null at the end. */
  private static @Nullable BuildPosition addPageRows(
      BuildPosition position, EpochRecord record, KeyValueView view, WriteSet changes) {
    for (OwnedRange owned : record.ranges()) {
      KeyRange range = owned.range().intersect(new KeyRange(position.key(), ObjectKey.MAX));
      if (range.isEmpty()) {
        continue;
      }
      ScanRequest request =
          range.start().equals(position.key())
              ? new ScanRequest(0, range, true, position.sequenceLimit(), position.lastPartRow())
              : new ScanRequest(0, range, true, 0);
      ScanPage page = RangeRows.scanPage(view, request, 0);
      int start = 0;
      for (BlobOwner owner : page.owners()) {
        addRows(owner.key(), page.blobs().subList(start, start + owner.blobCount()), changes);
        start += owner.blobCount();
      }
      if (start != page.blobs().size()) {
        throw new IllegalStateException(
            "A page has blobCount=%d, but its owners have %d"
                .formatted(page.blobs().size(), start));
      }
      if (page.end().isBefore(range.end()) || !page.blobs().isEmpty() || page.objectCount() > 0) {
        return new BuildPosition(page.end(), page.sequenceLimit(), page.lastPartRow());
      }
    }
    return null;
  }

  /**
   * Removes the rows of the command's blobs that are stale in this replica's own rows. The leader
   * has only proposed them, and their range may have returned since.
   */
  static @Nullable ReferenceState pruneRows(
      GroupCommand.PruneReferences prune, GroupState state, KeyValueView view, WriteSet changes) {
    Map<ObjectKey, List<BlobRef>> blobsByOwner = groupByOwner(prune.blobs(), view);
    MeteredView meteredView = new MeteredView(view);
    List<KeyRange> storedRanges = state.listStoredRanges();
    blobsByOwner.forEach((owner, ownerBlobs) -> {
      if (state.record().ownsRange(KeyRange.ofKey(owner))) {
        removeRows(
            BlobRows.findUnreferenced(owner, ownerBlobs, meteredView, MAX_PRUNE_READ_BYTES),
            changes);
      } else if (storedRanges.stream().noneMatch(range -> range.contains(owner))) {
        removeRows(ownerBlobs, changes);
      }
    });
    ReferenceState references = state.references();
    return references == null ? null : references.raisePrunedReleaseCount(prune.releaseCount());
  }

  /** Returns those of {@code blobs} that have a row, in the order of each owner's first blob. */
  static Map<ObjectKey, List<BlobRef>> groupByOwner(List<BlobRef> blobs, KeyValueView view) {
    Map<ObjectKey, List<BlobRef>> blobsByOwner = new LinkedHashMap<>();
    for (BlobRef blob : blobs) {
      byte[] value = view.get(encodeRowKey(blob));
      if (value != null) {
        blobsByOwner.computeIfAbsent(decodeOwner(value), _ -> new ArrayList<>()).add(blob);
      }
    }
    return blobsByOwner;
  }
}
