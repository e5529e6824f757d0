package dev.tessera.gateway.metadata.directory;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Converts the gateway's monotonic time to an upper bound on that of a storage node, so that its
 * leaders can compare the times of different gateways. The error is the least delay of a recent
 * poll on its way to that node. Thread-safe.
 */
public final class MonotonicClocks {
  public static final long UNKNOWN = Long.MIN_VALUE;

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long MAX_SAMPLE_AGE_NANOS = 30_000 * NANOS_PER_MILLI;

  /** The rates of two clocks differ by at most one part in this many, NTP's greatest correction. */
  private static final long DRIFT_DIVISOR = 2_000;

  /** An upper bound on a node's clock minus the local one, at the local {@code timeNanos}. */
  private record Offset(long nanos, long timeNanos) {
    long getNanosAt(long localNanos) {
      return nanos + Math.abs(localNanos - timeNanos) / DRIFT_DIVISOR;
    }
  }

  private final Map<String, Offset> offsetsByAddress = new ConcurrentHashMap<>();

  /** The node has read {@code nodeMillis}, which is 0 if unknown, between the two local times. */
  void addSample(String address, long nodeMillis, long sentNanos, long receivedNanos) {
    if (nodeMillis == 0) {
      return;
    }
    long lowerNanos = nodeMillis * NANOS_PER_MILLI - receivedNanos;
    long upperNanos = (nodeMillis + 1) * NANOS_PER_MILLI - sentNanos;
    Offset previous = offsetsByAddress.get(address);
    // A bound below the sample means that one of the machines was restarted or frozen.
    if (previous != null && previous.getNanosAt(receivedNanos) >= lowerNanos) {
      upperNanos = Math.min(upperNanos, previous.getNanosAt(receivedNanos));
    }
    offsetsByAddress.put(address, new Offset(upperNanos, receivedNanos));
  }

  /** Returns {@link #UNKNOWN} if the node has not responded for long before {@code localNanos}. */
  public long convertTime(String address, long localNanos) {
    Offset offset = offsetsByAddress.get(address);
    return offset == null || localNanos - offset.timeNanos() > MAX_SAMPLE_AGE_NANOS
        ? UNKNOWN
        : localNanos + offset.getNanosAt(localNanos);
  }
}
