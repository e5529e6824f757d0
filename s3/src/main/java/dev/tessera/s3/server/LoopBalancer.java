package dev.tessera.s3.server;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/**
 * Keeps the connections of a busy server on as few event loops as its load allows, and loads those
 * equally. A loop that is mostly idle pays for a wake-up and cold caches with every request, and
 * the busiest loop sets the tail latency.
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

  /** The weight of a sample in a loop's mean utilization, and the gain of a {@link MovePlan}. */
  private static final double SMOOTHING_FACTOR = 0.25;

  private final int loopCount;
  private final double[] meanUtilizations;
  private int activeCount;
  private volatile MovePlan plan;
  private volatile int pacingLevel;
  private int lowPeriodCount;
  private int periodsSincePeak = PEAK_PERIOD_COUNT;

  /** The moving average of the share of the connections' time that one pacing level takes. */
  private double delayShare;

  /**
   * The share of one period that each loop had work, the connections on which it finished a
   * request, and the load of the whole server.
   */
  record Sample(
      double[] utilizations,
      long[] connectionCounts,
      long requestsPerSecond,
      long writesPerSecond,
      int connectionCount,
      long pendingCount) {}

  LoopBalancer(int loopCount) {
    this.loopCount = loopCount;
    this.activeCount = loopCount;
    this.meanUtilizations = new double[loopCount];
    this.plan = new MovePlan(0, meanUtilizations, new long[loopCount], loopCount, 0);
  }

  /**
   * Returns 0 unless the server is busy and a delay would not slow its clients down. It reaches 2
   * only while few loops carry the load, which leaves the most room in a request's latency.
   */
  int getPacingLevel() {
    return pacingLevel;
  }

  /** Returns the plan of the current period. Callable from any thread. */
  MovePlan getPlan() {
    return plan;
  }

  /** Returns a function from one connection's loop to the loop for its next request. */
  UnaryOperator<LoopState> createSelector(List<LoopState> loops) {
    return new UnaryOperator<>() {
      private long previousPeriod = plan.getPeriod() - 1;

      @Override
      public LoopState apply(LoopState current) {
        MovePlan latest = plan;
        if (latest.getPeriod() == previousPeriod) {
          return current;
        }

        current.countServedConnection();
        int index = latest.selectLoop(current.index, previousPeriod, ThreadLocalRandom.current());
        previousPeriod = latest.getPeriod();
        return loops.get(index);
      }
    };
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
    updatePlan(sample, Math.min(count, loopCount));
    boolean isPaced = busy && periodsSincePeak < PEAK_PERIOD_COUNT && delayShare <= MAX_DELAY_SHARE;
    pacingLevel = !isPaced ? 0 : 8 * count <= 3 * loopCount ? 2 : 1;
  }

  /** New loops get their whole share at once. The means then restart from the planned state. */
  private void updatePlan(Sample sample, int count) {
    long period = plan.getPeriod() + 1;
    if (count == activeCount) {
      for (int index = 0; index < loopCount; index++) {
        meanUtilizations[index] +=
            SMOOTHING_FACTOR * (sample.utilizations()[index] - meanUtilizations[index]);
      }
      plan =
          new MovePlan(
              period, meanUtilizations, sample.connectionCounts(), count, SMOOTHING_FACTOR);
    } else {
      activeCount = count;
      plan = new MovePlan(period, sample.utilizations(), sample.connectionCounts(), count, 1);
      double mean = Arrays.stream(sample.utilizations()).sum() / count;
      Arrays.setAll(meanUtilizations, index -> index < count ? mean : 0);
    }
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
    private final long[] servedCounts;
    private long requestCount;
    private long writeCount;
    private long sampleNanos = System.nanoTime();

    Sampler(List<LoopState> loops) {
      this.loops = loops;
      this.busyNanos = new long[loops.size()];
      this.servedCounts = new long[loops.size()];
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
      long[] connectionCounts = new long[loops.size()];
      for (int index = 0; index < loops.size(); index++) {
        long previousNanos = busyNanos[index];
        busyNanos[index] = loops.get(index).busyNanos.getAsLong();
        utilizations[index] = (double) (busyNanos[index] - previousNanos) / periodNanos;
        connectionCounts[index] = loops.get(index).getServedConnectionCount() - servedCounts[index];
        servedCounts[index] += connectionCounts[index];
        requestCount += loops.get(index).getRequestCount();
        writeCount += loops.get(index).getWriteCount();
        pendingCount += loops.get(index).getPendingCount();
      }
      return new Sample(
          utilizations,
          connectionCounts,
          (requestCount - previousRequestCount) * 1_000_000_000 / periodNanos,
          (writeCount - previousWriteCount) * 1_000_000_000 / periodNanos,
          connectionCount,
          pendingCount);
    }
  }
}
