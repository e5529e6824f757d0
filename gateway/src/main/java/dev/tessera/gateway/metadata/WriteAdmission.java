package dev.tessera.gateway.metadata;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sheds the writes of a hot prefix that exceed the cluster's capacity, on one event loop. It limits
 * each prefix's writes in flight, from admission to verdict, so it covers the blob and metadata
 * stages alike. The limit falls while even the quickest write of a window is slow, which means a
 * standing queue and not a burst. A prefix with a low request rate is never shed, however slow its
 * uploads are.
 */
final class WriteAdmission {
  static final long WINDOW_MILLIS = 100;
  static final long TARGET_LATENCY_MILLIS = 40;
  static final int HOT_WRITES_PER_WINDOW = 50;
  static final int MIN_LIMIT = 32;
  static final int MAX_LIMIT = 1_024;
  private static final int PREFIX_SLOT_COUNT = 1 << 12;

  private final Scheduler scheduler;
  private final Counter shedWrites;
  private final int[] inFlightCounts = new int[PREFIX_SLOT_COUNT];
  private int[] offeredCounts = new int[PREFIX_SLOT_COUNT];
  private int[] previousOfferedCounts = new int[PREFIX_SLOT_COUNT];
  private int limit = MAX_LIMIT;
  private int peakInFlightCount;
  private long minLatencyMillis = Long.MAX_VALUE;
  private long windowStartMillis;

  WriteAdmission(Scheduler scheduler, MeterRegistry metrics) {
    this.scheduler = scheduler;
    this.shedWrites = metrics.counter("tessera.writes.shed");
    this.windowStartMillis = scheduler.getMillis();
  }

  /** Returns the action that ends an admitted write, or null if the write is shed. */
  @Nullable Runnable admitWrite(ObjectKey key) {
    long startMillis = scheduler.getMillis();
    if (startMillis - windowStartMillis >= WINDOW_MILLIS) {
      startWindow(startMillis);
    }
    int slot = KeyHashes.hashParent(key) & (PREFIX_SLOT_COUNT - 1);
    boolean hot =
        Math.max(++offeredCounts[slot], previousOfferedCounts[slot]) > HOT_WRITES_PER_WINDOW;
    peakInFlightCount = Math.max(peakInFlightCount, inFlightCounts[slot]);
    if (hot && inFlightCounts[slot] >= limit) {
      shedWrites.increment();
      return null;
    }
    inFlightCounts[slot]++;
    return () -> {
      inFlightCounts[slot]--;
      minLatencyMillis = Math.min(minLatencyMillis, scheduler.getMillis() - startMillis);
    };
  }

  private void startWindow(long nowMillis) {
    // A window in which nothing finished is a failover, which should delay writes and not shed
    // them.
    boolean congested =
        minLatencyMillis > TARGET_LATENCY_MILLIS && minLatencyMillis != Long.MAX_VALUE;
    boolean wasIdle = nowMillis - windowStartMillis >= 2 * WINDOW_MILLIS;
    limit =
        wasIdle
            ? MAX_LIMIT
            : Math.clamp(
                congested ? Math.min(limit, peakInFlightCount) * 3 / 4 : limit + limit / 8,
                MIN_LIMIT,
                MAX_LIMIT);
    int[] recycled = previousOfferedCounts;
    previousOfferedCounts = offeredCounts;
    offeredCounts = recycled;
    Arrays.fill(offeredCounts, 0);
    peakInFlightCount = 0;
    minLatencyMillis = Long.MAX_VALUE;
    windowStartMillis = nowMillis;
  }
}
