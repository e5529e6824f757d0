package dev.tessera.disk.store;

import dev.tessera.disk.WriteSet;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Compacts a range whose scans mostly skip deleted rows. Counting skips would slow every scan, so a
 * slow scan is repeated on a background thread, with RocksDB's counters on.
 *
 * <p>It also compacts large deleted ranges, whose space RocksDB would free only with later writes.
 */
final class TombstoneCompactor {
  static final long SLOW_SCAN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int SAMPLE_ROWS = 1000;
  private static final int MIN_TOMBSTONES_PER_SAMPLE = 2 * SAMPLE_ROWS;
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With this factor, the background thread runs for at most a fifth of the time. */
  private static final int PAUSE_PER_RUN_TIME = 4;

  private static final int MAX_DELETED_RANGE_COUNT = 256;
  private static final long MIN_DELETED_BYTES = 1 << 20;

  /** A deleted range is compacted if it takes at least one in this many bytes of the tables. */
  private static final int DELETED_SHARE_DIVISOR = 20;

  private final Queue<WriteSet.DeleteRange> deletedRanges =
      new ArrayBlockingQueue<>(MAX_DELETED_RANGE_COUNT);
  private final Database database;
  private final CompactRangeOptions options = new CompactRangeOptions();
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile long nextRunNanos = System.nanoTime();

  TombstoneCompactor(Database database) {
    this.database = database;
    options
        .setExclusiveManualCompaction(false)
        .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
        .setCanceled(false);
  }

  /** Notes that a scan from {@code start} was slow. Does not block. */
  void reportSlowScan(byte[] start, byte[] end) {
    startTask(() -> {
      byte[] sparseEnd = findSparseEnd(start, end);
      if (sparseEnd != null) {
        compactRange(start, sparseEnd);
      }
    });
  }

  /** Keeps the latest ranges for {@link #compactDeletedRanges}. Does not block. */
  void reportDeletedRange(WriteSet.DeleteRange range) {
    while (!deletedRanges.offer(range)) {
      deletedRanges.poll();
    }
  }

  /** Does not block. */
  void compactDeletedRanges() {
    if (!deletedRanges.isEmpty()) {
      startTask(() -> {
        WriteSet.DeleteRange range;
        while (!options.canceled() && (range = deletedRanges.poll()) != null) {
          if (isWorthCompacting(range)) {
            compactRange(range.start(), range.end());
          }
        }
      });
    }
  }

  /** A move clears its range at the destination too, and then fills it. */
  private boolean isWorthCompacting(WriteSet.DeleteRange range) throws RocksDBException {
    long minBytes = Math.max(MIN_DELETED_BYTES, database.readTableBytes() / DELETED_SHARE_DIVISOR);
    if (database.estimateSize(range.start(), range.end()) < minBytes) {
      return false;
    }
    try (Slice upperBound = new Slice(range.end());
        ReadOptions scanOptions = new ReadOptions();
        RocksIterator rows =
            database.rocks.newIterator(scanOptions.setIterateUpperBound(upperBound))) {
      rows.seek(range.start());
      rows.status();
      return !rows.isValid();
    }
  }

  private void compactRange(byte[] start, byte[] end) throws RocksDBException {
    database.pacer.setUrgent(true);
    try {
      database.rocks.compactRange(database.rocks.getDefaultColumnFamily(), start, end, options);
    } finally {
      database.pacer.setUrgent(false);
    }
  }

  private interface Task {
    void run() throws RocksDBException;
  }

  /** Does nothing while another task is running, or during the pause after it. */
  private void startTask(Task task) {
    if (System.nanoTime() - nextRunNanos >= 0 && !running.getAndSet(true) && database.tryRetain()) {
      Thread.ofPlatform().name("store-tombstones").daemon().start(() -> runTask(task));
    }
  }

  private void runTask(Task task) {
    long startNanos = System.nanoTime();
    try {
      task.run();
    } catch (RocksDBException failure) {
      if (!options.canceled()) {
        database.onFailure.accept(database.translateFailure(failure));
      }
    } finally {
      long endNanos = System.nanoTime();
      nextRunNanos =
          endNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_PER_RUN_TIME * (endNanos - startNanos));
      running.set(false);
      database.release();
    }
  }

  /** Returns where the key range from {@code start} that is mostly tombstones ends, or null. */
  private byte @Nullable [] findSparseEnd(byte[] start, byte[] end) throws RocksDBException {
    database.rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
    try (Slice upperBound = new Slice(end);
        ReadOptions scanOptions = new ReadOptions();
        RocksIterator rows =
            database.rocks.newIterator(scanOptions.setIterateUpperBound(upperBound));
        PerfContext counters = database.rocks.getPerfContext()) {
      byte[] sparseEnd = null;
      counters.reset();
      rows.seek(start);
      do {
        for (int rowCount = 0; rowCount < SAMPLE_ROWS && rows.isValid(); rowCount++) {
          rows.next();
        }
        rows.status();
        if (counters.getInternalDeleteSkippedCount() < MIN_TOMBSTONES_PER_SAMPLE) {
          break;
        }
        sparseEnd = rows.isValid() ? rows.key() : end;
        counters.reset();
      } while (rows.isValid() && !options.canceled());
      return sparseEnd;
    }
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
