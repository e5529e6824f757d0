package dev.tessera.gateway.operation.retry;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the records that each access key's rejected writes may store through one event loop. A key
 * needs no permission for those, so it could otherwise fill the disks.
 *
 * <p>A key's holder can issue any number of sessions, so they share its budget. Half of it is
 * reserved for those with few rejections, so that one session cannot cause 503s for the others.
 */
public final class RejectionBudget {
  /** A record's size without its key. */
  public static final int FIXED_RECORD_BYTES = 64;

  /** The price of a check that stores nothing. */
  public static final int CHECK_BYTES = 16;

  private static final long MAX_BURST_BYTES = 1 << 20;
  private static final long NANOS_PER_BYTE = 1_000_000_000 / (4 << 10);

  /** A caller within this burst and rate may use the reserve. */
  private static final long MAX_LIGHT_BURST_BYTES = 4 << 10;

  private static final long LIGHT_NANOS_PER_BYTE = 1_000_000_000 / 64;
  private static final int USER_SLOT_COUNT = 4_096;

  private final LongSupplier nanoClock;

  /** When each access key has its whole budget again. */
  private final Map<String, Long> refillNanosByKeyId = new HashMap<>();

  /** When the users with each hash have their light burst again. */
  private final long[] refillNanosByUser = new long[USER_SLOT_COUNT];

  public RejectionBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    Arrays.fill(refillNanosByUser, nanoClock.getAsLong());
  }

  /**
   * Returns whether {@code accessKeyId} may store {@code byteCount} bytes.
   *
   * @param userHash identifies the caller's session, or else the key itself
   */
  public boolean tryReserveBytes(String accessKeyId, int userHash, int byteCount) {
    long nowNanos = nanoClock.getAsLong();
    int slot = Math.floorMod(userHash, USER_SLOT_COUNT);
    long userRefillNanos =
        Math.max(nowNanos, refillNanosByUser[slot]) + LIGHT_NANOS_PER_BYTE * byteCount;
    boolean isLight = userRefillNanos - nowNanos <= LIGHT_NANOS_PER_BYTE * MAX_LIGHT_BURST_BYTES;
    long refillNanos =
        Math.max(nowNanos, refillNanosByKeyId.getOrDefault(accessKeyId, nowNanos))
            + NANOS_PER_BYTE * byteCount;
    if (refillNanos - nowNanos > NANOS_PER_BYTE * MAX_BURST_BYTES * (isLight ? 2 : 1)) {
      return false;
    }
    if (isLight) {
      refillNanosByUser[slot] = userRefillNanos;
    }
    if (refillNanosByKeyId.put(accessKeyId, refillNanos) == null) {
      refillNanosByKeyId.values().removeIf(other -> other <= nowNanos);
    }
    return true;
  }
}
