package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.RangeRows.Row;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import java.util.ArrayList;
import java.util.List;

/** Collects the rows of one page. The page is full with the row that reaches {@code maxBytes}. */
final class RowCollector {
  private final KeyValueView view;
  private final int maxBytes;
  private final List<Row> rows = new ArrayList<>();
  private int byteCount;

  RowCollector(KeyValueView view, int maxBytes) {
    this.view = view;
    this.maxBytes = maxBytes;
  }

  List<Row> getRows() {
    return rows;
  }

  boolean isFull() {
    return byteCount >= maxBytes;
  }

  /** Adds the rows of {@code range} until the page is full. */
  void addRows(RowRange range) {
    try (KeyValueView.Cursor cursor = range.openCursor(view)) {
      for (; !isFull() && cursor.isValid(); cursor.next()) {
        addRow(cursor.getKey(), cursor.getValue());
      }
    }
  }

  private void addRow(byte[] key, byte[] value) {
    rows.add(new Row(key, value));
    byteCount += key.length + value.length;
  }
}
