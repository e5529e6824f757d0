package dev.tessera.gateway.admission;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import dev.tessera.s3.S3Error;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sheds the requests that exceed the cluster's capacity, on one event loop. An {@link
 * InFlightLimit} applies to each of these:
 *
 * <ul>
 *   <li>A prefix's writes from admission to result, which covers the blob and metadata stages
 *       alike. It applies only at a high request rate, because it cannot tell slow clients from a
 *       queue.
 *   <li>A prefix's writes that wait only for the cluster. It applies at any rate, because a flood
 *       that is spread over hundreds of event loops has a low rate on each of them.
 *   <li>The waiting writes of all prefixes. Only a few of each prefix count, so that one flooded
 *       prefix does not get the others shed.
 *   <li>The reads that wait for their metadata.
 * </ul>
 *
 * <p>The last two do not apply on a saturated event loop. A rejection costs it nearly as much as a
 * response, and is retried, so shedding would replace most responses by rejections.
 */
public class Admission {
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

  private static final long TARGET_READ_MILLIS = 50;

  /** The last two limits apply only above this count, which exempts closed loops and bulk loads. */
  static final int MIN_GATEWAY_LIMIT = 4_096;

  /** Above the utilization at which a gateway starts to use another event loop. */
  private static final double SATURATED_UTILIZATION = 0.8;

  /** One such window suspends shedding at once, before the smoothed value has followed. */
  private static final double FULL_WINDOW_UTILIZATION = 0.9;

  /** Without smoothing, the clients' backoff after one window of shedding would cause the next. */
  private static final double UTILIZATION_SMOOTHING_MILLIS = 500;

  /** After this many unsaturated windows in a row, earlier windows no longer suspend shedding. */
  private static final int RECOVERY_WINDOW_COUNT = 3;

  /** Each prefix has its own limits, so that its latencies get no other prefix shed. */
  private static final class PrefixLoad {
    private final InFlightLimit writeLimit =
        new InFlightLimit(TARGET_WRITE_MILLIS, MIN_WRITE_LIMIT, MAX_WRITE_LIMIT);
    private final InFlightLimit waitLimit =
        new InFlightLimit(TARGET_WAIT_MILLIS, MIN_WAIT_LIMIT, MAX_WAIT_LIMIT);
    private int writeCount;
    private int waitCount;
    private int offeredCount;
    private int previousOfferedCount;

    /** Returns whether anything remains to be remembered. */
    boolean startWindow() {
      writeLimit.startWindow();
      waitLimit.startWindow();
      previousOfferedCount = offeredCount;
      offeredCount = 0;
      return writeCount > 0 || previousOfferedCount > HOT_WRITES_PER_WINDOW;
    }
  }

  /** The sums over a gateway's event loops, of which one may have all connections. */
  public static final class GatewayLoad {
    private final LongAdder readCount = new LongAdder();
    private final LongAdder totalWaitCount = new LongAdder();
  }

  private final Scheduler scheduler;
  private final LongSupplier busyClock;
  private final GatewayLoad gatewayLoad;
  private final Counter shedWrites;
  private final Counter shedReads;
  private final InFlightLimit totalWaitLimit =
      new InFlightLimit(TARGET_WAIT_MILLIS, MIN_WAIT_LIMIT, MAX_WAIT_LIMIT);
  private final InFlightLimit readLimit =
      new InFlightLimit(TARGET_READ_MILLIS, MIN_WAIT_LIMIT, MAX_WAIT_LIMIT);

  /** The prefixes that are hot, or have a write in flight or in this window. */
  private final Map<Integer, PrefixLoad> loadsByHash = new HashMap<>();

  private long windowStartMillis;
  private long windowStartBusyNanos;
  private double utilization;
  private long unsaturatedWindowCount;
  private int totalWaitCount;
  private int readCount;

  /**
   * All event loops of a gateway share {@code gatewayLoad}.
   *
   * @param busyClock returns the nanoseconds in which the event loop has had work
   */
  public Admission(
      Scheduler scheduler, LongSupplier busyClock, GatewayLoad gatewayLoad, MeterRegistry metrics) {
    this.busyClock = busyClock;
    this.windowStartBusyNanos = busyClock.getAsLong();
    this.gatewayLoad = gatewayLoad;
    this.shedReads = metrics.counter("tessera.reads.shed");
    this.scheduler = scheduler;
    this.shedWrites = metrics.counter("tessera.writes.shed");
    this.windowStartMillis = scheduler.getMillis();
  }

