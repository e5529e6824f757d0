package dev.tessera.loadtest.driver;

import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the CPU time and the cache counters of the server processes. */
final class ServerMonitor {
  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(2);
  private static final Pattern CACHE_COUNTER =
      Pattern.compile("^tessera_cache_(hits|misses)_total(?:\\{.*})? (\\S+)$", Pattern.MULTILINE);

  private record CacheCounts(double hits, double misses) {}

  private final List<ServerProcess> servers;
  private final Map<String, CacheCounts> initialCacheCounts;
  private final Map<String, Double> initialCpuSeconds = new HashMap<>();
  private final Map<String, Double> usedCpuSeconds = new LinkedHashMap<>();

  /** Starts a measurement. */
  ServerMonitor(List<ServerProcess> servers) {
    this.servers = servers;
    initialCacheCounts = fetchCacheCounts(servers);
    sampleCpu();
  }

  /** Returns the CPU seconds since the start. A process that has exited keeps its last sample. */
  Map<String, Double> sampleCpu() {
    for (ServerProcess server : servers) {
      ProcessHandle.of(server.pid())
          .flatMap(ServerMonitor::readCpuSeconds)
          .ifPresent(seconds ->
              usedCpuSeconds.put(
                  server.name(),
                  seconds - initialCpuSeconds.computeIfAbsent(server.name(), _ -> seconds)));
    }
    return new LinkedHashMap<>(usedCpuSeconds);
  }

  private static Optional<Double> readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().map(duration -> duration.toNanos() / 1e9);
  }

  /**
   * Returns the hit rate since the start, over the servers that responded twice without a restart.
   */
  @Nullable Double fetchCacheHitRate() {
    double hits = 0;
    double misses = 0;
    for (var entry : fetchCacheCounts(servers).entrySet()) {
      CacheCounts initial = initialCacheCounts.get(entry.getKey());
      CacheCounts current = entry.getValue();
      if (initial != null && current.hits >= initial.hits && current.misses >= initial.misses) {
        hits += current.hits - initial.hits;
        misses += current.misses - initial.misses;
      }
    }
    return hits + misses == 0 ? null : hits / (hits + misses);
  }

  private static Map<String, CacheCounts> fetchCacheCounts(List<ServerProcess> servers) {
    Map<String, CacheCounts> counts = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> requests = new ArrayList<>();
    if (servers.stream().anyMatch(server -> server.metricsUrl() != null)) {
      try (HttpClient client =
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
        for (ServerProcess server : servers) {
          URI url = server.metricsUrl();
          if (url != null) {
            requests.add(
                client
                    .sendAsync(
                        HttpRequest.newBuilder(url).timeout(METRICS_TIMEOUT).build(),
                        HttpResponse.BodyHandlers.ofString())
                    .thenAccept(
                        response -> counts.put(server.name(), parseCacheCounts(response.body())))
                    .exceptionally(_ -> null));
          }
        }
        requests.forEach(CompletableFuture::join);
      } catch (UncheckedIOException _) {
        return Map.of(); // The client needs file descriptors, all of which the load may have.
      }
    }
    return counts;
  }

  private static CacheCounts parseCacheCounts(String metrics) {
    Map<String, Double> sums =
        CACHE_COUNTER
            .matcher(metrics)
            .results()
            .collect(
                Collectors.toMap(
                    match -> match.group(1),
                    match -> Double.parseDouble(match.group(2)),
                    Double::sum));
    return new CacheCounts(sums.getOrDefault("hits", 0.0), sums.getOrDefault("misses", 0.0));
  }
}
