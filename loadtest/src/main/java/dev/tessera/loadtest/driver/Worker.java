package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.client.CallListener;
import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.driver.ArrivalQueues.InFlightCounts;
import dev.tessera.loadtest.workload.Request;
import dev.tessera.loadtest.workload.RequestClass;
import dev.tessera.loadtest.workload.RequestSource;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Paces the requests of one event loop, on which every method runs. In an open loop, the time in
 * the backlog counts as latency.
 */
final class Worker {
  /** Arrivals closer together than this share a timer event. */
  private static final long MIN_TIMER_NANOS = 100_000;

  private static final long IDLE_RETRY_NANOS = 1_000_000;
  private static final int MAX_SKIPPED_REQUEST_COUNT = 64;

  final EventLoop eventLoop;
  final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final CallSender client;
  private final RequestSource source;
  private final RandomGenerator random;
  private final int connectionLimit;

  private final @Nullable History history;
  private Statistics statistics = new Statistics();
  private boolean isOpenLoop;

  private ArrivalQueues queues;
  private final InFlightCounts inFlight = new InFlightCounts();
  private long scheduleStartNanos;
  private @Nullable Future<?> timer;
  private long timerNanos;
  private boolean isStopped;
  private boolean isSendScheduled;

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

    this.history = history;
    this.queues = new ArrivalQueues(source, 0, connectionLimit, 0, random);
  }

  /** Starts or restarts the arrival schedule, with no backlog and empty statistics. */
  void restartSchedule(double ratePerConnection) {
    double rate = ratePerConnection * connectionLimit;
    isOpenLoop = rate > 0;
    statistics = new Statistics();
    scheduleStartNanos = System.nanoTime();
    queues = new ArrivalQueues(source, rate, connectionLimit, scheduleStartNanos, random);
    sendDueRequests();
  }

  /** Sends nothing new. {@link #finished} completes once the requests in flight have ended. */
  void stop() {
    if (!isStopped) {
      statistics.unsentCount += queues.estimateBacklog(inFlight, System.nanoTime());
    }
    isStopped = true;
    client.cancelThrottledCalls();
    sendDueRequests();
  }

  Statistics drainStatistics() {
    Statistics drained = statistics;
    statistics = new Statistics();
    return drained;
  }

  private void sendDueRequests() {
    int skippedRequestCount = 0;
    while (inFlight.totalCount < connectionLimit && !isStopped && !source.isExhausted()) {
      Request request;
      long intendedStartNanos;
      if (isOpenLoop) {
        RequestClass requestClass = queues.selectClass(inFlight);
        Arrivals arrivals = queues.getArrivals(requestClass);
        intendedStartNanos = arrivals.getNextNanos();
        long nowNanos = System.nanoTime();
        if (intendedStartNanos - nowNanos > 0) {
          setTimer(nowNanos, Math.max(intendedStartNanos - nowNanos, MIN_TIMER_NANOS));
          return;
        }
        arrivals.skipToNextArrival();
        request = source.createRequest(requestClass);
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
    if (inFlight.totalCount == 0) {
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
    inFlight.addRequests(request.getOperation().getRequestClass(), 1);
    client.sendCall(
        request,
        excludedEndpointIndex,
        new CallListener() {
          private boolean hasCountedBytes;

          @Override
          public void onThrottledTransfer(int byteCount) {
            hasCountedBytes = true;
            statistics.getOperation(request.getOperation()).byteCount += byteCount;
          }

          @Override
          public void onTlsHandshake(boolean isResumed) {
            statistics.handshakeCount++;
            statistics.resumedHandshakeCount += isResumed ? 1 : 0;
          }

          @Override
          public void onCancellation() {
            releaseConnection(request);
            sendDueRequests();
          }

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
            if (isSuccess && !hasCountedBytes) {
              statistics.getOperation(request.getOperation()).byteCount += request.getByteCount();
            }
            endRequest(request, intendedStartNanos, endpointIndex, isSuccess);
          }
        });
  }

  private void releaseConnection(Request request) {
    inFlight.addRequests(request.getOperation().getRequestClass(), -1);
  }

  private void endRequest(
      Request request, long intendedStartNanos, int endpointIndex, boolean isSuccess) {
    long nowNanos = System.nanoTime();
    releaseConnection(request);
    // A request from the warm-up counts only with its time inside the measurement.
    long latencyNanos = Math.min(nowNanos - intendedStartNanos, nowNanos - scheduleStartNanos);
    if (request.isRead()) {
      statistics.longestReadNanos = Math.max(statistics.longestReadNanos, latencyNanos);
      if (isOpenLoop && latencyNanos >= ReadOutage.MIN_NANOS) {
        statistics.readOutages.merge(
            request.findWriteOverlap(intendedStartNanos),
            ReadOutage.of(latencyNanos),
            ReadOutage::mergeWith);
      }
    } else {
      statistics.longestWriteNanos = Math.max(statistics.longestWriteNanos, latencyNanos);
    }
    Statistics.OperationStatistics operation = statistics.getOperation(request.getOperation());
    if (isSuccess) {
      operation.latencyMicros.recordValue(latencyNanos / 1000);
      operation.objectCount += request.getObjectCount();
      Request followUp = isStopped ? null : source.createFollowUp(request);
      if (followUp != null) {
        sendRequest(followUp, nowNanos, endpointIndex);
      }
    } else {
      operation.failedCount++;
      source.onFailure();
    }
    if (!isSendScheduled) {
      isSendScheduled = true;
      eventLoop.execute(this::sendAfterResponses);
    }
  }

  /** Runs after all responses of one poll, so that each path's code stays in the CPU's caches. */
  private void sendAfterResponses() {
    isSendScheduled = false;
    sendDueRequests();
  }
}
