package dev.tessera.disk.store;

import dev.tessera.rpc.RpcException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

/**
 * Rewrites all tables of a store, one slice of the keys at a time, so that none keeps a deleted or
 * overwritten row. The store's {@link CompactionPacer} limits the rate.
 */
final class TablePurger {
  private final Database database;
  private final CompactRangeOptions options = new CompactRangeOptions();

  TablePurger(Database database) {
    this.database = database;
    options
        .setExclusiveManualCompaction(false)
        .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce)
        .setCanceled(false);
  }

  /** Returns whether an open snapshot would keep rows that were deleted up to {@code sequence}. */
  boolean hasSnapshotBefore(long sequence) throws RocksDBException {
    long oldestSequence = database.rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
    return oldestSequence != 0 && oldestSequence < sequence;
  }

  /** Compacts about {@code maxBytes} from {@code start} on. Returns the next start, if any. */
  byte @Nullable [] compactSlice(byte[] start, long maxBytes) throws RocksDBException {
    List<LiveFileMetaData> tables = listTablesFrom(start);
    byte[] end = null;
    long byteCount = 0;
    for (int index = 0; end == null && index < tables.size() - 1; index++) {
      byteCount += tables.get(index).size();
      end = byteCount >= maxBytes ? tables.get(index).largestKey() : null;
    }
    try {
      // No table of a state machine has the number 255.
      database.rocks.compactRange(
          database.rocks.getDefaultColumnFamily(),
          start,
          end == null ? new byte[] {-1, -1} : end,
          options);
    } catch (RocksDBException failure) {
      if (!options.canceled()) {
        throw failure;
      }
      throw new RpcException(RpcException.Code.UNAVAILABLE, "The store is closing");
    }
    return end == null ? null : Arrays.copyOf(end, end.length + 1);
  }

  long countBytesFrom(byte[] start) {
    return listTablesFrom(start).stream().mapToLong(LiveFileMetaData::size).sum();
  }

  private List<LiveFileMetaData> listTablesFrom(byte[] start) {
    return database.rocks.getLiveFilesMetaData().stream()
        .filter(table -> Arrays.compareUnsigned(table.largestKey(), start) >= 0)
        .sorted(Comparator.comparing(LiveFileMetaData::largestKey, Arrays::compareUnsigned))
        .toList();
  }

  /** Ends a running compaction soon. */
  void cancelCompaction() {
    options.setCanceled(true);
  }

  /** Call this only after the database has no references. */
  void close() {
    options.close();
  }
}
