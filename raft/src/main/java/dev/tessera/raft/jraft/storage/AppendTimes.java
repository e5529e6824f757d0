package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.entity.LogId;

/** When this process began to write its newest log entries. Thread-safe. */
final class AppendTimes {
  static final int MAX_ENTRY_COUNT = 256;

  private final long[] indexes = new long[MAX_ENTRY_COUNT];
  private final long[] terms = new long[MAX_ENTRY_COUNT];
  private final long[] timesNanos = new long[MAX_ENTRY_COUNT];

  synchronized void addEntry(LogId id, long nowNanos) {
    int slot = toSlot(id.getIndex());
    indexes[slot] = id.getIndex();
    terms[slot] = id.getTerm();
    timesNanos[slot] = nowNanos;
  }

  /**
   * Returns 0 for an unknown entry. A follower can apply an entry before it is written, while its
   * index still has the time of a truncated one, so {@code term} must match too.
   */
  synchronized long getAgeNanos(long index, long term, long nowNanos) {
    int slot = toSlot(index);
    return indexes[slot] == index && terms[slot] == term
        ? Math.max(0, nowNanos - timesNanos[slot])
        : 0;
  }

  private static int toSlot(long index) {
    return (int) (index % MAX_ENTRY_COUNT);
  }
}
