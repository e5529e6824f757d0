package dev.tessera.rpc.batch;

import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;

/**
 * Derives the delay from a process's request rate and its number of peers (journal/batching.md).
 *
 * <p>With P peers, r requests/s and a delay t, a request costs up to 2P / (r t) packets and waits
 * in proportion to t. The sum of both costs is lowest if t grows with the square root of P / r.
 * Packets also congest the network, so t does not fall below a share of the measured latency.
 */
public final class AdaptiveBatchPolicy implements BatchPolicy {
  private static final long SAMPLE_PERIOD_MILLIS = 50;

  /** The delay if each peer gets 1,000 requests/s. */
  private static final double BASE_DELAY_NANOS = 4_500_000;

  /** The delay is at least this share of the mean latency. */
  private static final double MIN_LATENCY_SHARE = 0.25;

  /** A read can wait for three flushes, so a small cluster with short round trips needs this. */
  private static final long MAX_DELAY_NANOS_PER_PEER = 350_000;

  private static final long MAX_DELAY_NANOS = 12_000_000;

  /** A shorter delay saves less than the hand-off to a shared loop costs. */
  private static final long MIN_DELAY_NANOS = 200_000;

  /** Below this, a delay would mostly yield batches of one item. */
  private static final double MIN_REQUESTS_PER_PEER_AND_FLUSH = 0.5;

  /** Clients with up to this many concurrent requests are never delayed. */
  private static final int UNDELAYED_PENDING_COUNT = 64;

  /**
   * A flush collects at most this share of the concurrent requests beyond those. By Little's law,
   * that bounds the delay's share of the latency, and so the loss of a closed loop.
   */
  private static final double MAX_PENDING_SHARE = 0.16;

  /**
   * This share applies until a flush has {@link #SCARCE_REQUESTS_PER_PEER}, because the packets of
   * smaller ones congest the network for longer than the delay.
   */
  private static final double MAX_SCARCE_PENDING_SHARE = 0.4;

  private static final int SCARCE_REQUESTS_PER_PEER = 6;

  private static final int POLLS_PER_DELAY = 2;
  private static final long MAX_POLL_PERIOD_NANOS = 1_000_000;

  /** A peak of the pending requests counts for one to two of these periods. */
  private static final long PEAK_PERIOD_MILLIS = 1_000;

  private static final double MEAN_HALF_LIFE_MILLIS = 100;
  private static final double MAX_IDLE_REQUESTS_PER_SECOND = 1_000;

  /** With so few peers, the requests of one iteration share their calls. */
  private static final int MAX_FEW_PEER_COUNT = 8;

  private final List<RequestMeter> meters = new CopyOnWriteArrayList<>();
  private long lastStartCount;
  private long lastSampleMillis;
  private double requestsPerSecond;
  private double meanPendingCount;
  private long peakStartMillis;
  private int currentPeakCount;
  private int previousPeakCount;

  /** Whether the sample period has had over {@link #UNDELAYED_PENDING_COUNT} requests at once. */
  private volatile boolean hasManyPendingRequests;

  private volatile long delayNanos;
  private volatile boolean areCallsCheap = true;

  /** Samples the load on {@code scheduler} from now on. */
  public void start(Scheduler scheduler, IntSupplier peerCount, MeterRegistry metrics) {
    Gauge.builder("tessera.batch.delay.seconds", () -> delayNanos / 1e9).register(metrics);
    lastSampleMillis = scheduler.getMillis();
    peakStartMillis = lastSampleMillis;
    scheduler.scheduleRepeating(
        SAMPLE_PERIOD_MILLIS, () -> sampleLoad(scheduler.getMillis(), peerCount.getAsInt()));
  }

  @Override
  public long getDelayNanos() {
    return delayNanos;
  }

  /** Returns the period with which the callers' event loops may poll, or 0. */
  public long getPollPeriodNanos() {
    return Math.min(MAX_POLL_PERIOD_NANOS, delayNanos / POLLS_PER_DELAY);
  }

