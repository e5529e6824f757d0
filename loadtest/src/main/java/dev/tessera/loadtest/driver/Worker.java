package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.client.CallListener;
import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.workload.Request;
import dev.tessera.loadtest.workload.RequestSource;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Paces the requests of one event loop, on which every method runs. In an open loop, the time in
 * the backlog counts as latency. Reads and writes arrive as two independent Poisson processes,
 * whose sum is one, and writes cannot take every connection, so that slow writes do not delay
 * reads.
 */
final class Worker {
  /** Arrivals closer together than this share a timer event. */
  private static final long MIN_TIMER_NANOS = 100_000;

  private static final long IDLE_RETRY_NANOS = 1_000_000;
  private static final int MAX_SKIPPED_REQUEST_COUNT = 64;
  private static final double MAX_WRITE_SHARE_OF_CONNECTIONS = 0.75;

  final EventLoop eventLoop;
  final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final CallSender client;
  private final RequestSource source;
  private final RandomGenerator random;
  private final int connectionLimit;
  private final int writeConnectionLimit;

  private final @Nullable History history;
  private Statistics statistics = new Statistics();
  private boolean isOpenLoop;

  /** All arrivals, unless the source mixes reads and writes. */
  private Arrivals readArrivals;

  private Arrivals writeArrivals;
  private int inFlightCount;
  private int inFlightWriteCount;
  private long scheduleStartNanos;
  private @Nullable Future<?> timer;
  private long timerNanos;
  private boolean isStopped;

  Worker(
      EventLoop eventLoop,
      CallSender client,
      RequestSource source,
      RandomGenerator random,
      int connectionLimit,
      @Nullable History history) {
    this.eventLoop = eventLoop;
    this.client = client;
    this.source = source;
    this.random = random;
    this.connectionLimit = connectionLimit;

    this.writeConnectionLimit =
        Math.max(1, (int) (connectionLimit * MAX_WRITE_SHARE_OF_CONNECTIONS));
    this.history = history;
    this.readArrivals = new Arrivals(0, 0, random);
    this.writeArrivals = readArrivals;
  }

  /** Starts or restarts the arrival schedule, with no backlog and empty statistics. */
  void restartSchedule(double ratePerConnection) {
    double rate = ratePerConnection * connectionLimit;
    double writeRate = rate * source.getMixedWriteShare();
    isOpenLoop = rate > 0;
    statistics = new Statistics();
    scheduleStartNanos = System.nanoTime();
    readArrivals = new Arrivals(rate - writeRate, scheduleStartNanos, random);
    writeArrivals = new Arrivals(writeRate, scheduleStartNanos, random);
    sendDueRequests();
  }

  /** Sends nothing new. {@link #finished} completes once the requests in flight have ended. */
  void stop() {
    long nowNanos = System.nanoTime();
    if (!isStopped && inFlightCount == connectionLimit) {
      statistics.unsentCount += readArrivals.estimateBacklog(nowNanos);
    }
    if (!isStopped && (inFlightCount == connectionLimit || !canSendWrite())) {
      statistics.unsentCount += writeArrivals.estimateBacklog(nowNanos);
    }
    isStopped = true;
    sendDueRequests();
  }

  Statistics drainStatistics() {
    Statistics drained = statistics;
    statistics = new Statistics();
    return drained;
  }

  private boolean canSendWrite() {
    return inFlightWriteCount < writeConnectionLimit;
  }

  private void sendDueRequests() {
    int skippedRequestCount = 0;
    while (inFlightCount < connectionLimit && !isStopped && !source.isExhausted()) {
      Request request;
      long intendedStartNanos;
      if (isOpenLoop) {
        boolean isWrite =
            canSendWrite() && writeArrivals.getNextNanos() - readArrivals.getNextNanos() < 0;
        Arrivals arrivals = isWrite ? writeArrivals : readArrivals;
        intendedStartNanos = arrivals.getNextNanos();
        long nowNanos = System.nanoTime();
        if (intendedStartNanos - nowNanos > 0) {
          setTimer(nowNanos, Math.max(intendedStartNanos - nowNanos, MIN_TIMER_NANOS));
          return;
        }
        arrivals.skipToNextArrival();
        request = source.createRequest(isWrite);
        if (request != null && request.isRead()) {
          statistics.readSendDelayMicros.recordValue((nowNanos - intendedStartNanos) / 1000);
        }
      } else {
        request = source.createRequest();
        intendedStartNanos = System.nanoTime();
      }
      if (request != null) {
        sendRequest(request, intendedStartNanos, S3Client.NO_ENDPOINT);
      } else if (++skippedRequestCount == MAX_SKIPPED_REQUEST_COUNT) {
        setTimer(System.nanoTime(), IDLE_RETRY_NANOS);
        return;
      }
    }
    if (inFlightCount == 0) {
      finished.complete(null);
    }
  }

  /** Keeps a timer that fires no later than the new one. */
  private void setTimer(long nowNanos, long delayNanos) {
    if (timer != null) {
      if (timerNanos - (nowNanos + delayNanos) <= MIN_TIMER_NANOS) {
        return;
      }
      timer.cancel(false);
    }
    timerNanos = nowNanos + delayNanos;
    timer =
        eventLoop.schedule(
            () -> {
              timer = null;
              sendDueRequests();
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }

  private void sendRequest(Request request, long intendedStartNanos, int excludedEndpointIndex) {
    inFlightCount++;
    inFlightWriteCount += request.isRead() ? 0 : 1;
    client.sendCall(
        request,
        excludedEndpointIndex,
        new CallListener() {
          @Override
          public void onAttemptEnd(
              int endpointIndex, long startNanos, String result, boolean isSuccess) {
            if (!isSuccess) {
              statistics.failedAttempts.merge(result, 1L, Long::sum);
            }
            if (history != null) {
              history.recordAttempt(request, endpointIndex, startNanos, result, isSuccess);
            }
          }

          @Override
          public void onCallEnd(int endpointIndex, boolean isSuccess) {
            endRequest(request, intendedStartNanos, endpointIndex, isSuccess);
          }
        });
  }

  private void endRequest(
      Request request, long intendedStartNanos, int endpointIndex, boolean isSuccess) {
    long nowNanos = System.nanoTime();
    inFlightCount--;
    inFlightWriteCount -= request.isRead() ? 0 : 1;
    // A request from the warm-up counts only with its time inside the measurement.
    long latencyNanos = Math.min(nowNanos - intendedStartNanos, nowNanos - scheduleStartNanos);
    statistics.longestRequestNanos = Math.max(statistics.longestRequestNanos, latencyNanos);
    Statistics.OperationStatistics operation = statistics.getOperation(request.getOperation());
    if (isSuccess) {
      operation.latencyMicros.recordValue(latencyNanos / 1000);
      operation.byteCount += request.getByteCount();
      operation.objectCount += request.getObjectCount();
      Request followUp = isStopped ? null : source.createFollowUp(request);
      if (followUp != null) {
        sendRequest(followUp, nowNanos, endpointIndex);
      }
    } else {
      operation.failedCount++;
      source.onFailure();
    }
    sendDueRequests();
  }
}
