package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.client.CallListener;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.workload.Request;
import dev.tessera.loadtest.workload.RequestSource;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Paces the requests of one event loop, on which every method runs. The open-loop backlog takes no
 * memory: it is the distance from the next arrival time to now, and it counts as latency.
 */
final class Worker {
  /** Arrivals closer together than this share a timer event. */
  private static final long MIN_TIMER_NANOS = 100_000;

  private static final long IDLE_RETRY_NANOS = 1_000_000;
  private static final int MAX_SKIPPED_REQUEST_COUNT = 64;

  final EventLoop eventLoop;
  final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final S3Client client;
  private final RequestSource source;
  private final RandomGenerator random;
  private final int connectionLimit;

  private final @Nullable History history;
  private Statistics statistics = new Statistics();
  private double meanArrivalGapNanos;
  private int inFlightCount;
  private long scheduleStartNanos;
  private long nextArrivalNanos;
  private boolean isTimerSet;
  private boolean isStopped;

  Worker(
      EventLoop eventLoop,
      S3Client client,
      RequestSource source,
      RandomGenerator random,
      int connectionLimit,
      @Nullable History history) {
    this.eventLoop = eventLoop;
    this.client = client;
    this.source = source;
    this.random = random;
    this.connectionLimit = connectionLimit;

    this.history = history;
  }

  /** Starts or restarts the arrival schedule, with no backlog and empty statistics. */
  void restartSchedule(double ratePerConnection) {
    meanArrivalGapNanos = ratePerConnection == 0 ? 0 : 1e9 / (ratePerConnection * connectionLimit);
    statistics = new Statistics();
    scheduleStartNanos = System.nanoTime();
    nextArrivalNanos = scheduleStartNanos + drawArrivalGapNanos();
    sendDueRequests();
  }

  /** Sends nothing new. {@link #finished} completes once the requests in flight have ended. */
  void stop() {
    long backlogNanos = System.nanoTime() - nextArrivalNanos;
    if (isOpenLoop() && !isStopped && inFlightCount == connectionLimit && backlogNanos > 0) {
      statistics.unsentCount += (long) (backlogNanos / meanArrivalGapNanos);
    }
    isStopped = true;
    sendDueRequests();
  }

  Statistics drainStatistics() {
    Statistics drained = statistics;
    statistics = new Statistics();
    return drained;
  }

  private boolean isOpenLoop() {
    return meanArrivalGapNanos > 0;
  }

  private long drawArrivalGapNanos() {
    return Math.round(random.nextExponential() * meanArrivalGapNanos);
  }

  private void sendDueRequests() {
    int skippedRequestCount = 0;
    while (inFlightCount < connectionLimit && !isStopped && !source.isExhausted()) {
      long intendedStartNanos = nextArrivalNanos;
      if (isOpenLoop()) {
        long delayNanos = nextArrivalNanos - System.nanoTime();
        if (delayNanos > 0) {
          setTimer(Math.max(delayNanos, MIN_TIMER_NANOS));
          return;
        }
        nextArrivalNanos += drawArrivalGapNanos();
      }
      Request request = source.createRequest();
      if (request != null) {
        sendRequest(
            request, isOpenLoop() ? intendedStartNanos : System.nanoTime(), S3Client.NO_ENDPOINT);
      } else if (++skippedRequestCount == MAX_SKIPPED_REQUEST_COUNT) {
        setTimer(IDLE_RETRY_NANOS);
        return;
      }
    }
    if (inFlightCount == 0) {
      finished.complete(null);
    }
  }

  private void setTimer(long delayNanos) {
    if (!isTimerSet) {
      isTimerSet = true;
      eventLoop.schedule(
          () -> {
            isTimerSet = false;
            sendDueRequests();
          },
          delayNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private void sendRequest(Request request, long intendedStartNanos, int excludedEndpointIndex) {
    inFlightCount++;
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
