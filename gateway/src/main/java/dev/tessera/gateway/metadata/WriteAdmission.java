package dev.tessera.gateway.metadata;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sheds the writes of a hot prefix that exceed the cluster's capacity, on one event loop. It limits
 * each prefix's writes in flight, from admission to verdict, so it covers the blob and metadata
 * stages alike. The limit falls while three quarters of the hot writes are slow for several
 * windows, which means a standing queue and not a burst or a pause. A prefix with a low request
 * rate is never shed, however slow its uploads are.
 */
final class WriteAdmission {
  static final long WINDOW_MILLIS = 100;
  static final long TARGET_LATENCY_MILLIS = 50;
  static final int HOT_WRITES_PER_WINDOW = 50;

  /** Fewer writes in flight make smaller batches, which lowers the capacity itself. */
  static final int MIN_LIMIT = 256;

  static final int MAX_LIMIT = 1_024;
  private static final int MIN_SLOW_WINDOW_COUNT = 3;

  private static final class PrefixLoad {
    private int inFlightCount;
    private int offeredCount;
    private int previousOfferedCount;

    /** Returns whether anything remains to be remembered. */
    boolean startWindow() {
      previousOfferedCount = offeredCount;
      offeredCount = 0;
      return inFlightCount > 0 || previousOfferedCount > HOT_WRITES_PER_WINDOW;
    }
  }

  private final Scheduler scheduler;
  private final Counter shedWrites;

  /** The prefixes that are hot, or have a write in flight or in this window. */
  private final Map<Integer, PrefixLoad> loadsByHash = new HashMap<>();

  private int limit = MAX_LIMIT;
  private int peakInFlightCount;
  private int slowWindowCount;
  private int finishedCount;
  private int quickCount;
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
    PrefixLoad load = loadsByHash.computeIfAbsent(KeyHashes.hashParent(key), _ -> new PrefixLoad());
    boolean hot = Math.max(++load.offeredCount, load.previousOfferedCount) > HOT_WRITES_PER_WINDOW;
    peakInFlightCount = Math.max(peakInFlightCount, load.inFlightCount);
    if (hot && load.inFlightCount >= limit) {
      shedWrites.increment();
      return null;
    }
    load.inFlightCount++;
    return () -> {
      load.inFlightCount--;
      if (hot) {
        finishedCount++;
        quickCount += scheduler.getMillis() - startMillis <= TARGET_LATENCY_MILLIS ? 1 : 0;
      }
    };
  }

  private void startWindow(long nowMillis) {
    // A window in which nothing finished is a failover, which should delay writes, not shed them.
    // The quickest write alone would not do: a DELETE passes a queue of blob writes.
    boolean slow = 4 * quickCount < finishedCount;
    slowWindowCount = slow ? slowWindowCount + 1 : 0;
    if (nowMillis - windowStartMillis >= 2 * WINDOW_MILLIS) {
      limit = MAX_LIMIT;
    } else if (slowWindowCount >= MIN_SLOW_WINDOW_COUNT) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, peakInFlightCount) * 3 / 4);
    } else if (!slow) {
      limit = Math.min(MAX_LIMIT, limit + limit / 8);
    }
    loadsByHash.values().removeIf(load -> !load.startWindow());
    peakInFlightCount = 0;
    finishedCount = 0;
    quickCount = 0;
    windowStartMillis = nowMillis;
  }
}
