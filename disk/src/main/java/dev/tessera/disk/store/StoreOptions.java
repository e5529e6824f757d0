package dev.tessera.disk.store;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Properties;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB options and memory that all stores of a process share. Memtables and the block cache
 * stay within the budget together. Indexes and Bloom filters, about 1% of the data, are extra.
 */
public final class StoreOptions implements AutoCloseable {
  private static final long MIN_FLUSH_BYTES = 4L << 20;
  private static final long MAX_FLUSH_BYTES = 32L << 20;

  /** An insertion into a small memtable misses the CPU's caches less often. */
  private static final int MEMTABLES_PER_FLUSH = 4;

  static final int BACKGROUND_JOBS = 4;
  private static final long AUTOMATIC_ENTRY_CHARGE = 0;
  private static final int AUTOMATIC_SHARD_BITS = -1;

  /** A table with this share of tombstones is compacted at once, so that deletions free space. */
  private static final double COMPACTION_TOMBSTONE_RATIO = 0.5;

  private static final long MAX_INFO_LOG_BYTES = 1 << 20;

  static {
    RocksDB.loadLibrary();
  }

  final Options databaseOptions;

  /** The Raft log is the only write-ahead log. */
  final WriteOptions writeOptions = new WriteOptions();

  /** For reading a table file without the shared block cache. */
  final Options verificationOptions = new Options();

  private final TablePropertiesCollectorFactory tombstoneCollector =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
          0, 0, COMPACTION_TOMBSTONE_RATIO);
  private final Cache cache;
  private final WriteBufferManager writeBuffers;

  public StoreOptions(long memoryBudgetBytes) {
    cache =
        new HyperClockCache(memoryBudgetBytes, AUTOMATIC_ENTRY_CHARGE, AUTOMATIC_SHARD_BITS, false);
    writeBuffers = new WriteBufferManager(memoryBudgetBytes / 2, cache);
    writeOptions.setDisableWAL(true);
    long flushBytes = Math.clamp(memoryBudgetBytes / 8, MIN_FLUSH_BYTES, MAX_FLUSH_BYTES);
    databaseOptions =
        CommonOptions.configureOptions(
            createManifestOptions(), cache, flushBytes / MEMTABLES_PER_FLUSH);
    databaseOptions
        .setMinWriteBufferNumberToMerge(MEMTABLES_PER_FLUSH)
        .setMaxWriteBufferNumber(MEMTABLES_PER_FLUSH * databaseOptions.maxWriteBufferNumber())
        .setLevel0FileNumCompactionTrigger(CompactionPacer.QUIET_LEVEL0_FILE_COUNT)
        .setLevel0SlowdownWritesTrigger(CompactionPacer.LEVEL0_SLOWDOWN_FILE_COUNT)
        .setLevel0StopWritesTrigger(CompactionPacer.LEVEL0_STOP_FILE_COUNT)
        .setWriteBufferManager(writeBuffers)
        .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxBackgroundJobs(BACKGROUND_JOBS)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setMaxLogFileSize(MAX_INFO_LOG_BYTES);
    databaseOptions.setTablePropertiesCollectorFactory(List.of(tombstoneCollector));
  }

  /**
   * A manifest has the first and last key of every table since its creation, and RocksJava cannot
   * request a new one. With these options, each flush and compaction starts one
   * (journal/erasure.md).
   */
  private static Options createManifestOptions() {
    Properties properties = new Properties();
    properties.setProperty("max_manifest_file_size", "1");
    properties.setProperty("max_manifest_space_amp_pct", "0");
    try (DBOptions database = requireNonNull(DBOptions.getDBOptionsFromProps(properties));
        ColumnFamilyOptions columnFamily = new ColumnFamilyOptions()) {
      return new Options(database, columnFamily);
    }
  }

  /** Call this only after every store has been closed. */
  @Override
  public void close() {
    databaseOptions.close();
    writeOptions.close();
    verificationOptions.close();
    tombstoneCollector.close();
    writeBuffers.close();
    cache.close();
  }
}
