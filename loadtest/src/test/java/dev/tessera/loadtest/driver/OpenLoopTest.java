package dev.tessera.loadtest.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.S3Client;
import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.workload.DataSet;
import dev.tessera.loadtest.workload.DataSetSpec;
import dev.tessera.loadtest.workload.Mix;
import dev.tessera.loadtest.workload.MixSource;
import dev.tessera.loadtest.workload.PlainRequest;
import dev.tessera.loadtest.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenLoopTest {
  @Test
  void chargesTimeoutsAndBacklogOfStalledServer(@TempDir Path directory) throws IOException {
    Path historyFile = directory.resolve("history.jsonl");
    TrafficReport report;
    try (ServerSocket neverAccepting = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        History history = new History(historyFile)) {
      TrafficSpec traffic =
          new TrafficSpec(
              "main",
              new Pace(1, 1, 1000),
              new RetryPolicy(2, Duration.ofMillis(100)),
              _ -> () -> new PlainRequest(HttpRequest.of("GET", "key", ""), _ -> true));
      report =
          runTraffic(
              (InetSocketAddress) neverAccepting.getLocalSocketAddress(),
              traffic,
              history,
              PhaseRunner.completeAfter(Duration.ofSeconds(2)));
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

  @ParameterizedTest
  @CsvSource({"'get=1,put=1', get", "'head=1,get=1,put=1', head"})
  void sendsReadsWhileEveryOtherOperationIsStalled(String mix, String readLabel)
      throws IOException {
    int connectionCount = 8;
    int expectedReadCount = 200;
    AtomicInteger readCount = new AtomicInteger();
    CompletableFuture<Boolean> readsArrived =
        new CompletableFuture<Boolean>().completeOnTimeout(false, 30, TimeUnit.SECONDS);
    DataSet dataSet =
        new DataSet(
            new DataSetSpec(
                "run/",
                1,
                1000,
                2000,
                10,
                DataSetSpec.NameOrder.ASCENDING,
                new SizeDistribution(8, 8, 8, 0)),
            new Findings());
    Workload workload = new Workload(Mix.parse(mix), 0, 0, 0, 1);
    TrafficSpec traffic =
        new TrafficSpec(
            "main",
            new Pace(1, connectionCount, 1000),
            new RetryPolicy(1, Duration.ofMinutes(1)),
            random -> new MixSource(dataSet, workload, random));
    TrafficReport report;
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      server.createContext(
          "/",
          exchange -> {
            if (!exchange.getRequestMethod().equalsIgnoreCase(readLabel)) {
              readsArrived.join();
              // The connection stays in use until the generator has seen the end signal.
              PhaseRunner.completeAfter(Duration.ofMillis(200)).join();
            } else if (readCount.incrementAndGet() == expectedReadCount) {
              readsArrived.complete(true);
            }
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(404, -1);
            exchange.close();
          });
      server.setExecutor(executor);
      server.start();
      report = runTraffic(server.getAddress(), traffic, null, readsArrived);
    } finally {
      server.stop(0);
    }

    assertThat(readsArrived).isCompletedWithValue(true);
    assertThat(report.operations().get(readLabel).succeeded())
        .isGreaterThanOrEqualTo(expectedReadCount);
    assertThat(report.unsent()).isPositive();
  }

  @Test
  void spreadsRequestsInFlightEquallyWithLeastConnections(@TempDir Path directory)
      throws IOException {
    Path historyFile = directory.resolve("history.jsonl");
    try (ServerSocket neverAccepting = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        History history = new History(historyFile)) {
      InetSocketAddress address = (InetSocketAddress) neverAccepting.getLocalSocketAddress();

      TrafficSpec traffic =
          new TrafficSpec(
              "main",
              new Pace(1, 20, 0),
              new RetryPolicy(1, Duration.ofSeconds(1)),
              _ -> () -> new PlainRequest(HttpRequest.of("GET", "key", ""), _ -> true));
      runTraffic(
          createTarget(Collections.nCopies(20, address)).withLeastBusyPreference(true),
          traffic,
          history,
          PhaseRunner.completeAfter(Duration.ofSeconds(2)));
    }

    assertThat(Files.readAllLines(historyFile).subList(0, 20))
        .map(line -> Integer.parseInt(line.replaceAll(".*\"gateway\":(\\d+).*", "$1")))
        .doesNotHaveDuplicates();
  }

  private static Target createTarget(List<InetSocketAddress> endpoints) {
    return new Target(endpoints, "region", "id", "secret", "bench");
  }

  private static TrafficReport runTraffic(
      InetSocketAddress address, TrafficSpec traffic, History history, CompletableFuture<?> end) {
    return runTraffic(createTarget(List.of(address)), traffic, history, end);
  }

  private static TrafficReport runTraffic(
      Target target, TrafficSpec traffic, History history, CompletableFuture<?> end) {
    return new PhaseRunner(
            target,
            S3Client::new,
            List.of(),
            new Findings(),
            1,
            history,
            new PrintWriter(Writer.nullWriter()))
        .runPhase("load", List.of(traffic), Duration.ZERO, () -> end)
        .traffic()
        .getFirst();
  }
}
