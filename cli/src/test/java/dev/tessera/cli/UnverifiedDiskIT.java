package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Restarts nodes while some of the nodes that could recognize an old disk are down. */
class UnverifiedDiskIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration ELECTION_OBSERVATION = Duration.ofSeconds(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @TempDir File backup;
  @AutoClose LocalCluster cluster;
  @AutoClose S3Client client;

  private final Map<String, String> commandLines = new HashMap<>();

  @BeforeEach
  void startCluster() {
    cluster = LocalCluster.start(directory, "--gateways=1", "--witnesses=1");
    client = cluster.createClient(0);
    client.createBucket(request -> request.bucket(CheckedWriter.BUCKET));
  }

  @Test
  void oldDiskThatOnlyWitnessesAndGatewaysRecognizeGetsANewId() throws IOException {
    NodeRow restored = cluster.getNode("storage-2");
    NodeRow lagging = cluster.getNode("storage-3");
    File dataDirectory = new File(restored.dataDirectory());
    writeObjectsAndAwaitReport(restored);
    killNodes("storage-3", "coordinator-1", "coordinator-2", "coordinator-3");
    awaitGenerationReport(restored);
    LocalCluster.sendSignal("STOP", restored);
    FileUtils.copyDirectory(dataDirectory, backup);
    LocalCluster.sendSignal("CONT", restored);
    CheckedWriter writer = writeObjectsAndAwaitReport(restored);
    killNodes("storage-1", "storage-2");
    FileUtils.deleteDirectory(dataDirectory);
    FileUtils.copyDirectory(backup, dataDirectory);

    startNodes("coordinator-1", "coordinator-2", "coordinator-3", "storage-2", "storage-3");
    awaitState("storage-3", "not ready");
    await()
        .atMost(TIMEOUT)
        .failFast("storage-3 leads without the writes", () -> countLeaderStarts(lagging) > 0)
        .until(() -> Files.readString(Path.of(restored.logFile())).contains("has lost data"));

    cluster.startMissingNodes();
    writer.verifyContents(client);
  }

  @Test
  void oldDiskWaitsAndStatusNamesTheAwaitedPeer() throws IOException {
    NodeRow restored = cluster.getNode("storage-2");
    NodeRow lagging = cluster.getNode("storage-3");
    File dataDirectory = new File(restored.dataDirectory());
    killNodes("storage-2", "storage-3");
    FileUtils.copyDirectory(dataDirectory, backup);
    startNodes("storage-2");
    awaitState("storage-2", "ready");
    CheckedWriter writer = writeObjects();
    killNodes("storage-1", "storage-2", "coordinator-1", "coordinator-2", "coordinator-3");
    killNodes("witness-1", "gateway-1");
    FileUtils.deleteDirectory(dataDirectory);
    FileUtils.copyDirectory(backup, dataDirectory);

    startNodes("storage-2", "storage-3");
    awaitState("storage-2", "not ready");
    awaitState("storage-3", "not ready");
    await()
        .during(ELECTION_OBSERVATION)
        .failFast(() -> countLeaderStarts(restored) + countLeaderStarts(lagging) > 0)
        .until(() -> true);
    await()
        .atMost(TIMEOUT)
        .until(() -> LocalCluster.readMetric(restored, "tessera_disk_awaited_peers") == 1);
    for (Launcher.Result status :
        List.of(cluster.runCommand("cluster", "status"), cluster.runCommand("status"))) {
      assertThat(status.exitStatus()).isEqualTo(1);
      assertThat(status.output() + status.errors())
          .containsPattern("storage-2 waits .* Start storage-1, or");
    }

    startNodes("storage-1");
    awaitState("storage-2", "stopped");
    cluster.startMissingNodes();
    writer.verifyContents(client);
    cluster.runCommand("cluster", "status").requireSuccess();
  }

  @Test
  void clusterRestartsWithoutOneMachine() throws IOException {
    CheckedWriter writer = writeObjects();
    killNodes(
        "storage-1", "storage-2", "storage-3", "coordinator-1", "coordinator-2", "coordinator-3");
    startNodes("storage-2", "storage-3", "coordinator-2", "coordinator-3");
    Stream.of("storage-2", "storage-3", "coordinator-2", "coordinator-3")
        .forEach(name -> awaitState(name, "ready"));
    writer.verifyContents(client);
  }

  private CheckedWriter writeObjects() {
    CheckedWriter writer = new CheckedWriter(1, () -> client);
    writer.awaitWrites(100);
    assertThat(writer.stopAndGetFailure()).isNull();
    return writer;
  }

  private CheckedWriter writeObjectsAndAwaitReport(NodeRow node) throws IOException {
    CheckedWriter writer = writeObjects();
    awaitGenerationReport(node);
    return writer;
  }

  /** Waits for two new generations, because a node stores each one before it reports it. */
  private static void awaitGenerationReport(NodeRow node) throws IOException {
    Path file = Path.of(node.dataDirectory(), "identity");
    for (int index = 0; index < 2; index++) {
      byte[] previous = Files.readAllBytes(file);
      await().atMost(TIMEOUT).until(() -> !Arrays.equals(previous, Files.readAllBytes(file)));
    }
  }

  private static double countLeaderStarts(NodeRow node) {
    return LocalCluster.readMetric(node, "tessera_raft_leader_starts_total");
  }

  private void awaitState(String name, String expected) {
    await(name + " is " + expected)
        .atMost(TIMEOUT)
        .until(() -> cluster.getNode(name).state().equals(expected));
  }

  private void killNodes(String... names) throws IOException {
    List<NodeRow> nodes = Stream.of(names).map(cluster::getNode).toList();
    for (NodeRow node : nodes) {
      commandLines.put(node.name(), Files.readString(Path.of("/proc/" + node.pid() + "/cmdline")));
    }
    LocalCluster.stopNodes("KILL", nodes);
  }

  /** Starts only the killed nodes {@code names}, whereas {@code cluster start} starts all. */
  private void startNodes(String... names) throws IOException {
    for (String name : names) {
      Path logFile = Path.of(cluster.getNode(name).logFile());
      Process process =
          new ProcessBuilder(commandLines.get(name).split("\0", 0))
              .directory(logFile.getParent().toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
              .start();
      Files.writeString(logFile.resolveSibling("pid"), String.valueOf(process.pid()));
    }
  }
}
