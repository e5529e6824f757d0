package dev.tessera.disk;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A store for tests and the simulation. A snapshot costs nothing until the next write; that write
 * copies the map only if the snapshot is still open.
 */
public final class InMemoryKeyValueStore implements KeyValueStore {
  private Rows current = new Rows(new TreeMap<>(Arrays::compareUnsigned));
  private long appliedIndex;
  private WriteSet lastChanges = new WriteSet();

  /** Returns the {@code logIndex} of the last write, or 0. */
  public synchronized long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns a hash of the changes of the last write. */
  public synchronized int hashLastChanges() {
    return Arrays.deepHashCode(
        lastChanges.getChanges().stream()
            .map(change ->
                switch (change) {
                  case WriteSet.Put put -> new Object[] {put.key(), put.value()};
                  case WriteSet.SpilledPut put -> new Object[] {put.key(), put.value().get()};
                  case WriteSet.Delete delete -> new Object[] {delete.key()};
                  case WriteSet.DeleteRange range -> new Object[] {range.start(), range.end(), 0};
                })
            .toArray());
  }

  /** Returns an independent store with the same rows and applied index. */
  public synchronized InMemoryKeyValueStore copy() {
    InMemoryKeyValueStore copy = new InMemoryKeyValueStore();
    copy.current.map.putAll(current.map);
    copy.appliedIndex = appliedIndex;
    return copy;
  }

  @Override
  public synchronized Snapshot openSnapshot() {
    return new MapSnapshot(current);
  }

  @Override
  public Supplier<byte[]> spillValue(byte[] value) {
    return () -> value;
  }

  @Override
  public synchronized void write(WriteSet changes, long logIndex) {
    if (current.readerCount.get() > 0) {
      current = new Rows(new TreeMap<>(current.map));
    }
    for (WriteSet.Change change : changes.getChanges()) {
      switch (change) {
        case WriteSet.Put put -> current.map.put(put.key(), put.value());
        case WriteSet.SpilledPut put -> current.map.put(put.key(), put.value().get());
        case WriteSet.Delete delete -> current.map.remove(delete.key());
        case WriteSet.DeleteRange range -> current.getRange(range.start(), range.end()).clear();
      }
    }
    appliedIndex = logIndex;
    lastChanges = changes;
  }

  @Override
  public synchronized long estimateSize(byte[] start, byte[] end) {
    return current.getRange(start, end).entrySet().stream()
        .mapToLong(row -> (long) row.getKey().length + row.getValue().length)
        .sum();
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return current.map.get(key);
  }

  @Override
  public synchronized Cursor openCursor(byte[] start, byte[] end) {
    return new MapCursor(current, start, end);
  }

  /** One version of the map, which is immutable while it has readers. */
  private static final class Rows {
    final NavigableMap<byte[], byte[]> map;
    final AtomicInteger readerCount = new AtomicInteger();

    Rows(NavigableMap<byte[], byte[]> map) {
      this.map = map;
    }

    NavigableMap<byte[], byte[]> getRange(byte[] start, byte[] end) {
      return map.subMap(start, true, Arrays.compareUnsigned(start, end) < 0 ? end : start, false);
    }
  }

  private static final class MapSnapshot implements Snapshot {
    private final Rows rows;

    MapSnapshot(Rows rows) {
      this.rows = rows;
      rows.readerCount.incrementAndGet();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.map.get(key);
    }

    @Override
    public Cursor openCursor(byte[] start, byte[] end) {
      return new MapCursor(rows, start, end);
    }

    @Override
    public void close() {
      rows.readerCount.decrementAndGet();
    }
  }

  private static final class MapCursor implements Cursor {
    private final Rows rows;
    private final NavigableMap<byte[], byte[]> range;
    private Map.@Nullable Entry<byte[], byte[]> row;

    MapCursor(Rows rows, byte[] start, byte[] end) {
      this.rows = rows;
      rows.readerCount.incrementAndGet();
      range = rows.getRange(start, end);
      row = range.firstEntry();
    }

    @Override
    public boolean isValid() {
      return row != null;
    }

    @Override
    public byte[] getKey() {
      return requireNonNull(row).getKey();
    }

    @Override
    public byte[] getValue() {
      return requireNonNull(row).getValue();
    }

    @Override
    public void next() {
      row = range.higherEntry(getKey());
    }

    @Override
    public void seek(byte[] key) {
      row = range.ceilingEntry(key);
    }

    @Override
    public void close() {
      rows.readerCount.decrementAndGet();
    }
  }
}
