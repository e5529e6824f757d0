package dev.tessera.s3.server;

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

  // What each pacing level adds to a request's latency: one polling period, or one write tick.
  private static final double READ_DELAY_SECONDS = 0.0005;
  private static final double WRITE_DELAY_SECONDS = 0.005;

  /**
   * One pacing level may take this share of the connections' time. That bounds the loss of a client
   * that sends its next request only after a response.
   */
  private static final double MAX_DELAY_SHARE = 0.04;

  private static final long MIN_BUSY_REQUESTS_PER_SECOND = 4_000;
  private static final double TARGET_UTILIZATION = 0.65;
  private static final double MAX_MEAN_UTILIZATION = 0.78;
  private static final double SATURATED_UTILIZATION = 0.93;
  private static final int SHRINK_PERIOD_COUNT = 10;

  private final int loopCount;
  private volatile int activeCount;
  private volatile int pacingLevel;
  private int lowPeriodCount;
  private int periodsSincePeak = PEAK_PERIOD_COUNT;

  /** The moving average of the share of the connections' time that one pacing level takes. */
  private double delayShare;

  /** The share of one period that each loop had work, and the load of the whole server. */
  record Sample(
      double[] utilizations,
      long requestsPerSecond,
      long writesPerSecond,
      int connectionCount,
      long pendingCount) {}

  LoopBalancer(int loopCount) {
    this.loopCount = loopCount;
    this.activeCount = loopCount;
  }

  /**
   * Returns 0 unless the server is busy and a delay would not slow its clients down. It reaches 2
   * only while few loops carry the load, which leaves the most room in a request's latency.
   */
  int getPacingLevel() {
    return pacingLevel;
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
    recordDemand(sample);
    long minRate = MIN_BUSY_REQUESTS_PER_SECOND / (pacingLevel > 0 ? 2 : 1);
    boolean busy = sample.requestsPerSecond() >= minRate;
    int count = activeCount;
    boolean isLow = total < TARGET_UTILIZATION * (count - 1) && highest < MAX_MEAN_UTILIZATION;
    lowPeriodCount = isLow ? lowPeriodCount + 1 : 0;
    if (total > SATURATED_UTILIZATION * count) {
      count *= 2;
    } else if (total > MAX_MEAN_UTILIZATION * count || highest > SATURATED_UTILIZATION) {
      count++;
    } else if (busy && lowPeriodCount >= SHRINK_PERIOD_COUNT) {
      count--;
      lowPeriodCount = 0;
    }
    activeCount = Math.min(count, loopCount);
    boolean isPaced = busy && periodsSincePeak < PEAK_PERIOD_COUNT && delayShare <= MAX_DELAY_SHARE;
    pacingLevel = !isPaced ? 0 : 8 * count <= 3 * loopCount ? 2 : 1;
  }

  private void recordDemand(Sample sample) {
    double delayedCount =
        READ_DELAY_SECONDS * (sample.requestsPerSecond() - sample.writesPerSecond())
            + WRITE_DELAY_SECONDS * sample.writesPerSecond();
    double share = Math.min(1, delayedCount / Math.max(1, sample.connectionCount()));
    delayShare += (share - delayShare) / SHRINK_PERIOD_COUNT;
    periodsSincePeak =
        sample.pendingCount() >= MIN_PEAK_PENDING_COUNT
            ? 0
            : Math.min(periodsSincePeak + 1, PEAK_PERIOD_COUNT);
  }

  /** Measures the loops from one thread. */
  static final class Sampler {

    private final List<LoopState> loops;
    private final long[] busyNanos;
    private long requestCount;
    private long writeCount;
    private long sampleNanos = System.nanoTime();

    Sampler(List<LoopState> loops) {
      this.loops = loops;
      this.busyNanos = new long[loops.size()];
    }

    Sample takeSample(int connectionCount) {
      long periodNanos = Math.max(1, System.nanoTime() - sampleNanos);
      sampleNanos += periodNanos;
      long previousRequestCount = requestCount;
      long previousWriteCount = writeCount;
      requestCount = 0;
      writeCount = 0;
      long pendingCount = 0;
      double[] utilizations = new double[loops.size()];
      for (int index = 0; index < loops.size(); index++) {
        long previousNanos = busyNanos[index];
        busyNanos[index] = loops.get(index).busyNanos.getAsLong();
        utilizations[index] = (double) (busyNanos[index] - previousNanos) / periodNanos;
        requestCount += loops.get(index).getRequestCount();
        writeCount += loops.get(index).getWriteCount();
        pendingCount += loops.get(index).getPendingCount();
      }
      return new Sample(
          utilizations,
          (requestCount - previousRequestCount) * 1_000_000_000 / periodNanos,
          (writeCount - previousWriteCount) * 1_000_000_000 / periodNanos,
          connectionCount,
          pendingCount);
    }
  }
}
