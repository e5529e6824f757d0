package dev.tessera.disk.store;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** The RocksDB options that the replicated stores and the blob index have in common. */
public final class CommonOptions {
  private static final int MAX_MEMTABLES = 4;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final double MEMTABLE_BLOOM_FRACTION = 0.02;

  /** Spreads the writeback of a table file, so that an fsync does not queue behind all of it. */
  private static final long BYTES_PER_SYNC = 1 << 20;

  private CommonOptions() {}

  /** Returns options that the caller closes. */
  public static Options createOptions(Cache blockCache, long memtableBytes) {
    return configureOptions(new Options(), blockCache, memtableBytes);
  }

  /**
   * All instances of a process share RocksDB's threads. This adds a flush and a compaction thread
   * for each of {@code diskCount} disks, so that those of a hung disk are missed by no other.
   */
  public static void reserveThreads(int diskCount) {
    RocksDB.loadLibrary();
    for (Priority priority : List.of(Priority.HIGH, Priority.LOW)) {
      Env.getDefault()
          .incBackgroundThreadsIfNeeded(StoreOptions.BACKGROUND_JOBS + diskCount, priority);
    }
  }

  static Options configureOptions(Options options, Cache blockCache, long memtableBytes) {
    // The options keep their own reference to the native filter.
    try (BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY)) {
      return options
          .setCreateIfMissing(true)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(filter))
          .setWriteBufferSize(memtableBytes)
          .setMaxWriteBufferNumber(MAX_MEMTABLES)
          .setAllowConcurrentMemtableWrite(false)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_FRACTION)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setBytesPerSync(BYTES_PER_SYNC)
          .setAllowFAllocate(false)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setKeepLogFileNum(2);
    }
  }
}
