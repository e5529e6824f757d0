package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;

/**
 * Deletes row ranges for one log entry, in bounded memory. Many range tombstones slow every read of
 * the store, so rows are deleted one by one for as long as their keys fit the limit.
 */
public final class RowDeleter {
  private static final int MAX_KEY_BYTES = 4 << 20;

  private final KeyValueView view;
  private final WriteSet changes;
  private int keyBytes;

  public RowDeleter(KeyValueView view, WriteSet changes) {
    this.view = view;
    this.changes = changes;
  }

  public void deleteRows(RowKeys.RowRange range) {
    try (KeyValueView.Cursor cursor = range.openCursor(view)) {
      for (; cursor.isValid(); cursor.next()) {
        byte[] row = cursor.getKey();
        if (keyBytes >= MAX_KEY_BYTES) {
          changes.deleteRange(row, range.end());
          return;
        }
        keyBytes += row.length;
        changes.delete(row);
      }
    }
  }
}
