package dev.tessera.cli.timing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.cli.timing.Source.Kind;
import dev.tessera.command.Json;
import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.TrafficReport;
import dev.tessera.loadtest.driver.TrafficReport.OperationReport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each generator sends 1,000 requests/s, and each counter rises at a constant rate. */
class TimingTableTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int SECONDS = 10;

  @TempDir Path root;

  @Test
  void mergesTheHistogramsAndFinishTimesOfGenerators() throws IOException {
    for (int index = 0; index < 10; index++) {
      saveReport("client" + index, START_MILLIS, SECONDS + index * index, index == 0 ? 200 : 100);
    }

    // The first generator has 2.6% of the requests, so neither a mean nor a median of p99s is 0.2.
    assertThat(printTable())
        .contains("| Read p50; p99, ms | 4.00: 2 round trips | 0.10; 0.20 |")
        .contains("| 10,000/s offered | client9 | 10 | 385,000 | 0 | 0.0 | 26.0 | 74.0 | 91.0 |");
  }

  @Test
  void keepsRunsApartThatDoNotOverlap() throws IOException {
    saveReport("client", START_MILLIS, SECONDS, 100);
    saveReport("client-again", START_MILLIS + 60_000, SECONDS, 100);

    assertThat(printTable()).contains("| Requests/s | No server was recorded | 1,000 | 1,000 |");
  }

  @Test
  void dividesTheWorkOfAllMachinesByTheRequestsOfAllGenerators() throws IOException {
    saveReport("client1", START_MILLIS, SECONDS, 100);
    saveReport("client2", START_MILLIS, SECONDS, 100);
    saveGateway("a", 0, 1, SECONDS);
    saveGateway("b", 0, 1, SECONDS);

    assertThat(printTable())
        .contains("| Requests/s | 200,000: 8 cores at 40.0 us | 2,000 |")
        .contains("| Server CPU time per request, us | 40.0: the roofline | 1,400 |")
        .contains("| Metadata hit rate |  | 75% |")
        .contains("| 2,000/s offered | gateway | 2 | 25% | 10% | 15% | 0% | 0% | 50% |")
        .contains("| 2,000/s offered | gateway | 80% | 400 | 0 | 2,000 | 1.50 |")
        .contains("| gateway | threads s3 | 1,200 |")
        .contains("| 13.0: 5 round trips, and 2 fsyncs of 1.50 ms |")
        .contains("| gateway | fsyncs of Raft logs | 0.20 |")
        .contains("| gateway | RPC calls | 0.50 |")
        .contains("| gateway | calls of Read | 0.30 |")
        .contains("| gateway | TCP segments sent | 3.00 |")
        .doesNotContain("Raft entries");
  }

  @Test
  void separatesTheStagesOfTypicalAndSlowRequests() throws IOException {
    saveReport("client", START_MILLIS, SECONDS, 100);
    saveGateway("a", 0, 1, SECONDS);

    assertThat(printTable())
        .contains("| Phase | Request | Total | blob_read | metadata_read |")
        .contains("| read, typical | 1.00 | 0 | 1.00 |")
        .contains("| read, slowest 1% | 2,001 | 2,000 | 0.50 |");
  }

  @Test
  void namesTheCausesOfSlowProcesses() throws IOException {
    saveReport("client", START_MILLIS, SECONDS, 100);
    for (String machine : List.of("a", "b", "c")) {
      saveGateway(machine, 0, 1, SECONDS);
    }
    saveGateway("stolen|", 1, 5, SECONDS);
    saveGateway("stopped", 0, 1, 4);

    assertThat(printTable())
        .contains(
            "| stolen\\| gateway | a slower machine: stolen time | mean request, ms | 5.00 | 1.00 | 1.00 | 25% |")
        .contains("| stopped gateway | a fault: no metrics for 6.00 s |")
        .doesNotContain("| a gateway |");
  }

  @Test
  void readsARecordingThatEndsAtAnyByte() throws IOException {
    saveReport("client", START_MILLIS, SECONDS, 100);
    Path file = saveGateway("a", 0, 1, SECONDS);
    byte[] bytes = Files.readAllBytes(file);
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 0; index < 100; index++) {
      int length = random.nextInt(bytes.length);
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThat(printTable())
          .as("length=%d", length)
          .containsPattern(
              "the roofline \\| " + (length > bytes.length * 3 / 4 ? "1,400" : "(1,400|n/a)"));
    }
  }

  @Test
  void namesAFileOfAnotherFormat() throws IOException {
    assertThatThrownBy(this::printTable).hasMessageContaining("no phase");

    saveReport("client", START_MILLIS, SECONDS, 100);
    Files.writeString(root.resolve("other" + MachineRecorder.FILE_SUFFIX), "not compressed");
    assertThatThrownBy(this::printTable)
        .hasMessageContaining("other.samples.jsonl.gz is not a recording");

    Files.writeString(root.resolve("other" + GeneratorReport.FILE_SUFFIX), "{}");
    assertThatThrownBy(this::printTable).hasMessageContaining("other.report.json is not a report");
  }

  private String printTable() throws IOException {
    StringWriter text = new StringWriter();
    TimingTable.print(List.of(root), new Limits(40, 17, 2, 0), new PrintWriter(text));
    return text.toString();
  }

  private void saveReport(String machine, long startMillis, int seconds, int latencyMicros)
      throws IOException {
    long count = seconds * 1000L;
    OperationReport reads = createOperation(count, latencyMicros);
    TrafficReport.Sample sample =
        new TrafficReport.Sample(0, seconds, count, 0, 0, 0, 0, 0, 0, 0, Map.of());
    TrafficReport traffic =
        new TrafficReport(
            "main",
            1000,
            1,
            count,
            0,
            0,
            1,
            1000,
            0,
            0,
            0,
            0,
            0,
            Map.of(),
            Map.of(),
            reads,
            createOperation(0, 0),
            List.of(sample));
    PhaseReport phase =
        new PhaseReport(
            "load",
            startMillis,
            seconds,
            1000,
            null,
            Map.of(),
            0,
            null,
            new Findings().drainSummary(),
            List.of(traffic));
    new GeneratorReport(machine, "generator", new BenchReport(0, null, List.of(phase)))
        .save(root.resolve(machine));
  }

  private static OperationReport createOperation(long count, int latencyMicros) {
    Histogram histogram = new Histogram(2);
    histogram.recordValueWithCount(latencyMicros, count);
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return new OperationReport(
        count,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
  }

  /** Saves a machine of 4 cores with one gateway. Its metrics end after {@code metricSeconds}. */
  private Path saveGateway(String machine, double stolenCores, double meanMillis, int metricSeconds)
      throws IOException {
    Source process = new Source(machine, Kind.PROCESS, "gateway", "gateway");
    Map<String, Double> machineRates =
        Map.of(
            "cpu{state=\"user\"}",
            2.0,
            "cpu{state=\"steal\"}",
            stolenCores,
            "cpu{state=\"idle\"}",
            2 - stolenCores,
            "diskBusy{device=\"vda\"}",
            0.1,
            "diskWrites{device=\"vda\"}",
            9000.0,
            "diskBusy{device=\"vdb\"}",
            0.8,
            "diskWrites{device=\"vdb\"}",
            2000.0,
            "diskWriteTime{device=\"vdb\"}",
            3.0,
            "diskWrittenBytes{device=\"vdb\"}",
            4e8,
            "OutSegs",
            3000.0);
    Map<String, Double> processRates =
        Map.of("user", 1.0, "kernel", 0.4, "thread{group=\"s3\"}", 1.2);
    Map<String, Double> metricRates =
        MachineRecorder.parseMetrics(
            """
            # TYPE tessera_cache_hits_total counter
            tessera_cache_hits_total 750.0
            tessera_cache_misses_total 250.0
            tessera_raft_log_sync_seconds_count 100.0
            tessera_raft_log_sync_seconds_sum 0.3
            tessera_rpc_calls_total{method="Read"} 300.0
            tessera_rpc_calls_total{method="Write"} 200.0
            tessera_s3_requests_seconds_count{operation="GetObject",status="200"} 1.0E3
            tessera_s3_requests_seconds_sum{operation="GetObject",status="200"} %s
            tessera_s3_stage_requests_total{band="0.001",kind="read"} 995.0
            tessera_s3_stage_requests_total{band="+Inf",kind="read"} 5.0
            tessera_s3_stage_seconds_total{band="0.001",kind="read",stage="metadata_read"} 0.995
            tessera_s3_stage_seconds_total{band="+Inf",kind="read",stage="blob_read"} 20.001
            """
                .formatted(meanMillis));
    Path file = Recording.createFile(root.resolve(machine), MachineRecorder.FILE_SUFFIX);
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file), true)) {
      for (int second = -2; second <= SECONDS + 2; second++) {
        writeSample(output, process.withKind(Kind.MACHINE), second, machineRates);
        writeSample(output, process, second, processRates);
        if (second <= metricSeconds) {
          writeSample(output, process.withKind(Kind.METRICS), second, metricRates);
        }
      }
    }
    return file;
  }

  private static void writeSample(
      OutputStream output, Source source, int second, Map<String, Double> rates)
      throws IOException {
    Map<String, Double> counters = new HashMap<>();
    // Work outside the phase must not count.
    int elapsedSeconds = second < 0 ? 0 : second > SECONDS ? 1000 : 100 + second;
    rates.forEach((name, rate) -> counters.put(name, rate * elapsedSeconds));
    String json =
        Json.MAPPER.writeValueAsString(new Sample(source, START_MILLIS + second * 1000L, counters));
    output.write((json.replace("\n", "") + "\n").getBytes(UTF_8));
    output.flush();
  }
}
