package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iterates over all versions in a range, by key and then from the newest to the oldest. */
public final class VersionCursor implements AutoCloseable {
  /** The sequence limit that skips no version. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A stored version, and the size of its row. */
  public record Version(ObjectKey key, ObjectRecord object, int byteCount) {}

  private final KeyValueView.Cursor objects;
  private final KeyValueView.Cursor others;
  private final ObjectKey start;
  private final long sequenceLimit;

  /**
   * Skips the versions of the first position of {@code range} from {@code sequenceLimit} upward.
   */
  public VersionCursor(KeyValueView view, KeyRange range, long sequenceLimit) {
    this.objects = RowKeys.getObjectRows(range).openCursor(view);
    this.others = RowKeys.getVersionRows(range).openCursor(view);
    this.start = range.start();
    this.sequenceLimit = sequenceLimit;
  }

  /** Returns the next version, or null at the end of the range. */
  public @Nullable Version readNext() {
    while (objects.isValid() || others.isValid()) {
      if (others.isValid() && RowKeys.isNullVersionRow(others.getKey())) {
        others.next();
        continue;
      }
      ObjectKey objectKey =
          objects.isValid() ? RowKeys.getObjectKey(objects.getKey()) : ObjectKey.MAX;
      ObjectKey otherKey =
          others.isValid() ? RowKeys.getVersionKey(others.getKey()) : ObjectKey.MAX;
      boolean isObjectRow = !otherKey.isBefore(objectKey);
      KeyValueView.Cursor cursor = isObjectRow ? objects : others;
      ObjectKey key = isObjectRow ? objectKey : otherKey;
      byte[] value = cursor.getValue();
      ObjectRecord object = ObjectRecord.CODEC.decode(value);
      cursor.next();
      if (object.getVersion().id().sequence() < sequenceLimit || !key.equals(start)) {
        return new Version(key, object, key.bytes().length + value.length);
      } else if (!isObjectRow) {
        others.seek(RowKeys.getNoncurrentRow(start, sequenceLimit - 1));
      }
    }
    return null;
  }

  /** Continues at the first key from {@code position}, which follows the last version's key. */
  public void seekTo(ObjectKey position) {
    advanceCursor(objects, RowKeys.getObjectRow(position));
    advanceCursor(others, RowKeys.getMarkerRow(position));
  }

  /** A cursor that is already past {@code row} would skip the same deleted rows again. */
  private static void advanceCursor(KeyValueView.Cursor cursor, byte[] row) {
    if (cursor.isValid() && Arrays.compareUnsigned(cursor.getKey(), row) < 0) {
      cursor.seek(row);
    }
  }

  @Override
  public void close() {
    objects.close();
    others.close();
  }
}
