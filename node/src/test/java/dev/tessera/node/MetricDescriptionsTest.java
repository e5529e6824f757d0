package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricDescriptionsTest {
  /** A whole name, or one that {@code ClusterMetrics} prefixes. */
  private static final Pattern METRIC_NAME =
      Pattern.compile(
          "(?:\"tessera\\.|register(?:Gauge|NodeSum)\\(\\s*\")([a-z0-9]+(?:\\.[a-z0-9]+)+)\"");

  /** Reads the sources, because a node registers some metrics only after a rare event. */
  @Test
  void describesEveryMetricInMetricsProperties() throws IOException {
    Set<String> names = new TreeSet<>();
    try (Stream<Path> files =
        Files.find(
            Path.of(".."),
            12,
            (path, _) -> path.toString().matches("\\.\\./\\w+/src/main/.*\\.java"))) {
      for (Path file : files.toList()) {
        METRIC_NAME
            .matcher(Files.readString(file))
            .results()
            .forEach(match -> names.add("tessera." + match.group(1)));
      }
    }
    assertThat(names).contains("tessera.cache.hits", "tessera.cluster.free.bytes");
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    meters.config().meterFilter(new MetricDescriptions());
    names.forEach(meters::counter);
    assertThat(meters.scrape().lines().filter(line -> line.matches("# HELP \\S+\\s*"))).isEmpty();
  }
}
