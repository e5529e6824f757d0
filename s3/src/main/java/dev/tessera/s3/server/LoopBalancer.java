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
  private int lowPeriodCount;

  /**
   * The share of one period that each loop had work, the connections on which it finished a
   * request, and the rate of the whole server.
   */
  record Sample(double[] utilizations, long[] connectionCounts, long requestsPerSecond) {}

  LoopBalancer(int loopCount) {
    this.loopCount = loopCount;
    this.activeCount = loopCount;
    this.meanUtilizations = new double[loopCount];
    this.plan = new MovePlan(0, meanUtilizations, new long[loopCount], loopCount, 0);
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
    boolean busy = sample.requestsPerSecond() >= MIN_BUSY_REQUESTS_PER_SECOND;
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

  /** Measures the loops from one thread. */
  static final class Sampler {
    private final List<LoopState> loops;
    private final long[] busyNanos;
    private final long[] servedCounts;
    private long requestCount;
    private long sampleNanos = System.nanoTime();

    Sampler(List<LoopState> loops) {
      this.loops = loops;
      this.busyNanos = new long[loops.size()];
      this.servedCounts = new long[loops.size()];
    }

    Sample takeSample() {
      long periodNanos = Math.max(1, System.nanoTime() - sampleNanos);
      sampleNanos += periodNanos;
      long previousRequestCount = requestCount;
      requestCount = 0;
      double[] utilizations = new double[loops.size()];
      long[] connectionCounts = new long[loops.size()];
      for (int index = 0; index < loops.size(); index++) {
        long previousNanos = busyNanos[index];
        busyNanos[index] = loops.get(index).busyNanos.getAsLong();
        utilizations[index] = (double) (busyNanos[index] - previousNanos) / periodNanos;
        connectionCounts[index] = loops.get(index).getServedConnectionCount() - servedCounts[index];
        servedCounts[index] += connectionCounts[index];
        requestCount += loops.get(index).getRequestCount();
      }
      return new Sample(
          utilizations,
          connectionCounts,
          (requestCount - previousRequestCount) * 1_000_000_000 / periodNanos);
    }
  }
}
