package dev.tessera.gateway.operation.request;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the records that each access key's rejected retries may store through one event loop. A
 * key needs no permission for those, so it could otherwise fill the disks.
 */
public final class RejectionBudget {
  private static final long MAX_BURST_BYTES = 1 << 20;
  private static final long BYTES_PER_SECOND = 4 << 10;
  private static final long NANOS_PER_BYTE = 1_000_000_000 / BYTES_PER_SECOND;

  /** A record's size without its key. */
  private static final int FIXED_RECORD_BYTES = 64;

  private final LongSupplier nanoClock;

  /** When each access key has its whole budget again. */
  private final Map<String, Long> refillNanosByKeyId = new HashMap<>();

  public RejectionBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns whether {@code accessKeyId} may store a record at a key of {@code nameBytes}. */
  boolean tryReserveRecord(String accessKeyId, int nameBytes) {
    long nowNanos = nanoClock.getAsLong();
    long refillNanos =
        Math.max(nowNanos, refillNanosByKeyId.getOrDefault(accessKeyId, nowNanos))
            + NANOS_PER_BYTE * (FIXED_RECORD_BYTES + nameBytes);
    if (refillNanos - nowNanos > NANOS_PER_BYTE * MAX_BURST_BYTES) {
      return false;
    }
    if (refillNanosByKeyId.put(accessKeyId, refillNanos) == null) {
      refillNanosByKeyId.values().removeIf(other -> other <= nowNanos);
    }
    return true;
  }
}
