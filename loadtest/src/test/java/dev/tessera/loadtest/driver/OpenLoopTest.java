package dev.tessera.loadtest.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.workload.PlainRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenLoopTest {
  @Test
  void chargesTimeoutsAndBacklogOfStalledServer(@TempDir Path directory) throws IOException {
    Path historyFile = directory.resolve("history.jsonl");
    TrafficReport report;
    try (ServerSocket neverAccepting = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        History history = new History(historyFile)) {
      Target target =
          new Target(
              List.of((InetSocketAddress) neverAccepting.getLocalSocketAddress()),
              "region",
              "id",
              "secret",
              "bench");
      TrafficSpec traffic =
          new TrafficSpec(
              "main",
              new Pace(1, 1, 1000),
              new RetryPolicy(2, Duration.ofMillis(100)),
              _ -> () -> new PlainRequest(HttpRequest.of("GET", "key", ""), _ -> true));
      PhaseRunner runner =
          new PhaseRunner(
              target, List.of(), new Findings(), 1, history, new PrintWriter(Writer.nullWriter()));
      report =
          runner
              .runPhase(
                  "load",
                  List.of(traffic),
                  Duration.ZERO,
                  () -> PhaseRunner.completeAfter(Duration.ofSeconds(2)))
              .traffic()
              .getFirst();
    }

    assertThat(report.succeeded()).isZero();
    assertThat(report.failedAttempts()).containsExactly(Map.entry("timeout", 2 * report.failed()));
    assertThat(report.unsent()).isGreaterThan(1000);
    // The last request was due in the first milliseconds, although it was sent near the end.
    assertThat(report.longestOutageMillis()).isGreaterThan(1000);
    assertThat(Files.readAllLines(historyFile))
        .hasSize(2 * (int) report.failed())
        .allMatch(line -> line.endsWith("\"key\":\"key\",\"result\":\"timeout\"}"));
  }
}
