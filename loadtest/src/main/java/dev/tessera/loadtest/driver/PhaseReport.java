package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.check.Findings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one phase, such as the preload, the load or the verification.
 *
 * @param requestsPerServerCpuSecond null if no server process is known
 * @param cacheHitRate null if the servers report no cache lookups
 * @param findings the checker's findings, those of the warm-up included
 */
public record PhaseReport(
    String name,
    long startEpochMillis,
    double seconds,
    double requestsPerSecond,
    @Nullable Double requestsPerServerCpuSecond,
    Map<String, Double> serverCpuSeconds,
    double generatorCpuSeconds,
    @Nullable Double cacheHitRate,
    Findings.Summary findings,
    List<TrafficReport> traffic) {

  public long computeEndEpochMillis() {
    return startEpochMillis + Math.round(seconds * 1e3);
  }

  public long countSucceeded() {
    return traffic.stream().mapToLong(TrafficReport::succeeded).sum();
  }

  public long countFailed() {
    return traffic.stream().mapToLong(TrafficReport::failed).sum();
  }
}
