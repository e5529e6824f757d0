package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.command.Json;
import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.chaos.ChaosReport;
import dev.tessera.loadtest.chaos.FaultReport;
import dev.tessera.loadtest.chaos.FaultStep;
import dev.tessera.loadtest.chaos.PromiseResult;
import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.driver.PhaseReport;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code chaos} and {@code bench} as a user would, against real processes. */
class ChaosIT {
  @TempDir Path directory;

  @Test
  void keepsEveryPromiseUnderFaults() throws IOException {
    Launcher.runTessera(
            "chaos",
            "--output=" + directory,
            "--faults=kill-witness,pause-all-witnesses,pause-leader,wipe-disk-then-kill",
            "--steps=volume-repair",
            "--fault-duration=6s",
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
        .extracting(PromiseResult::outcome)
        .containsOnly(PromiseResult.Outcome.PASS);
    assertThat(report.faults()).hasSize(4).extracting(FaultReport::failedRequests).containsOnly(0L);
    assertThat(report.faults().getLast().step()).isEqualTo(FaultStep.VOLUME_REPAIR);
    assertThat(report.rangeMoves()).isPositive();
    assertThat(directory.resolve("timeline.html")).content().contains("<svg", "wipe-disk");
    assertThat(Files.readAllLines(directory.resolve("history.jsonl")))
        .hasSizeGreaterThan(1000)
        .allMatch(line -> Json.MAPPER.readTree(line).has("result"));
  }

  @Test
  void keepsEveryVersionUnderFaults() {
    Launcher.runTessera(
            "chaos",
            "--versioned",
            "--output=" + directory,
            "--faults=kill-leader",
            "--fault-duration=2s",
            "--move-ranges",
            "--warm-up=0",
            "--interval=1s",
            "--rate=200",
            "--objects=60",
            "--max-live-size=0",
            "--mix=get=3,head=1,conditional-get=1,list=1,overwrite=3,delete=1",
            "--no-history",
            "--",
            "--cores=2",
            "--memory=4GiB")
        .requireSuccess();

    ChaosReport report = Json.MAPPER.readValue(directory.resolve("report.json"), ChaosReport.class);
    assertThat(report.bench().findPhase("load").orElseThrow().traffic().getFirst().operations())
        .containsKeys("read-version", "delete-version");
    assertThat(report.bench().findPhase("verify-read-versions").orElseThrow().countSucceeded())
        .isGreaterThan(60);
  }

  @ParameterizedTest
  @CsvSource({"' none: ', 30", "== verifying, 3000"})
  void reportsNodeThatExitsDuringFaultOfOtherNodesOrVerification(
      String progressText, int objectCount) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), "--groups=1")) {
      Path pidFile = cluster.getDirectory().resolve("witness-1/pid");
      Process chaos =
          Launcher.createProcess(
                  List.of(
                      "chaos",
                      "--data-dir=" + cluster.getDirectory(),
                      "--output=" + directory.resolve("output"),
                      "--faults=none",
                      "--warm-up=0",
                      "--interval=0",
                      "--rate=50",
                      "--objects=" + objectCount,
                      "--",
                      "--cores=2",
                      "--memory=4GiB"))
              .redirectErrorStream(true)
              .start();
      try (BufferedReader output = chaos.inputReader(UTF_8)) {
        assertThat(output.lines().anyMatch(line -> line.contains(progressText))).isTrue();
        ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
            .orElseThrow()
            .destroyForcibly();

        assertThat(output.readAllAsString()).contains("Incomplete: witness-1 has exited by itself");
        assertThat(chaos.waitFor()).isEqualTo(3);
      } finally {
        chaos.destroy();
        chaos.waitFor();
      }
    }
  }

  @Test
  void doesNotExitWithTheCodeOfViolationIfTheClusterCannotStart() {
    Launcher.Result result =
        Launcher.runTessera("chaos", "--output=" + directory, "--", "--no-such-flag");

    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.errors()).contains("--no-such-flag");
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
  void benchExplainsThatItLacksFileDescriptors() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), "--groups=1")) {
      ProcessBuilder bench =
          Launcher.createProcess(
              List.of(
                  "bench",
                  "--data-dir=" + cluster.getDirectory(),
                  "--objects=30",
                  "--threads=1",
                  "--connections=600",
                  "--mix=head=1",
                  "--warm-up=0",
                  "--duration=2s"));
      bench.command(
          Stream.concat(Stream.of("prlimit", "--nofile=400"), bench.command().stream()).toList());

      Launcher.Result result = Launcher.runProcess(bench);

      assertThat(result.exitStatus()).isEqualTo(3);
      assertThat(result.output()).contains("during load", "ulimit -n");
      assertThat(result.errors()).doesNotContain("\tat ");
    }
  }

  @Test
  void rejectsToDestroyDataOfExistingCluster() {
    Launcher.Result result =
        Launcher.runTessera("chaos", "--data-dir=" + directory, "--faults=wipe-disk");

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(directory).isEmptyDirectory();
  }
}
