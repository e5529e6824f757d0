package dev.tessera.disk.store;

import java.util.concurrent.TimeUnit;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Limits one store's compactions to the rate that its writes need (journal/disk-bandwidth.md). All
 * replicas of a group compact at the same time, so a burst at full speed would delay every commit.
 * Only reads are limited, which leaves flushes at full speed. Thread-safe, except for {@link
 * #updateTrigger}.
 */
final class CompactionPacer {
  /**
   * Each flushed table spans all keys, so their compaction rewrites the whole next level. A busy
   * store collects three times RocksDB's default, which nearly halves the bytes that it writes.
   */
  static final int BUSY_LEVEL0_FILE_COUNT = 12;

  /** RocksDB's default. Fewer tables make reads faster, and deletions free their space sooner. */
  static final int QUIET_LEVEL0_FILE_COUNT = 4;

  // RocksDB's default distances from the start of a compaction.
  static final int LEVEL0_SLOWDOWN_FILE_COUNT = BUSY_LEVEL0_FILE_COUNT + 16;
  static final int LEVEL0_STOP_FILE_COUNT = BUSY_LEVEL0_FILE_COUNT + 32;

  static final long MIN_BYTES_PER_SECOND = 16L << 20;
  static final long MAX_BYTES_PER_SECOND = 16L << 30;

  /** About the write amplification of a store with two levels. */
  static final int BYTES_PER_WRITTEN_BYTE = 4;

  /** A larger store needs more, and gets the rate that would end its backlog in this time. */
  static final int BACKLOG_SECONDS = 60;

  /** Each further table doubles the rate, so the limit is gone before RocksDB delays writes. */
  static final int MAX_PACED_LEVEL0_FILE_COUNT = BUSY_LEVEL0_FILE_COUNT + 8;

  private static final long UPDATE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REFILL_PERIOD_MICROS = 10_000;

  final RateLimiter limiter =
      new RateLimiter(
          MIN_BYTES_PER_SECOND,
          REFILL_PERIOD_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY);

  private long pacedBytesPerSecond = MIN_BYTES_PER_SECOND;
  private long periodStartNanos = System.nanoTime();
  private long writtenBytes;
  private boolean isUrgent;

  // Confined to the thread that calls updateTrigger.
  private long checkedSequence;
  private int triggerFileCount = QUIET_LEVEL0_FILE_COUNT;

  /**
   * Selects the number of flushed tables that starts a compaction, by whether {@code rocks} got
   * {@code busyRowCount} changes since the previous call. Blocks.
   */
  void updateTrigger(RocksDB rocks, long busyRowCount) {
    long sequence = rocks.getLatestSequenceNumber();
    int fileCount =
        sequence - checkedSequence >= busyRowCount
            ? BUSY_LEVEL0_FILE_COUNT
            : QUIET_LEVEL0_FILE_COUNT;
    checkedSequence = sequence;
    if (fileCount != triggerFileCount) {
      try {
        rocks.setOptions(
            MutableColumnFamilyOptions.builder()
                .setLevel0FileNumCompactionTrigger(fileCount)
                .build());
        triggerFileCount = fileCount;
      } catch (RocksDBException _) {
        // RocksDB could not write its file of options, which no row needs. The next call retries.
        triggerFileCount = 0;
      }
    }
  }

  /** Counts a write to {@code rocks}, and adjusts the rate once in each period. */
  synchronized void recordWrite(RocksDB rocks, long byteCount) throws RocksDBException {
    writtenBytes += byteCount;
    long elapsedNanos = System.nanoTime() - periodStartNanos;
    if (elapsedNanos >= UPDATE_PERIOD_NANOS) {
      pacedBytesPerSecond =
          computeRate(
              1e9 * writtenBytes / elapsedNanos,
              rocks.getLongProperty("rocksdb.estimate-pending-compaction-bytes"),
              Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0")));
      periodStartNanos += elapsedNanos;
      writtenBytes = 0;
      updateLimiter();
    }
  }

  /** Lifts the limit while {@code isUrgent}, for a compaction that readers or a full disk need. */
  synchronized void setUrgent(boolean isUrgent) {
    this.isUrgent = isUrgent;
    updateLimiter();
  }

  private void updateLimiter() {
    limiter.setBytesPerSecond(isUrgent ? MAX_BYTES_PER_SECOND : pacedBytesPerSecond);
  }

  static long computeRate(double writtenBytesPerSecond, long backlogBytes, int level0FileCount) {
    double neededRate =
        Math.max(
            BYTES_PER_WRITTEN_BYTE * writtenBytesPerSecond,
            (double) backlogBytes / BACKLOG_SECONDS);
    int excessFileCount = Math.max(0, level0FileCount - MAX_PACED_LEVEL0_FILE_COUNT);
    return (long)
        Math.min(
            MAX_BYTES_PER_SECOND,
            Math.scalb(Math.max(MIN_BYTES_PER_SECOND, neededRate), excessFileCount));
  }

  /** Call this only after the store has closed. */
  void close() {
    limiter.close();
  }
}
