package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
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

  record Row(long clockMillis, List<BlobRef> blobs) {}

  /** The blobs of the rows from the head of the queue to before {@code endIndex}. */
  public record Page(long endIndex, List<BlobRef> blobs) {}

  public boolean isEmpty() {
    return startIndex == endIndex;
  }

  GarbageQueue appendBlobs(List<BlobRef> blobs, long clockMillis, WriteSet changes) {
    if (blobs.isEmpty()) {
      return this;
    }
    changes.put(
        RowKeys.getNumberedRow(RowKeys.GARBAGE, endIndex),
        CODEC.encode(new Row(clockMillis, blobs)));
    return new GarbageQueue(startIndex, endIndex + 1);
  }

  GarbageQueue removeBefore(long index, WriteSet changes) {
    for (long removed = startIndex; removed < index; removed++) {
      changes.delete(RowKeys.getNumberedRow(RowKeys.GARBAGE, removed));
    }
    return new GarbageQueue(Math.max(startIndex, index), endIndex);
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
