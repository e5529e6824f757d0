package dev.tessera.metadata.leader.move;

import java.util.function.LongSupplier;

/**
 * Keeps the writes of a moving range below the speed of its copy. A write consumes credit for each
 * key or row that it makes dirty, and the copy returns three quarters of that for each one that it
 * sends. The leader starts no batch while the credit is negative, so the backlog shrinks.
 */
final class WriteThrottle {
  /** A scan gains on the writes unless they append to its range, so it throttles them late. */
  private static final int SCAN_CREDIT = 1_000_000;

  private static final int CATCH_UP_CREDIT = 16_384;
  private static final double CREDIT_PER_COPIED_ENTRY = 0.75;

  /** A scan page is limited by its size, so there a large row counts as several entries. */
  private static final int SCAN_ENTRY_BYTES = 256;

  /** The longest time without a batch. After it, the throttle is off and the copy must end. */
  static final long MAX_PAUSE_MILLIS = 1_000;

  private final LongSupplier clockMillis;
  private double credit = SCAN_CREDIT;
  private boolean isScanning = true;
  private long pauseStartMillis;

  WriteThrottle(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** Returns the number of entries that a key or row of {@code byteCount} bytes counts as. */
  int countEntries(int byteCount) {
    return isScanning ? Math.max(1, byteCount / SCAN_ENTRY_BYTES) : 1;
  }

  void recordWrites(int entryCount) {
    if (credit >= 0) {
      pauseStartMillis = clockMillis.getAsLong();
    }
    credit -= entryCount;
  }

  void recordCopy(int entryCount) {
    if (!hasTimedOut()) {
      credit += CREDIT_PER_COPIED_ENTRY * entryCount;
    }
  }

  /** Drops the credit that the scan has left. Idempotent. */
  void finishScan() {
    if (isScanning) {
      isScanning = false;
      credit = Math.min(credit, CATCH_UP_CREDIT);
    }
  }

  boolean isPausingWrites() {
    return credit < 0 && !hasTimedOut();
  }

  /** Once true, it stays true. */
  boolean hasTimedOut() {
    return credit < 0 && clockMillis.getAsLong() - pauseStartMillis >= MAX_PAUSE_MILLIS;
  }
}
