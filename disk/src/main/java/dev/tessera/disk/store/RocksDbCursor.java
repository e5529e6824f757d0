package dev.tessera.disk.store;

import dev.tessera.disk.KeyValueView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** An iterator over a snapshot, to which it holds its own reference. */
final class RocksDbCursor implements KeyValueView.Cursor {
  /** The lowest key that is not reserved for the store. */
  private static final byte[] FIRST_USER_KEY = {1};

  private final Database database;
  private final Database.SharedSnapshot shared;
  private final byte[] start;
  private final byte[] end;
  private final Slice upperBound;
  private final ReadOptions options = new ReadOptions();
  private final RocksIterator iterator;
  private byte @Nullable [] seekKey;
  private long seekNanos;
  private boolean valid;
  private boolean closed;

  /** The caller must hold a reference to {@code shared}. */
  RocksDbCursor(Database database, Database.SharedSnapshot shared, byte[] start, byte[] end) {
    this.database = database;
    this.shared = shared;
    this.end = end;
    this.start = selectHigherKey(start, FIRST_USER_KEY);
    shared.references.tryRetain();
    upperBound = new Slice(end);
    options.setSnapshot(shared.snapshot).setIterateUpperBound(upperBound);
    iterator = database.rocks.newIterator(options);
    try {
      seek(start);
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  @Override
  public boolean isValid() {
    return valid;
  }

  @Override
  public byte[] getKey() {
    checkValid();
    return iterator.key();
  }

  @Override
  public byte[] getValue() {
    checkValid();
    return iterator.value();
  }

  @Override
  public void next() {
    checkValid();
    iterator.next();
    updateValidity();
  }

  @Override
  public void seek(byte[] key) {
    if (closed) {
      throw new IllegalStateException("The cursor is closed");
    }
    endScan();
    seekKey = selectHigherKey(key, start);
    iterator.seek(seekKey);
    updateValidity();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      valid = false;
      endScan();
      iterator.close();
      options.close();
      upperBound.close();
      shared.references.release();
    }
  }

  /** Reports the scan since the last seek, if it was slow. */
  private void endScan() {
    long nowNanos = System.nanoTime();
    if (seekKey != null && nowNanos - seekNanos > TombstoneCompactor.SLOW_SCAN_NANOS) {
      database.tombstones.reportSlowScan(seekKey, end);
    }
    seekNanos = nowNanos;
  }

  private void updateValidity() {
    valid = iterator.isValid();
    if (!valid) {
      try {
        iterator.status();
      } catch (RocksDBException failure) {
        throw database.reportFailure(failure);
      }
    }
  }

  private void checkValid() {
    if (!valid) {
      throw new IllegalStateException("The cursor is not on a row");
    }
  }

  private static byte[] selectHigherKey(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) >= 0 ? first : second;
  }
}
