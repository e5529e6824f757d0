package dev.tessera.cli.timing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.tessera.cli.timing.Source.Kind;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineRecorderTest {
  @TempDir Path directory;

  @Test
  void writesSamplesThatAreReadableWhileItRuns() throws IOException {
    byte[] metrics = "tessera_cache_hits_total 7.0\ntessera_cache_bytes 9.0\n".getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.sendResponseHeaders(200, metrics.length);
              exchange.getResponseBody().write(metrics);
              exchange.close();
            });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/metrics");
    ServerProcess self = new ServerProcess("self", "gateway", ProcessHandle.current().pid(), url);
    try (var _ = new MachineRecorder(directory, "machine", List.of(self));
        Stream<Path> files = Files.list(directory)) {
      Path file = files.findFirst().orElseThrow();
      Map<Source, List<Sample>> series =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> Recording.readSeries(file), read -> read.size() == 3);

      Source process = new Source("machine", Kind.PROCESS, "gateway", "self");
      assertThat(series.get(process).getFirst().counters().get("user")).isPositive();
      assertThat(series.get(process.withKind(Kind.MACHINE)).getFirst().counters())
          .containsKeys("cpu{state=\"idle\"}", "OutSegs");
      assertThat(series.get(process.withKind(Kind.METRICS)).getFirst().counters())
          .containsOnly(entry("tessera_cache_hits_total", 7.0));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void keepsTheTimeOfExitedThreadsInTheirGroup() throws IOException {
    Files.writeString(directory.resolve("stat"), "7 (a) b) S 1 7 7 0 -1 0 0 0 0 0 200 50 0 0 20\n");
    writeThread(1, "s3-1-1", 1);
    writeThread(2, "s3-1-2", 2);
    ProcessCounters counters = new ProcessCounters(directory);
    counters.readCounters();

    Files.delete(directory.resolve("task/1/schedstat"));
    writeThread(2, "s3-1-2", 5);
    writeThread(3, "GC \"Thread#0", 4);

    assertThat(counters.readCounters())
        .containsOnly(
            entry("user", 2.0),
            entry("kernel", 0.5),
            entry("thread{group=\"s3\"}", 6.0),
            entry("thread{group=\"GC _Thread\"}", 4.0),
            entry("runQueue", 0.0),
            entry("wakeUps", 10.0));
  }

  private void writeThread(int id, String name, int seconds) throws IOException {
    Path thread = Files.createDirectories(directory.resolve("task/" + id));
    Files.writeString(thread.resolve("comm"), name + "\n");
    Files.writeString(thread.resolve("schedstat"), seconds + "000000000 0 " + seconds + "\n");
  }
}
