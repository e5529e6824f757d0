package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Bulk access to the stored settings of buckets, also of those that the group does not own. */
public final class SettingsRows {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  private SettingsRows() {}

  /** The settings of one bucket. */
  public record Entry(long bucketId, BucketSettings settings) {}

  /** The changed settings of the buckets from the start of a range to before {@code end}. */
  public record Page(List<Entry> entries, ObjectKey end) {}

  public static Page readPage(KeyValueView view, KeyRange range) {
    List<Entry> entries = new ArrayList<>();
    try (KeyValueView.Cursor cursor = RowKeys.getBucketFenceRows(range).openCursor(view)) {
      for (int byteCount = 0; cursor.isValid(); cursor.next()) {
        long bucketId = ByteBuffer.wrap(cursor.getKey()).getLong(1);
        if (byteCount >= MAX_PAGE_BYTES) {
          return new Page(entries, ObjectKey.of(bucketId, ""));
        }
        byte[] value = cursor.getValue();
        byteCount += Long.BYTES + value.length;
        BucketSettings settings = BucketFence.CODEC.decode(value).settings();
        if (settings != null) {
          entries.add(new Entry(bucketId, settings));
        }
      }
    }
    return new Page(entries, range.end());
  }

  public static void mergeEntries(List<Entry> entries, KeyValueView view, WriteSet changes) {
    for (Entry entry : entries) {
      byte[] row = BucketFence.getRow(entry.bucketId());
      BucketFence fence = BucketFence.readFrom(view, row);
      if (entry.settings().revision() > fence.getSettings().revision()) {
        changes.put(
            row,
            BucketFence.CODEC.encode(
                new BucketFence(fence.attempt(), fence.closed(), entry.settings())));
      }
    }
  }
}
