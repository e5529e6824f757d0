package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.RangeRows.Row;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import dev.tessera.protocol.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Adds the row {@code rowKey}, and returns whether it exists. */
  boolean addRow(byte[] rowKey) {
    byte[] value = view.get(rowKey);
    if (value != null) {
      addRow(rowKey, value);
    }
    return value != null;
  }

  /** Adds the rows of {@code range} until the page is full. */
  void addRows(RowRange range) {
    try (KeyValueView.Cursor cursor = range.openCursor(view)) {
      for (; !isFull() && cursor.isValid(); cursor.next()) {
        addRow(cursor.getKey(), cursor.getValue());
      }
    }
  }

  /**
   * Adds each upload of {@code range}, followed by its parts, so that no part precedes its upload.
   *
   * @param afterRow the last row of the previous page, or null
   * @return the position from which the next page continues, or null if no row remains
   */
  RangeRows.@Nullable UploadPosition addUploads(KeyRange range, byte @Nullable [] afterRow) {
    byte[] afterUpload = afterRow == null ? null : RowKeys.getUploadRow(afterRow);
    int firstIndex = rows.size();
    if (afterUpload != null) {
      RowRange parts = RowKeys.getPartRows(afterUpload);
      addRows(afterRow != null && parts.contains(afterRow) ? parts.startAfter(afterRow) : parts);
    }
    try (KeyValueView.Cursor cursor =
        RowKeys.getUploadRows(range).startAfter(afterUpload).openCursor(view)) {
      for (; cursor.isValid() && (!isFull() || rows.size() == firstIndex); cursor.next()) {
        addRow(cursor.getKey(), cursor.getValue());
        addRows(RowKeys.getPartRows(cursor.getKey()));
      }
    }
    return isFull() && rows.size() > firstIndex
        ? new RangeRows.UploadPosition(range, rows.getLast().key())
        : null;
  }

  private void addRow(byte[] key, byte[] value) {
    rows.add(new Row(key, value));
    byteCount += key.length + value.length;
  }
}
