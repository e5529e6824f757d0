package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Changes the credentials and the wire format of a cluster whose clients never retry. */
class RollingChangeIT {
  @TempDir Path directory;
  @AutoClose LocalCluster cluster;
  @AutoClose S3Client firstClient;
  @AutoClose S3Client secondClient;
  final AtomicReference<S3Client> selectedClient = new AtomicReference<>();
  CheckedWriter writer;

  @BeforeEach
  void startClusterAndWriter() {
    cluster = LocalCluster.start(directory.resolve("cluster"));
    firstClient = cluster.createStrictClient(0);
    secondClient = cluster.createStrictClient(1);
    firstClient.createBucket(request -> request.bucket(CheckedWriter.BUCKET));
    selectedClient.set(firstClient);
    writer = new CheckedWriter(1, selectedClient::get);
    writer.awaitWrites(60);
  }

  @AfterEach
  void verifyWrites() {
    writer.awaitWrites(10);
    assertThat(writer.stopAndGetFailure()).isNull();
    writer.verifyContents(selectedClient.get());
  }

  /** Stops each role's node with {@code number}, after the writer has left that gateway. */
  void stopMachine(int number) {
    selectedClient.set(number == 1 ? secondClient : firstClient);
    writer.awaitWrites(2);
    LocalCluster.stopNodes(
        "TERM",
        cluster.getStatus().nodes().stream()
            .filter(node -> node.name().endsWith("-" + number))
            .toList());
  }

  @Test
  void rotatesCredentialsAndThenRejectsTheOldFile() throws IOException {
    Path oldFile =
        Files.copy(cluster.getDirectory().resolve("credentials.pem"), directory.resolve("old.pem"));
    String coordinators =
        "--coordinators="
            + String.join(
                ",",
                Stream.of(1, 2, 3)
                    .map(number -> cluster.getNode("coordinator-" + number).address())
                    .toList());

    String undistributed =
        "--credentials=" + Files.copy(oldFile, directory.resolve("undistributed.pem"));
    Launcher.runTessera("credentials", "rotate", coordinators, undistributed).requireSuccess();
    Launcher.Result prematureStep =
        Launcher.runTessera("credentials", "rotate", coordinators, undistributed);
    assertThat(prematureStep.exitStatus()).isEqualTo(1);
    assertThat(prematureStep.errors()).contains("storage-1 has keys [1-");

    for (int step = 1; step <= 3; step++) {
      assertThat(cluster.runCommand("credentials", "rotate").requireSuccess())
          .contains("Step " + step);
    }
    assertThat(cluster.runCommand("credentials", "status").requireSuccess())
        .contains("Every node has keys [2-", "No rotation is in progress");
    assertThat(Launcher.runTessera("status", coordinators, "--credentials=" + oldFile).errors())
        .contains("another cluster");
    writer.awaitWrites(10);
    for (var node : cluster.getStatus().nodes()) {
      // Only outgoing connections count: a node may close that of the command while it exits.
      assertThat(Files.readAllLines(Path.of(node.logFile())))
          .noneMatch(line -> line.matches(".*No connection to .*credentials file no longer has.*"));
    }
    stopMachine(1);
    cluster.startMissingNodes();
  }

  @Test
  void usesTheNextWireVersionOnlyOnceEveryNodeSupportsIt() throws IOException {
    NextRelease nextRelease = new NextRelease(directory);
    List<Path> storageLogs =
        cluster.getStatus().nodes().stream()
            .filter(node -> node.role().equals("storage"))
            .map(node -> Path.of(node.logFile()))
            .toList();
    upgradeMachine(nextRelease, 1);
    upgradeMachine(nextRelease, 2);
    Launcher.Result premature = nextRelease.runCommand(cluster, "upgrade", "finalize");
    assertThat(premature.exitStatus()).isEqualTo(1);
    assertThat(premature.errors())
        .contains("coordinator-3", "storage-3")
        .doesNotContain("storage-1");
    upgradeMachine(nextRelease, 3);
    storageLogs.forEach(
        log -> assertThat(log).content().doesNotContain(NextRelease.NEW_COMMAND_LOG_LINE));

    // The coordinators list a restarted gateway's previous process for a few seconds.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> nextRelease.runCommand(cluster, "upgrade", "finalize").requireSuccess());
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            storageLogs.forEach(
                log -> assertThat(log).content().contains(NextRelease.NEW_COMMAND_LOG_LINE)));
    String version = "wire format version " + NextRelease.WIRE_VERSION;
    assertThat(nextRelease.runCommand(cluster, "upgrade", "status").requireSuccess())
        .contains("The cluster uses " + version);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(cluster.runCommand("status").errors())
                .contains("the peer has " + version, "upgrade this node"));

    // This JVM runs the old release too, so a node that has saved the new map rejects it.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.getNode("storage-3").state().equals("unresponsive"));
    LocalCluster.stopNodes("TERM", List.of(cluster.getNode("storage-3")));
    assertThat(
            cluster
                .runCommand("cluster", "start", "--detach", "--cores=2", "--memory=4GiB")
                .errors())
        .contains("storage-3 exited", "the cluster uses " + version);
  }

  void upgradeMachine(NextRelease release, int number) {
    stopMachine(number);
    release
        .runCommand(cluster, "cluster", "start", "--detach", "--cores=2", "--memory=4GiB")
        .requireSuccess();
  }
}
