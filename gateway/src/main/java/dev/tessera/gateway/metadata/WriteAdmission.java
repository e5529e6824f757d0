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
 *   <li>Writes from admission to result, which covers the blob and metadata stages alike. It
 *       applies only at a high request rate, because it cannot tell slow clients from a queue.
 *   <li>Writes that wait only for the cluster. It applies at any rate, because a flood that is
 *       spread over hundreds of event loops has a low rate on each of them.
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
  private static final long TARGET_WAIT_MILLIS = 250;

  /** Above the concurrency of one ordinary client. */
  private static final int MIN_WAIT_LIMIT = 16;

  private static final int MAX_WAIT_LIMIT = 32_768;

  private static final class PrefixLoad {
    private int writeCount;
    private int waitCount;
    private int offeredCount;
    private int previousOfferedCount;

    /** Returns whether anything remains to be remembered. */
    boolean startWindow() {
      previousOfferedCount = offeredCount;
      offeredCount = 0;
      return writeCount > 0 || previousOfferedCount > HOT_WRITES_PER_WINDOW;
    }
  }

  private final Scheduler scheduler;
  private final Counter shedWrites;
  private final InFlightLimit writeLimit =
      new InFlightLimit(TARGET_WRITE_MILLIS, MIN_WRITE_LIMIT, MAX_WRITE_LIMIT);
  private final InFlightLimit waitLimit =
      new InFlightLimit(TARGET_WAIT_MILLIS, MIN_WAIT_LIMIT, MAX_WAIT_LIMIT);

  /** The prefixes that are hot, or have a write in flight or in this window. */
  private final Map<Integer, PrefixLoad> loadsByHash = new HashMap<>();

  private long windowStartMillis;

  WriteAdmission(Scheduler scheduler, MeterRegistry metrics) {
    this.scheduler = scheduler;
    this.shedWrites = metrics.counter("tessera.writes.shed");
    this.windowStartMillis = scheduler.getMillis();
  }

  /** Returns null if the write is shed. */
  @Nullable WritePermit admitWrite(ObjectKey key) {
    long nowMillis = scheduler.getMillis();
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      startWindow(nowMillis);
    }
    PrefixLoad load = loadsByHash.computeIfAbsent(KeyHashes.hashParent(key), _ -> new PrefixLoad());
    boolean hot = Math.max(++load.offeredCount, load.previousOfferedCount) > HOT_WRITES_PER_WINDOW;
    boolean writeLimitReached = writeLimit.isReachedBy(load.writeCount);
    if (waitLimit.isReachedBy(load.waitCount) || (hot && writeLimitReached)) {
      shedWrites.increment();
      return null;
    }
    load.writeCount++;
    return new Permit(load, hot, nowMillis);
  }

  private void startWindow(long nowMillis) {
    writeLimit.startWindow();
    waitLimit.startWindow();
    loadsByHash.values().removeIf(load -> !load.startWindow());
    windowStartMillis = nowMillis;
  }

  private final class Permit implements WritePermit {
    private final PrefixLoad load;
    private final boolean hot;
    private final long startMillis;
    private long waitStartMillis;

    /** The prefix's {@code waitCount} with this write, or 0 before {@link #beginWait}. */
    private int waitPosition;

    Permit(PrefixLoad load, boolean hot, long startMillis) {
      this.load = load;
      this.hot = hot;
      this.startMillis = startMillis;
    }

    @Override
    public void beginWait() {
      if (waitPosition == 0) {
        waitPosition = ++load.waitCount;
        waitStartMillis = scheduler.getMillis();
      }
    }

    @Override
    public void release() {
      load.writeCount--;
      load.waitCount -= waitPosition > 0 ? 1 : 0;
      if (hot) {
        writeLimit.recordLatency(scheduler.getMillis() - startMillis);
      }
      // Other prefixes may be in other groups, whose latency would hide the queue.
      if (waitPosition > MIN_WAIT_LIMIT / 2) {
        waitLimit.recordLatency(scheduler.getMillis() - waitStartMillis);
      }
    }
  }
}
