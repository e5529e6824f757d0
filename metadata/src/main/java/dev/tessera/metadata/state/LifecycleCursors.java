package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each bucket with lifecycle rules, how far this group has scanned it, so that a new leader
 * continues there. The rows stay in their group when a range moves.
 */
public final class LifecycleCursors {
  /**
   * The latest scan of a bucket.
   *
   * @param revision that of the settings which it uses
   * @param startMillis its start on the wall clock
   * @param position the key at which it continues, or null if it has ended
   */
  public record Cursor(long revision, long startMillis, @Nullable ObjectKey position) {}

  /** A bucket's new row, or null to remove it. */
  public record Change(long bucketId, @Nullable Cursor cursor) {}

  private static final Codec<Cursor> CODEC = Codec.of(Cursor.class);

  private LifecycleCursors() {}

  /** Returns the cursors by bucket ID. */
  public static Map<Long, Cursor> readCursors(KeyValueView view) {
    Map<Long, Cursor> cursorsById = new TreeMap<>();
    new RowKeys.RowRange(
            new byte[] {RowKeys.LIFECYCLE_CURSORS}, new byte[] {RowKeys.LIFECYCLE_CURSORS + 1})
        .forEachRow(
            view,
            (row, value) -> cursorsById.put(ByteBuffer.wrap(row).getLong(1), CODEC.decode(value)));
    return cursorsById;
  }

  /**
   * Removes the unfinished scans that started before {@code beforeMillis}, whose keys may be gone.
   */
  static void removeCursorsBefore(long beforeMillis, KeyValueView view, WriteSet changes) {
    readCursors(view)
        .forEach((bucketId, cursor) -> {
          if (cursor.position() != null && cursor.startMillis() < beforeMillis) {
            changes.delete(RowKeys.getNumberedRow(RowKeys.LIFECYCLE_CURSORS, bucketId));
          }
        });
  }

  static void saveRows(GroupCommand.SaveLifecycleCursors command, WriteSet changes) {
    for (Change change : command.changes()) {
      byte[] row = RowKeys.getNumberedRow(RowKeys.LIFECYCLE_CURSORS, change.bucketId());
      if (change.cursor() == null) {
        changes.delete(row);
      } else {
        changes.put(row, CODEC.encode(change.cursor()));
      }
    }
  }
}
