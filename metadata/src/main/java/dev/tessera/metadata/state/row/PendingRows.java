package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.ValueBuffer.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of some tables, as the earlier mutations of the current batch have left them. */
public final class PendingRows {
  private final KeyValueView view;
  private final ValueBuffer buffer;

  /** Unsaved rows. An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<Value>> changedRows =
      new TreeMap<>(Arrays::compareUnsigned);

  /** The end of each deleted range, by its start. {@link #changedRows} take precedence. */
  private final NavigableMap<byte[], byte[]> deletedRanges = new TreeMap<>(Arrays::compareUnsigned);

  public PendingRows(KeyValueView view, ValueBuffer buffer) {
    this.buffer = buffer;
    this.view = view;
  }

  public byte @Nullable [] readRow(byte[] row) {
    Optional<Value> changed = changedRows.get(row);
    if (changed != null) {
      return changed.map(Value::readBytes).orElse(null);
    }
    return isInDeletedRange(row) ? null : view.get(row);
  }

  public void putRow(byte[] row, byte[] value) {
    deleteRow(row);
    changedRows.put(row, Optional.of(buffer.addValue(value)));
  }

  public void deleteRow(byte[] row) {
    Optional<Value> replaced = changedRows.put(row, Optional.empty());
    if (replaced != null) {
      replaced.ifPresent(buffer::releaseValue);
    }
  }

  /** Deletes the rows of {@code range}, which equals each earlier range or is disjoint from it. */
  public void deleteRows(RowKeys.RowRange range) {
    changedRows.subMap(range.start(), range.end()).clear();
    deletedRanges.put(range.start(), range.end());
  }

  /** Returns the values of the first {@code maxCount} rows of {@code range}, in row order. */
  List<byte[]> readRows(RowKeys.RowRange range, int maxCount) {
    List<byte[]> values = new ArrayList<>();
    visitValues(range, value -> values.add(value) && values.size() < maxCount);
    return values;
  }

  /** Passes the values of {@code range} to {@code visitor} in row order, until it returns false. */
  public void visitValues(RowKeys.RowRange range, Predicate<byte[]> visitor) {
    NavigableMap<byte[], Optional<Value>> changed =
        changedRows.subMap(range.start(), true, range.end(), false);
    Map.Entry<byte[], Optional<Value>> change = changed.firstEntry();
    try (KeyValueView.Cursor cursor = range.openCursor(view)) {
      while (change != null || cursor.isValid()) {
        byte[] storedRow = cursor.isValid() ? cursor.getKey() : range.end();
        if (change != null && Arrays.compareUnsigned(change.getKey(), storedRow) <= 0) {
          if (change.getValue().isPresent() && !visitor.test(change.getValue().get().readBytes())) {
            return;
          }
          change = changed.higherEntry(change.getKey());
        } else if (changed.containsKey(storedRow)
            || isInDeletedRange(storedRow)
            || visitor.test(cursor.getValue())) {
          cursor.next();
        } else {
          return;
        }
      }
    }
  }

  private boolean isInDeletedRange(byte[] row) {
    Map.Entry<byte[], byte[]> range = deletedRanges.floorEntry(row);
    return range != null && Arrays.compareUnsigned(row, range.getValue()) < 0;
  }

  public void saveTo(WriteSet changes) {
    RowDeleter deleter = new RowDeleter(view, changes);
    deletedRanges.forEach((start, end) -> deleter.deleteRows(new RowKeys.RowRange(start, end)));
    changedRows.forEach((row, value) ->
        value.ifPresentOrElse(stored -> stored.saveTo(changes, row), () -> changes.delete(row)));
  }
}
