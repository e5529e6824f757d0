package dev.tessera.gateway.metadata.directory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts the gateway's monotonic time to that of a storage node, so that its leaders can compare
 * the times of different gateways. The result is an interval, about as wide as the round trip of
 * the fastest recent poll. Thread-safe.
 */
public final class MonotonicClocks {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long MAX_SAMPLE_AGE_NANOS = 30_000 * NANOS_PER_MILLI;

  /** The rates of two clocks differ by at most one part in this many, NTP's greatest correction. */
  private static final long DRIFT_DIVISOR = 2_000;

  /**
   * A node's clock that gains more than this on the local one shows that the latter has stopped.
   */
  private static final long MIN_FREEZE_NANOS = 100 * NANOS_PER_MILLI;

  /**
   * The bounds of a node's clock at the local time {@code localNanos}.
   *
   * @param clockId the process that has reported the clock, or 0 before wire version 4
   */
  public record Interval(int clockId, long minNanos, long maxNanos, long localNanos) {
    Interval extrapolateTo(long otherNanos) {
      long elapsedNanos = otherNanos - localNanos;
      long driftNanos = Math.abs(elapsedNanos) / DRIFT_DIVISOR;
      return new Interval(
          clockId,
          minNanos + elapsedNanos - driftNanos,
          maxNanos + elapsedNanos + driftNanos,
          otherNanos);
    }
  }

  private final Map<String, Interval> intervalsByAddress = new ConcurrentHashMap<>();

  /**
   * Records that the node has read {@code nodeMillis}, which is 0 if unknown, between the two local
   * times. Returns whether the local clock may have stood still since the previous sample.
   */
  boolean addSample(
      String address, int clockId, long nodeMillis, long sentNanos, long receivedNanos) {
    if (nodeMillis == 0) {
      return false;
    }
    long minNanos = nodeMillis * NANOS_PER_MILLI;
    long maxNanos = minNanos + NANOS_PER_MILLI + (receivedNanos - sentNanos);
    Interval stored = intervalsByAddress.get(address);
    Interval expected = stored == null ? null : stored.extrapolateTo(receivedNanos);
    // Without an overlap, one of the machines was restarted or frozen.
    intervalsByAddress.put(
        address,
        expected == null
                || expected.clockId() != clockId
                || expected.maxNanos() < minNanos
                || expected.minNanos() > maxNanos
            ? new Interval(clockId, minNanos, maxNanos, receivedNanos)
            : new Interval(
                clockId,
                Math.max(minNanos, expected.minNanos()),
                Math.min(maxNanos, expected.maxNanos()),
                receivedNanos));
    return expected != null && minNanos > expected.maxNanos() + MIN_FREEZE_NANOS;
  }

  /** Returns null if the node has not responded for long before {@code localNanos}. */
  public @Nullable Interval convertTime(String address, long localNanos) {
    Interval stored = intervalsByAddress.get(address);
    return stored == null || localNanos - stored.localNanos() > MAX_SAMPLE_AGE_NANOS
        ? null
        : stored.extrapolateTo(localNanos);
  }
}
