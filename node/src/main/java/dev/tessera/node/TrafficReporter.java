package dev.tessera.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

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
      List<HotPrefixes.Rate> hotPrefixes) {}

  private final HotPrefixes hotPrefixes;
  private final MeterRegistry meters;

  /** Registers the handler. */
  TrafficReporter(NodeRef self, RpcServer server, Scheduler scheduler, MeterRegistry meters) {
    this.hotPrefixes = new HotPrefixes(SAMPLE_PERIOD, scheduler::getMillis);
    this.meters = meters;
    server.register(GET_TRAFFIC, scheduler, _ -> completedFuture(buildReport(self.id())));
  }

  /** Callable from any thread. */
  public void recordSample(String bucket, String key) {
    hotPrefixes.recordSample(bucket, key);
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
        hotPrefixes.getRates());
  }

  private long getCount(String name) {
    return (long) meters.get(name).counter().count();
  }
}
