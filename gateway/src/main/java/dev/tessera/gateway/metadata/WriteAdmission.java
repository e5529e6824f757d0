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
 * Sheds the writes of a prefix that exceed the cluster's capacity, on one event loop. Two limits
 * apply to each prefix.
 *
 * <ul>
 *   <li>Writes from admission to verdict, which covers the blob and metadata stages alike. It
 *       applies only at a high request rate, because it cannot tell slow clients from a queue.
 *   <li>Commits that wait for their group. It applies at any rate, because a flood that is spread
 *       over hundreds of event loops has a low rate on each of them.
 * </ul>
 */
final class WriteAdmission {
  private static final long WINDOW_MILLIS = 100;
  private static final int HOT_WRITES_PER_WINDOW = 50;
  private static final long TARGET_WRITE_MILLIS = 50;

  /** Fewer writes in flight make smaller batches, which lowers the capacity itself. */
  private static final int MIN_WRITE_LIMIT = 256;

  static final int MAX_WRITE_LIMIT = 1_024;

  /** Far above the latency of a saturated group, so that small batches cannot cause it. */
  private static final long TARGET_COMMIT_MILLIS = 250;

  /** Above the concurrency of one ordinary client. */
  private static final int MIN_COMMIT_LIMIT = 16;

  private static final class PrefixLoad {
    private int writeCount;
    private int commitCount;
    private int offeredCount;
    private int previousOfferedCount;

    /** Returns whether anything remains to be remembered. */
    boolean startWindow() {
      previousOfferedCount = offeredCount;
      offeredCount = 0;
      return writeCount > 0 || commitCount > 0 || previousOfferedCount > HOT_WRITES_PER_WINDOW;
    }
  }

  private final Scheduler scheduler;
  private final Counter shedWrites;
  private final InFlightLimit writeLimit =
      new InFlightLimit(TARGET_WRITE_MILLIS, MIN_WRITE_LIMIT, MAX_WRITE_LIMIT);
  private final InFlightLimit commitLimit =
      new InFlightLimit(
          TARGET_COMMIT_MILLIS, MIN_COMMIT_LIMIT, RoutedWrites.MAX_PENDING_WRITE_COUNT);

  /** The prefixes that are hot, or have a write in flight or in this window. */
  private final Map<Integer, PrefixLoad> loadsByHash = new HashMap<>();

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
    PrefixLoad load = getLoad(key);
    boolean hot = Math.max(++load.offeredCount, load.previousOfferedCount) > HOT_WRITES_PER_WINDOW;
    boolean writeLimitReached = writeLimit.isReachedBy(load.writeCount);
    if (commitLimit.isReachedBy(load.commitCount) || (hot && writeLimitReached)) {
      shedWrites.increment();
      return null;
    }
    load.writeCount++;
    return () -> {
      load.writeCount--;
      if (hot) {
        writeLimit.recordLatency(startMillis, scheduler.getMillis());
      }
    };
  }

  /** Counts a mutation of {@code key} as waiting for its group, until the returned action runs. */
  Runnable beginCommit(ObjectKey key) {
    long startMillis = scheduler.getMillis();
    PrefixLoad load = getLoad(key);
    // Other prefixes may be in other groups, whose latency would hide the queue.
    boolean busy = ++load.commitCount > MIN_COMMIT_LIMIT / 2;
    return () -> {
      load.commitCount--;
      if (busy) {
        commitLimit.recordLatency(startMillis, scheduler.getMillis());
      }
    };
  }

  private PrefixLoad getLoad(ObjectKey key) {
    return loadsByHash.computeIfAbsent(KeyHashes.hashParent(key), _ -> new PrefixLoad());
  }

  private void startWindow(long nowMillis) {
    writeLimit.startWindow(nowMillis);
    commitLimit.startWindow(nowMillis);
    loadsByHash.values().removeIf(load -> !load.startWindow());
    windowStartMillis = nowMillis;
  }
}
