package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.MeteredView;
import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The rows that reference blobs: objects, versions and parts. */
final class BlobRows {
  private BlobRows() {}

  /** Returns the blobs of a row of any table. */
  static List<BlobRef> decodeBlobs(byte[] row, byte[] value) {
    if (RowKeys.isPartRow(row)) {
      return RowCodecs.PART.decode(value).blobs();
    }
    return RowKeys.isObjectRow(row) || (RowKeys.isVersionRow(row) && !RowKeys.isNullVersionRow(row))
        ? ObjectRecord.CODEC.decode(value).content().blobs()
        : List.of();
  }

  /** Returns the key of a row that has blobs. */
  static ObjectKey decodeKey(byte[] row) {
    if (RowKeys.isObjectRow(row)) {
      return RowKeys.getObjectKey(row);
    }
    return RowKeys.isPartRow(row) ? RowKeys.getPartKey(row) : RowKeys.getVersionKey(row);
  }

  /**
   * Returns those of {@code blobs} that no row of {@code owner} contains. Returns none if {@code
   * view} has counted {@code maxByteCount} before the last row is read.
   */
  static List<BlobRef> findUnreferenced(
      ObjectKey owner, List<BlobRef> blobs, MeteredView view, long maxByteCount) {
    if (view.getByteCount() >= maxByteCount) {
      return List.of();
    }
    Set<BlobRef> remaining = new TreeSet<>(BlobRef.NAME_ORDER);
    remaining.addAll(blobs);
    byte[] objectRow = RowKeys.getObjectRow(owner);
    byte[] object = view.get(objectRow);
    if (object != null) {
      decodeBlobs(objectRow, object).forEach(remaining::remove);
    }
    KeyRange range = KeyRange.ofKey(owner);
    for (RowRange rows : List.of(RowKeys.getVersionRows(range), RowKeys.getPartRows(range))) {
      if (remaining.isEmpty()) {
        break;
      }
      try (KeyValueView.Cursor cursor = rows.openCursor(view)) {
        for (; cursor.isValid() && !remaining.isEmpty(); cursor.next()) {
          if (view.getByteCount() >= maxByteCount) {
            return List.of();
          }
          decodeBlobs(cursor.getKey(), cursor.getValue()).forEach(remaining::remove);
        }
      }
    }
    return List.copyOf(remaining);
  }
}
