package dev.tessera.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.operation.RequestSample;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves a gateway's traffic to the status page. This is an RPC and not a metric, because prefixes
 * are user data, and the metrics port has no authentication.
 */
public final class TrafficReporter {
  /** One in this many requests is passed to {@link #recordSample}. */
  public static final int SAMPLE_PERIOD = 32;

  private static final int BUSY_REQUESTS_PER_SECOND = 2_000;
  private static final int MAX_PROBED_PEER_COUNT = 8;
  private static final long PROBE_MILLIS = 50;
  private static final long PROBE_TIMEOUT_MILLIS = 500;

  public static final RpcMethod<Empty, Report> GET_TRAFFIC =
      RpcMethod.of(106, "gateway.getTraffic", Empty.class, Report.class);

  /** A gateway of 0.2.0 lacks it. */
  public static final RpcMethod<Empty, UserRates> GET_HEAVY_USERS =
      RpcMethod.of(205, "gateway.getHeavyUsers", Empty.class, UserRates.class);

  /**
   * Counters since the gateway started.
   *
   * @param latencyCounts the requests that took at most each of {@code latencyLimitsMillis}
   */
  public record Report(
      int nodeId,
      long requestCount,
      long errorCount,
      long hitCount,
      long missCount,
      List<Long> latencyLimitsMillis,
      List<Long> latencyCounts,
      List<PrefixRate> hotPrefixes) {}

  /** A bucket name and a prefix that ends in a slash. */
  public record PrefixRate(String prefix, double requestsPerSecond) {}

  /** The users with the highest cost in the last seconds. */
  public record UserRates(List<UserRate> users) {}

  /**
   * The traffic of one user.
   *
   * @param cost its sum of {@link Admission#computeCost} per second
   * @param prefix the bucket and prefix of one of its latest requests
   */
  public record UserRate(
      User user, double cost, double requestsPerSecond, double bytesPerSecond, String prefix) {}

  /** A session, or an access key if {@code sessionName} is empty. */
  public record User(String accessKeyId, String sessionName, long expirationSeconds) {}

  private final HeavyHitters<String> hotPrefixes;
  private final HeavyHitters<User> heavyUsers;
  private final MeterRegistry meters;

  /** Registers the handler. */
  TrafficReporter(NodeRef self, RpcServer server, Scheduler scheduler, MeterRegistry meters) {
    this.hotPrefixes = new HeavyHitters<>(SAMPLE_PERIOD, scheduler::getMillis);
    this.heavyUsers = new HeavyHitters<>(SAMPLE_PERIOD, scheduler::getMillis);
    this.meters = meters;
    server.register(GET_TRAFFIC, scheduler, _ -> completedFuture(buildReport(self.id())));
    server.register(GET_HEAVY_USERS, scheduler, _ -> completedFuture(listHeavyUsers()));
  }

  /** Callable from any thread. */
  public void recordSample(RequestSample sample) {
    String key = sample.key();
    String prefix = sample.bucket() + "/" + key.substring(0, key.lastIndexOf('/') + 1);
    hotPrefixes.recordSample(prefix, 1, sample.byteCount(), prefix);
    heavyUsers.recordSample(
        new User(sample.accessKeyId(), sample.sessionName(), sample.expirationSeconds()),
        Admission.computeCost(sample.byteCount()),
        sample.byteCount(),
        prefix);
  }

  private UserRates listHeavyUsers() {
    return new UserRates(
        heavyUsers.getHitters().stream()
            .map(hitter ->
                new UserRate(
                    hitter.key(),
                    hitter.weightPerSecond(),
                    hitter.requestsPerSecond(),
                    hitter.bytesPerSecond(),
                    hitter.prefix()))
            .toList());
  }

  /** Returns whether one of a few gateways other than {@code self} is busy now. It blocks. */
  static boolean hasBusyPeer(RpcLoop loop, ClusterMap map, NodeRef self) {
    List<CompletableFuture<Long>> requestCounts =
        map.nodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.GATEWAY && node.live())
            .map(node -> node.ref().address())
            .filter(address -> !address.equals(self.address()))
            .limit(MAX_PROBED_PEER_COUNT)
            .map(address -> countRecentRequests(loop, address))
            .toList();
    return Futures.collectSuccesses(requestCounts).join().stream()
        .anyMatch(count -> count * 1000 / PROBE_MILLIS >= BUSY_REQUESTS_PER_SECOND);
  }

  private static CompletableFuture<Long> countRecentRequests(RpcLoop loop, String address) {
    Supplier<CompletableFuture<Long>> fetchCount =
        () ->
            loop.call(address, GET_TRAFFIC, Empty.INSTANCE, PROBE_TIMEOUT_MILLIS)
                .thenApply(Report::requestCount);
    return fetchCount
        .get()
        .thenCompose(firstCount ->
            firstCount < BUSY_REQUESTS_PER_SECOND
                ? completedFuture(0L) // It has just started too, or is idle.
                : Futures.composeAsync(
                        fetchCount,
                        CompletableFuture.delayedExecutor(PROBE_MILLIS, TimeUnit.MILLISECONDS))
                    .thenApply(count -> count - firstCount));
  }

  private Report buildReport(int nodeId) {
    long requestCount = 0;
    long errorCount = 0;
    Map<Long, Long> latencyCounts = new TreeMap<>();
    for (Timer timer : meters.find("tessera.s3.requests").timers()) {
      // The total is read before the buckets, so that a concurrent request does not look slow.
      HistogramSnapshot snapshot = timer.takeSnapshot();
      requestCount += snapshot.count();
      errorCount +=
          requireNonNull(timer.getId().getTag("status")).startsWith("5") ? snapshot.count() : 0;
      for (CountAtBucket bucket : snapshot.histogramCounts()) {
        latencyCounts.merge(
            Math.round(bucket.bucket(TimeUnit.MILLISECONDS)), (long) bucket.count(), Long::sum);
      }
    }
    return new Report(
        nodeId,
        requestCount,
        errorCount,
        getCount("tessera.cache.hits"),
        getCount("tessera.cache.misses"),
        List.copyOf(latencyCounts.keySet()),
        List.copyOf(latencyCounts.values()),
        hotPrefixes.getHitters().stream()
            .map(hitter -> new PrefixRate(hitter.key(), hitter.requestsPerSecond()))
            .toList());
  }

  private long getCount(String name) {
    return (long) meters.get(name).counter().count();
  }
}