  /** Starts {@code read}, or fails with {@code SlowDown} if it is shed. */
  public <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> read) {
    long startMillis = advanceWindow();
    if (readLimit.isReachedBy(readCount) && allowsShedding(gatewayLoad.readCount)) {
      shedReads.increment();
      return CompletableFuture.failedFuture(
          S3Error.SLOW_DOWN.withMessage("Reduce the request rate."));
    }
    CompletableFuture<T> result = read.get();
    addReads(1);
    result.whenComplete((_, failure) -> {
      addReads(-1);
      // The timeouts of an unavailable group do not indicate a queue.
      if (failure == null || !(Futures.unwrap(failure) instanceof RpcException)) {
        readLimit.recordLatency(scheduler.getMillis() - startMillis);
      }
    });
    return result;
  }

  /** Returns null if a write to {@code key} is shed. Ask before storing any of its bytes. */
  public @Nullable WritePermit admitWrite(ObjectKey key) {
    long nowMillis = advanceWindow();
    PrefixLoad load = loadsByHash.computeIfAbsent(KeyHashes.hashParent(key), _ -> new PrefixLoad());
    boolean hot = Math.max(++load.offeredCount, load.previousOfferedCount) > HOT_WRITES_PER_WINDOW;
    boolean writeLimitReached = load.writeLimit.isReachedBy(load.writeCount);
    boolean totalLimitReached =
        totalWaitLimit.isReachedBy(totalWaitCount) && allowsShedding(gatewayLoad.totalWaitCount);
    if (load.waitLimit.isReachedBy(load.waitCount)
        || (hot && writeLimitReached)
        || totalLimitReached) {
      shedWrites.increment();
      return null;
    }
    load.writeCount++;
    return new Permit(load, hot, nowMillis);
  }

  private boolean allowsShedding(LongAdder gatewayWaitCount) {
    return utilization < SATURATED_UTILIZATION && gatewayWaitCount.sum() >= MIN_GATEWAY_LIMIT;
  }

  private void addReads(int count) {
    readCount += count;
    gatewayLoad.readCount.add(count);
  }

  private void addWaitingWrites(int count) {
    totalWaitCount += count;
    gatewayLoad.totalWaitCount.add(count);
  }

  /** Starts a window if one is due, and returns the current time. */
  private long advanceWindow() {
    long nowMillis = scheduler.getMillis();
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      List.of(totalWaitLimit, readLimit).forEach(InFlightLimit::startWindow);
      loadsByHash.values().removeIf(load -> !load.startWindow());
      long busyNanos = busyClock.getAsLong() - windowStartBusyNanos;
      utilization =
          (utilization * UTILIZATION_SMOOTHING_MILLIS + busyNanos / 1e6)
              / (UTILIZATION_SMOOTHING_MILLIS + (double) (nowMillis - windowStartMillis));
      double windowUtilization = busyNanos / 1e6 / (nowMillis - windowStartMillis);
      unsaturatedWindowCount =
          windowUtilization < SATURATED_UTILIZATION ? unsaturatedWindowCount + 1 : 0;
      if (windowUtilization > FULL_WINDOW_UTILIZATION) {
        utilization = Math.max(utilization, SATURATED_UTILIZATION);
      } else if (unsaturatedWindowCount >= RECOVERY_WINDOW_COUNT
          && utilization >= SATURATED_UTILIZATION) {
        utilization = windowUtilization;
      }
      windowStartBusyNanos += busyNanos;
      windowStartMillis = nowMillis;
    }
    return nowMillis;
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
        addWaitingWrites(waitPosition <= MIN_WAIT_LIMIT ? 1 : 0);
        waitStartMillis = scheduler.getMillis();
      }
    }

    @Override
    public void release(boolean succeeded) {
      load.writeCount--;
      if (waitPosition > 0) {
        addWaitingWrites(load.waitCount-- <= MIN_WAIT_LIMIT ? -1 : 0);
        if (succeeded && waitPosition <= MIN_WAIT_LIMIT) {
          totalWaitLimit.recordLatency(scheduler.getMillis() - waitStartMillis);
        }
      }
      if (hot) {
        load.writeLimit.recordLatency(scheduler.getMillis() - startMillis);
      }
      // The latency of a write with few others ahead of it indicates no queue.
      if (waitPosition > MIN_WAIT_LIMIT / 2) {
        load.waitLimit.recordLatency(scheduler.getMillis() - waitStartMillis);
      }
    }
  }
}
