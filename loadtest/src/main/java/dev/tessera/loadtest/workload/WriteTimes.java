package dev.tessera.loadtest.workload;

import java.util.concurrent.atomic.AtomicLongArray;

/** The end times of recent writes. A later write of another key may replace one. Thread-safe. */
final class WriteTimes {
  static final int SLOT_COUNT = 1 << 20;

  /** Each slot has the complement of a key, and the low 32 bits of a time in milliseconds. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

  void recordWrite(int key, long endMillis) {
    slots.setRelease(key % SLOT_COUNT, (long) ~key << Integer.SIZE | (endMillis & 0xFFFF_FFFFL));
  }

  /** Classifies a read of {@code key} by the writes that have ended. */
  WriteOverlap findOverlap(int key, long readStartMillis) {
    long slot = slots.getAcquire(key % SLOT_COUNT);
    int ageMillis = (int) readStartMillis - (int) slot;
    if ((int) (slot >> Integer.SIZE) != ~key || ageMillis > WriteOverlap.RECENT_MILLIS) {
      return WriteOverlap.NONE;
    }
    return ageMillis < 0 ? WriteOverlap.IN_FLIGHT : WriteOverlap.RECENT;
  }
}
