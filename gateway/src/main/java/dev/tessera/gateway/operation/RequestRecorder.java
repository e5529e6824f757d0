package dev.tessera.gateway.operation;

import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.session.Session;
import dev.tessera.gateway.trace.SlowRequestLog;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.trace.StageMetrics;
import dev.tessera.s3.Operation;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.Exchange;
import dev.tessera.s3.server.S3Response;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the requests of one event loop in the metrics and the logs. */
public final class RequestRecorder {
  private static final Logger ACCESS_LOG = LoggerFactory.getLogger("dev.tessera.access");
  private static final Duration[] LATENCY_BUCKETS =
      IntStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry metrics;
  private final boolean accessLog;
  private final SlowRequestLog slowRequests;
  private final StageMetrics readStages;
  private final StageMetrics writeStages;
  private final @Nullable Sampler sampler;
  private final Map<TimerKey, Timer> timers = new HashMap<>();

  private record TimerKey(@Nullable Operation operation, int status) {}

  /** Receives a random one in {@code period} requests. */
  public record Sampler(int period, Consumer<RequestSample> consumer) {}

  public RequestRecorder(
      MeterRegistry metrics,
      boolean accessLog,
      SlowRequestLog slowRequests,
      @Nullable Sampler sampler) {
    this.slowRequests = slowRequests;
    readStages = new StageMetrics(metrics, "read");
    writeStages = new StageMetrics(metrics, "write");
    this.sampler = sampler;
    this.metrics = metrics;
    this.accessLog = accessLog;
  }

  /** Records a response at its first byte. {@code request} is null if it could not be parsed. */
  void recordResponse(
      Exchange exchange, @Nullable Request request, S3Response response, long elapsedNanos) {
    TimerKey key = new TimerKey(request == null ? null : request.operation, response.getStatus());
    Timer timer = timers.get(key);
    if (timer == null) {
      timer = createTimer(key);
      timers.put(key, timer);
    }
    timer.record(elapsedNanos, TimeUnit.NANOSECONDS);
    if (sampler != null
        && request != null
        && (request.accessKey != null || request.isPublicRead())
        && request.operation != null
        && !request.head.bucket().isEmpty()
        && ThreadLocalRandom.current().nextInt(sampler.period) == 0) {
      sampler.consumer.accept(createSample(request, response));
    }
    if (request != null) {
      long nowNanos = System.nanoTime();
      request.trace.enterStage(Stage.PROCESSING, nowNanos);
      HttpMethod method = request.head.method();
      boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
      (isRead ? readStages : writeStages).recordTrace(request.trace);
      if (SlowRequestLog.isSlow(request.trace)) {
        slowRequests.logRequest(
            request.trace,
            nowNanos,
            () -> describeRequest(exchange, request, key, response, elapsedNanos));
      }
    }
    if (accessLog) {
      ACCESS_LOG.info(describeRequest(exchange, request, key, response, elapsedNanos));
    }
  }

  private static RequestSample createSample(Request request, S3Response response) {
    S3Request head = request.head;
    Session session = request.session;
    long bodyLength = response.getStatus() < 300 ? request.exchange.getBody().getLength() : 0;
    return new RequestSample(
        head.bucket(),
        head.key().isEmpty() ? head.getParameter("prefix", "") : head.key(),
        request.accessKey == null ? request.formatUserId() : request.accessKey.id(),
        session == null ? "" : session.name(),
        session == null ? 0 : session.expirationSeconds(),
        Math.max(0, bodyLength)
            + (head.method().equals(HttpMethod.HEAD) ? 0 : response.getContentLength()));
  }

  /** Omits the query, because a presigned URL is a credential. */
  private static String describeRequest(
      Exchange exchange,
      @Nullable Request request,
      TimerKey key,
      S3Response response,
      long elapsedNanos) {
    return "requestId="
        + exchange.getRequestId()
        + (" client=" + exchange.getRemoteAddress())
        + (" accessKeyId="
            + (request == null || request.accessKey == null ? "-" : request.accessKey.id()))
        + (" operation=" + getOperationName(key))
        + (" path="
            + (request == null
                ? "-"
                : PercentEncoding.encodePath(
                    "/" + request.head.bucket() + "/" + request.head.key())))
        + (" status=" + response.getStatus())
        + (" responseBytes=" + response.getContentLength())
        + (" micros=" + elapsedNanos / 1000)
        + (" session="
            + (request == null || request.session == null ? "-" : request.session.name()));
  }

  private Timer createTimer(TimerKey key) {
    return Timer.builder("tessera.s3.requests")
        .tag("operation", getOperationName(key))
        .tag("status", Integer.toString(key.status))
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(metrics);
  }

  private static String getOperationName(TimerKey key) {
    return key.operation == null ? "Unknown" : key.operation.getApiName();
  }
}
