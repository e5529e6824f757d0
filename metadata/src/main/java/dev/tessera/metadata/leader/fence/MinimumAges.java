package dev.tessera.metadata.leader.fence;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps fast gateways from overtaking a slow one again and again. Once two writes of a key have
 * been overtaken in a short time, all its writes wait until they are as old as the later ones were,
 * so its client's retry arrives in time. One such write delays nobody, because its client may have
 * left. Only liveness depends on this (journal/writes-under-saturation.md).
 */
final class MinimumAges {
  private static final long MAX_AGE_NANOS = 1_000_000_000;

  /** Covers the error response, a client's backoff, and the retry's way to the leader. */
  private static final long DURATION_NANOS = 2_500_000_000L;

  /**
   * The last overtaken write of a key.
   *
   * @param isSuspended whether the key has too many writers to let them wait
   */
  private record Entry(long arrivalNanos, long minAgeNanos, boolean isSuspended, long endNanos) {}

  /** In the order of their ends. */
  private final SequencedMap<Long, Entry> entriesByHash = new LinkedHashMap<>();

  long getMinAgeNanos(long hash) {
    Entry entry = entriesByHash.isEmpty() ? null : entriesByHash.get(hash);
    return entry == null ? 0 : entry.minAgeNanos();
  }

  void recordOvertakenWrite(long hash, long arrivalNanos, long nowNanos) {
    Entry previous = entriesByHash.get(hash);
    boolean isSuspended = previous != null && previous.isSuspended();
    long minAgeNanos = previous == null ? 0 : previous.minAgeNanos();
    if (previous != null && !isSuspended && previous.arrivalNanos() != arrivalNanos) {
      minAgeNanos = Math.clamp(nowNanos - arrivalNanos, minAgeNanos, MAX_AGE_NANOS);
    }
    entriesByHash.putLast(
        hash, new Entry(arrivalNanos, minAgeNanos, isSuspended, nowNanos + DURATION_NANOS));
  }

  /** Lets the writes of {@code hash} pass at any age, until none has been overtaken for a while. */
  void suspendKey(long hash, long nowNanos) {
    entriesByHash.putLast(
        hash, new Entry(0, 0, /* isSuspended= */ true, nowNanos + DURATION_NANOS));
  }

  void removeExpiredEntries(long nowNanos) {
    while (!entriesByHash.isEmpty()
        && entriesByHash.firstEntry().getValue().endNanos() <= nowNanos) {
      entriesByHash.pollFirstEntry();
    }
  }
}
