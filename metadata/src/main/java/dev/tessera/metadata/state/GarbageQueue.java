package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * The bounds of the queue of blobs that have lost their last reference. A batch adds its blobs in
 * the same atomic write that drops the references.
 */
public record GarbageQueue(long startIndex, long endIndex) {
  public static final int MAX_PAGE_BLOB_COUNT = 50_000;
  private static final Codec<Row> CODEC = Codec.of(Row.class);

  /** Only a row that {@code hasBackReferences} is equal on all replicas, whatever their release. */
  record Row(long clockMillis, List<BlobRef> blobs, boolean hasBackReferences) {}

  /** The blobs of the rows from the head of the queue to before {@code endIndex}. */
  public record Page(long endIndex, List<BlobRef> blobs) {}

  public boolean isEmpty() {
    return startIndex == endIndex;
  }

  GarbageQueue appendRow(Row row, ValueBuffer buffer, WriteSet changes) {
    buffer
        .addValue(CODEC.encode(row))
        .saveTo(changes, RowKeys.getNumberedRow(RowKeys.GARBAGE, endIndex));
    return new GarbageQueue(startIndex, endIndex + 1);
  }

  /** Removes rows with their blobs' back references, and adds the missed deletions to backlogs. */
  GarbageQueue trimRows(
      GroupCommand.TrimGarbage trim, GroupState state, KeyValueView view, WriteSet changes) {
    List<BlobRef> blobs = new ArrayList<>();
    if (state.references() != null && startIndex < trim.endIndex()) {
      RowKeys.getNumberedRows(RowKeys.GARBAGE, startIndex, trim.endIndex())
          .forEachRow(
              view,
              (_, value) -> {
                Row row = CODEC.decode(value);
                blobs.addAll(row.hasBackReferences() ? row.blobs() : List.of());
              });
    }
    BackReferences.removeRows(blobs, changes);
    DeletionBacklog.addRows(trim, blobs, state.clockMillis(), changes);
    for (long removed = startIndex; removed < trim.endIndex(); removed++) {
      changes.delete(RowKeys.getNumberedRow(RowKeys.GARBAGE, removed));
    }
    return new GarbageQueue(Math.max(startIndex, trim.endIndex()), endIndex);
  }

  /** Returns the oldest blobs that were queued up to {@code maxClockMillis}. */
  public Page readPage(KeyValueView view, long maxClockMillis) {
    List<BlobRef> blobs = new ArrayList<>();
    long index = startIndex;
    try (KeyValueView.Cursor cursor =
        RowKeys.getNumberedRows(RowKeys.GARBAGE, startIndex, endIndex).openCursor(view)) {
      for (; cursor.isValid() && blobs.size() < MAX_PAGE_BLOB_COUNT; cursor.next(), index++) {
        Row row = CODEC.decode(cursor.getValue());
        if (row.clockMillis() > maxClockMillis) {
          break;
        }
        blobs.addAll(row.blobs());
      }
    }
    return new Page(index, blobs);
  }
}
