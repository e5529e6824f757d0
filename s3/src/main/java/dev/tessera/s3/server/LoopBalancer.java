package dev.tessera.s3.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/**
 * Keeps the connections of a busy server on as few event loops as its load allows. A loop that is
 * mostly idle pays for a wake-up, cold caches and its own small batches with every request.
 */
final class LoopBalancer {
  static final long PERIOD_MILLIS = 50;

  /** An open loop exceeds this in its bursts, and a smaller closed loop never does. */
  private static final int MIN_PEAK_PENDING_COUNT = 80;

  private static final int PEAK_PERIOD_COUNT = 60;
  private static final double MAX_PENDING_SHARE = 0.4;
  private static final long MIN_BUSY_REQUESTS_PER_SECOND = 4_000;
  private static final double TARGET_UTILIZATION = 0.65;
  private static final double MAX_MEAN_UTILIZATION = 0.78;
  private static final double SATURATED_UTILIZATION = 0.93;
  private static final int SHRINK_PERIOD_COUNT = 10;

  private final int loopCount;
  private volatile int activeCount;
  private volatile boolean busy;
  private int lowPeriodCount;
  private int periodsSincePeak = PEAK_PERIOD_COUNT;

  /** The moving average of the share of connections that wait for a response. */
  private double pendingShare;

  /** The share of one period that each loop ran, and the load of the whole server. */
  record Sample(
      double[] utilizations, long requestsPerSecond, int connectionCount, long pendingCount) {}

  LoopBalancer(int loopCount) {
    this.loopCount = loopCount;
    this.activeCount = loopCount;
  }

  /**
   * Returns 0 unless the server is busy. Then it is 2 while few loops carry the load, which leaves
   * the most room in a request's latency, and otherwise 1.
   */
  int getPacingLevel() {
    return !busy ? 0 : 8 * activeCount <= 3 * loopCount ? 2 : 1;
  }

  /** Returns the loop for the next request of a connection. Callable from any thread. */
  int selectLoop(int homeIndex, int connectionHash) {
    int count = activeCount;
    return homeIndex < count ? homeIndex : Math.floorMod(connectionHash, count);
  }

  void addSample(Sample sample) {
    double total = 0;
    double highest = 0;
    for (double utilization : sample.utilizations()) {
      total += utilization;
      highest = Math.max(highest, utilization);
    }
    // In a closed loop nearly every connection has a request, and each delay lowers the rate.
    double share =
        Math.min(1, (double) sample.pendingCount() / Math.max(1, sample.connectionCount()));
    pendingShare += (share - pendingShare) / SHRINK_PERIOD_COUNT;
    periodsSincePeak =
        sample.pendingCount() >= MIN_PEAK_PENDING_COUNT
            ? 0
            : Math.min(periodsSincePeak + 1, PEAK_PERIOD_COUNT);
    boolean isLatencyBound =
        periodsSincePeak == PEAK_PERIOD_COUNT
            || (pendingShare > MAX_PENDING_SHARE && total < TARGET_UTILIZATION * loopCount);
    long minRate = busy ? MIN_BUSY_REQUESTS_PER_SECOND / 2 : MIN_BUSY_REQUESTS_PER_SECOND;
    busy = !isLatencyBound && sample.requestsPerSecond() >= minRate;
    int count = activeCount;
    boolean isLow = total < TARGET_UTILIZATION * (count - 1) && highest < MAX_MEAN_UTILIZATION;
    lowPeriodCount = isLow ? lowPeriodCount + 1 : 0;
    if (isLatencyBound) {
      count = loopCount;
    } else if (total > SATURATED_UTILIZATION * count) {
      count *= 2;
    } else if (total > MAX_MEAN_UTILIZATION * count || highest > SATURATED_UTILIZATION) {
      count++;
    } else if (busy && lowPeriodCount >= SHRINK_PERIOD_COUNT) {
      count--;
      lowPeriodCount = 0;
    }
    activeCount = Math.min(count, loopCount);
  }

  /** Measures the loops from one thread. */
  static final class Sampler {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final List<LoopState> loops;
    private final long[] cpuNanos;
    private long requestCount;
    private long sampleNanos = System.nanoTime();

    Sampler(List<LoopState> loops) {
      this.loops = loops;
      this.cpuNanos = new long[loops.size()];
    }

    Sample takeSample(int connectionCount) {
      long periodNanos = Math.max(1, System.nanoTime() - sampleNanos);
      sampleNanos += periodNanos;
      long previousRequestCount = requestCount;
      requestCount = 0;
      long pendingCount = 0;
      double[] utilizations = new double[loops.size()];
      for (int index = 0; index < loops.size(); index++) {
        long previousNanos = cpuNanos[index];
        cpuNanos[index] = threads.getThreadCpuTime(loops.get(index).threadId);
        utilizations[index] = (double) (cpuNanos[index] - previousNanos) / periodNanos;
        requestCount += loops.get(index).getRequestCount();
        pendingCount += loops.get(index).getPendingCount();
      }
      return new Sample(
          utilizations,
          (requestCount - previousRequestCount) * 1_000_000_000 / periodNanos,
          connectionCount,
          pendingCount);
    }
  }
}