  @Override
  public boolean areCallsCheap() {
    return areCallsCheap;
  }

  @Override
  public RequestMeter createMeter() {
    RequestMeter meter = new RequestMeter(this::checkPendingCount);
    meters.add(meter);
    return meter;
  }

  /**
   * The event loops reach their peaks at different times, so the sum of those peaks exceeds the
   * number of concurrent requests. A counter for all loops would be contended.
   */
  private void checkPendingCount() {
    if (!hasManyPendingRequests) {
      int pendingCount = 0;
      for (RequestMeter meter : meters) {
        pendingCount += meter.getPendingCount();
      }
      if (pendingCount > UNDELAYED_PENDING_COUNT) {
        hasManyPendingRequests = true;
      }
    }
  }

  private void sampleLoad(long nowMillis, int peerCount) {
    long startCount = 0;
    int pendingCount = 0;
    int peakCount = 0;
    for (RequestMeter meter : meters) {
      startCount += meter.getStartCount();
      pendingCount += meter.getPendingCount();
      peakCount += meter.takePeakPendingCount();
    }
    if (!hasManyPendingRequests && pendingCount <= UNDELAYED_PENDING_COUNT) {
      peakCount = Math.min(peakCount, UNDELAYED_PENDING_COUNT);
    }
    hasManyPendingRequests = false;
    long elapsedMillis = Math.max(1, nowMillis - lastSampleMillis);
    double sampledRate = 1_000.0 * (startCount - lastStartCount) / elapsedMillis;
    lastStartCount = startCount;
    lastSampleMillis = nowMillis;
    double sampleWeight = 1 - Math.pow(0.5, elapsedMillis / MEAN_HALF_LIFE_MILLIS);
    requestsPerSecond += sampleWeight * (sampledRate - requestsPerSecond);
    meanPendingCount += sampleWeight * (pendingCount - meanPendingCount);
    if (nowMillis - peakStartMillis >= PEAK_PERIOD_MILLIS) {
      peakStartMillis = nowMillis;
      previousPeakCount = currentPeakCount;
      currentPeakCount = 0;
    }
    currentPeakCount = Math.max(currentPeakCount, peakCount);
    int peakPendingCount = Math.max(previousPeakCount, currentPeakCount);
    areCallsCheap =
        requestsPerSecond < MAX_IDLE_REQUESTS_PER_SECOND || peerCount <= MAX_FEW_PEER_COUNT;
    delayNanos =
        computeDelayNanos(
            requestsPerSecond, Math.max(1, peerCount), meanPendingCount, peakPendingCount);
  }

  static long computeDelayNanos(
      double requestsPerSecond, int peerCount, double meanPendingCount, double peakPendingCount) {
    double nanosPerRequest = 1e9 / Math.max(1, requestsPerSecond);
    double optimalNanos =
        Math.max(
            BASE_DELAY_NANOS * Math.sqrt(peerCount * nanosPerRequest / 1e6),
            MIN_LATENCY_SHARE * meanPendingCount * nanosPerRequest);
    double delayableCount = peakPendingCount - UNDELAYED_PENDING_COUNT;
    double maxRequestsPerFlush =
        Math.min(
            MAX_SCARCE_PENDING_SHARE * delayableCount,
            Math.max(
                MAX_PENDING_SHARE * delayableCount, SCARCE_REQUESTS_PER_PEER * (double) peerCount));
    double closedLoopLimitNanos = maxRequestsPerFlush * nanosPerRequest;
    long nanos =
        Math.min(
            Math.round(Math.min(optimalNanos, closedLoopLimitNanos)),
            Math.min(MAX_DELAY_NANOS, peerCount * MAX_DELAY_NANOS_PER_PEER));
    boolean fillsBatches = nanos >= MIN_REQUESTS_PER_PEER_AND_FLUSH * peerCount * nanosPerRequest;
    return nanos >= MIN_DELAY_NANOS && fillsBatches ? nanos : 0;
  }
}
