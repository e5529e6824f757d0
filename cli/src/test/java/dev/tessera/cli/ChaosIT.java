package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cli.support.Json;
import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.chaos.ChaosReport;
import dev.tessera.loadtest.chaos.FaultReport;
import dev.tessera.loadtest.chaos.Verdict;
import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.driver.PhaseReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code chaos} and {@code bench} as a user would, against real processes. */
class ChaosIT {
  @TempDir Path directory;

  @Test
  void keepsEveryPromiseUnderFaults() throws IOException {
    Launcher.runTessera(
            "chaos",
            "--output=" + directory,
            "--faults=kill-witness,pause-all-witnesses,pause-leader,wipe-disk",
            "--fault-duration=3s",
            "--move-ranges",
            "--interval=1s",
            "--rate=200",
            "--objects=300",
            "--max-live-size=3MiB",
            "--",
            "--cores=2",
            "--memory=4GiB")
        .requireSuccess();

    ChaosReport report = Json.MAPPER.readValue(directory.resolve("report.json"), ChaosReport.class);
    assertThat(report.verdicts())
        .hasSize(5)
        .extracting(Verdict::outcome)
        .containsOnly(Verdict.Outcome.PASS);
    assertThat(report.faults()).hasSize(4).extracting(FaultReport::failedRequests).containsOnly(0L);
    assertThat(report.rangeMoves()).isPositive();
    assertThat(directory.resolve("timeline.html")).content().contains("<svg", "wipe-disk");
    assertThat(Files.readAllLines(directory.resolve("history.jsonl")))
        .hasSizeGreaterThan(1000)
        .allMatch(line -> Json.MAPPER.readTree(line).has("result"));
  }

  @Test
  void benchReportsObjectDeletedBetweenRuns() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"))) {
      String state = "--state=" + directory.resolve("state");
      String output =
          cluster
              .runCommand(
                  "bench",
                  state,
                  "--objects=300",
                  "--rate=200",
                  "--warm-up=0",
                  "--duration=3s",
                  "--json")
              .requireSuccess();
      PhaseReport load =
          Json.MAPPER.readValue(output, BenchReport.class).findPhase("load").orElseThrow();
      assertThat(load.serverCpuSeconds())
          .containsKeys("gateway-1", "witness-1", "storage-1", "coordinator-1");
      assertThat(load.cacheHitRate()).isPositive();

      try (var client = cluster.createClient(0)) {
        String key =
            client.listObjectsV2(request -> request.bucket("bench")).contents().getFirst().key();
        client.deleteObject(request -> request.bucket("bench").key(key));
      }
      Launcher.Result second = cluster.runCommand("bench", state, "--duration=0");

      assertThat(second.exitStatus()).isEqualTo(1);
      assertThat(second.output())
          .contains(Anomaly.LOST_WRITE + ": 1", Anomaly.LIST_OMISSION + ": 1");
    }
  }

  @Test
  void refusesToDestroyDataOfExistingCluster() {
    Launcher.Result result =
        Launcher.runTessera("chaos", "--data-dir=" + directory, "--faults=wipe-disk");

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(directory).isEmptyDirectory();
  }
}
