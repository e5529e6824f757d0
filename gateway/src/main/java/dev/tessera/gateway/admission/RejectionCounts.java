package dev.tessera.gateway.admission;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * How often recent requests have been shed, for clients that do not number their attempts. A
 * gateway's event loops share it. A collision or a race only changes a priority.
 */
final class RejectionCounts {
  static final int MAX_COUNT = 15;

  private static final int SLOT_BITS = 16;

  /** A request keeps its slot this long. Two that evicted each other would both starve. */
  private static final long RETENTION_MILLIS = 2_000;

  private record Entry(int targetHash, int count, long expiryMillis) {}

  private final AtomicReferenceArray<@Nullable Entry> slots =
      new AtomicReferenceArray<>(1 << SLOT_BITS);

  int getCount(int targetHash) {
    Entry entry = slots.get(selectSlot(targetHash));
    return entry != null && entry.targetHash == targetHash ? entry.count : 0;
  }

  void setCount(int targetHash, int count, long nowMillis) {
    int slot = selectSlot(targetHash);
    Entry entry = slots.get(slot);
    if (entry == null || entry.targetHash == targetHash || entry.expiryMillis <= nowMillis) {
      slots.set(
          slot, new Entry(targetHash, Math.min(count, MAX_COUNT), nowMillis + RETENTION_MILLIS));
    }
  }

  void removeCount(int targetHash) {
    slots.set(selectSlot(targetHash), null);
  }

  /**
   * Of the hash's two slots, returns the one with its entry, or else the one that is free first.
   */
  private int selectSlot(int targetHash) {
    int slot = (targetHash * 0x9e3779b9) >>> (Integer.SIZE - SLOT_BITS);
    int otherSlot = slot ^ 1;
    return rankSlot(slot, targetHash) <= rankSlot(otherSlot, targetHash) ? slot : otherSlot;
  }

  private long rankSlot(int slot, int targetHash) {
    Entry entry = slots.get(slot);
    if (entry == null) {
      return Long.MIN_VALUE + 1;
    }
    return entry.targetHash == targetHash ? Long.MIN_VALUE : entry.expiryMillis;
  }
}
