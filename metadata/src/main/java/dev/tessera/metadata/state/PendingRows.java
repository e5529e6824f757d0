package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of some tables, as the earlier mutations of the current batch have left them. */
final class PendingRows {
  private final KeyValueView view;

  /** Unsaved rows. An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<byte[]>> changedRows =
      new TreeMap<>(Arrays::compareUnsigned);

  PendingRows(KeyValueView view) {
    this.view = view;
  }

  byte @Nullable [] readRow(byte[] row) {
    Optional<byte[]> changed = changedRows.get(row);
    return changed != null ? changed.orElse(null) : view.get(row);
  }

  void putRow(byte[] row, byte[] value) {
    changedRows.put(row, Optional.of(value));
  }

  void deleteRow(byte[] row) {
    changedRows.put(row, Optional.empty());
  }

  /** Returns the values of the first {@code maxCount} rows of {@code range}, in row order. */
  List<byte[]> readRows(RowKeys.RowRange range, int maxCount) {
    NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (KeyValueView.Cursor cursor = range.openCursor(view)) {
      for (; cursor.isValid(); cursor.next()) {
        if (!changedRows.containsKey(cursor.getKey())) {
          rows.put(cursor.getKey(), cursor.getValue());
          if (rows.size() == maxCount) {
            break;
          }
        }
      }
    }
    changedRows
        .subMap(range.start(), range.end())
        .forEach((row, value) -> value.ifPresent(bytes -> rows.put(row, bytes)));
    return rows.values().stream().limit(maxCount).toList();
  }

  List<byte[]> listChangedRows() {
    return List.copyOf(changedRows.keySet());
  }

  void saveTo(WriteSet changes) {
    changedRows.forEach((row, value) ->
        value.ifPresentOrElse(bytes -> changes.put(row, bytes), () -> changes.delete(row)));
  }
}
