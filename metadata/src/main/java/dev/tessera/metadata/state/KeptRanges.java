package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import java.nio.ByteBuffer;

/**
 * For each bucket that an operator has split, the wall clock time until which this group merges
 * none of its ranges. The rows stay in their group when a range moves.
 */
public final class KeptRanges {
  private KeptRanges() {}

  /**
   * Returns whether {@code range} overlaps an open bucket whose time is after {@code nowMillis}.
   */
  public static boolean isKept(KeyValueView view, KeyRange range, long nowMillis) {
    try (KeyValueView.Cursor cursor =
        RowKeys.getBucketRows(RowKeys.KEPT_RANGES, range).openCursor(view)) {
      for (; cursor.isValid(); cursor.next()) {
        long bucketId = ByteBuffer.wrap(cursor.getKey()).getLong(1);
        if (ByteBuffer.wrap(cursor.getValue()).getLong() > nowMillis
            && range.overlaps(KeyRange.ofBucket(bucketId))
            && !BucketFence.readFrom(view, bucketId).closed()) {
          return true;
        }
      }
    }
    return false;
  }

  static void saveRow(GroupCommand.KeepRanges command, WriteSet changes) {
    changes.put(
        RowKeys.getNumberedRow(RowKeys.KEPT_RANGES, command.bucketId()),
        ByteBuffer.allocate(Long.BYTES).putLong(command.untilMillis()).array());
  }
}
