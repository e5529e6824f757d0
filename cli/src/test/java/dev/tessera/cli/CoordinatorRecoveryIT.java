package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.filefilter.PrefixFileFilter;
import org.apache.commons.io.filefilter.TrueFileFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Follows the coordinator procedures of docs/recovery.md. */
class CoordinatorRecoveryIT {
  private static final String BUCKET = "later";
  private static final String DELETED_KEY_NAME = "deleted-key";

  @TempDir Path directory;
  @TempDir File backupDirectory;

  @Test
  void restoredCoordinatorsAdoptNewerState() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory)) {
      createKey(cluster);
      for (NodeRow node : killCoordinators(cluster, 3)) {
        FileUtils.copyDirectory(getDataDirectory(node), new File(backupDirectory, node.name()));
      }
      cluster.startMissingNodes();
      changeState(cluster);

      for (NodeRow node : killCoordinators(cluster, 3)) {
        FileUtils.deleteDirectory(getDataDirectory(node));
        FileUtils.copyDirectory(new File(backupDirectory, node.name()), getDataDirectory(node));
      }
      cluster.startMissingNodes();
      assertRecovered(cluster);
    }
  }

  @Test
  void twoRestoredCoordinatorsElectALeader() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, "--gateways=1", "--witnesses=1")) {
      for (NodeRow node : killCoordinators(cluster, 2)) {
        FileUtils.copyDirectory(getDataDirectory(node), new File(backupDirectory, node.name()));
      }
      cluster.startMissingNodes();
      createKey(cluster);
      for (NodeRow node : killCoordinators(cluster, 2)) {
        FileUtils.deleteDirectory(getDataDirectory(node));
        FileUtils.copyDirectory(new File(backupDirectory, node.name()), getDataDirectory(node));
      }

      cluster.startMissingNodes("--timeout=20s");

      assertThat(cluster.runCommand("key", "list").requireSuccess()).contains(DELETED_KEY_NAME);
    }
  }

  @Test
  void restoredCoordinatorsThatStartBeforeTheStorageNodesRecover() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, "--witnesses=1")) {
      createKey(cluster);
      for (NodeRow node : killCoordinators(cluster, 3)) {
        FileUtils.copyDirectory(getDataDirectory(node), new File(backupDirectory, node.name()));
      }
      cluster.startMissingNodes();
      changeState(cluster);
      List<NodeRow> storageNodes =
          cluster.getStatus().nodes().stream()
              .filter(node -> node.role().equals("storage"))
              .toList();
      for (NodeRow node : killCoordinators(cluster, 3)) {
        FileUtils.deleteDirectory(getDataDirectory(node));
        FileUtils.copyDirectory(new File(backupDirectory, node.name()), getDataDirectory(node));
      }

      storageNodes.forEach(node -> LocalCluster.sendSignal("STOP", node));
      CompletableFuture<Void> startup = CompletableFuture.runAsync(cluster::startMissingNodes);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertFails(cluster.runCommand("status"), "compare their state"));
      storageNodes.forEach(node -> LocalCluster.sendSignal("CONT", node));

      startup.join();
      assertRecovered(cluster);
    }
  }

  @Test
  void emptyCoordinatorsRebuildFromStorageNodes() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory)) {
      createKey(cluster);
      changeState(cluster);
      for (NodeRow node : killCoordinators(cluster, 2)) {
        FileUtils.deleteDirectory(getDataDirectory(node));
      }
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertFails(cluster.runCommand("status"), "docs/recovery.md"));

      FileUtils.deleteDirectory(getDataDirectory(killCoordinators(cluster, 1).getFirst()));
      cluster.startMissingNodes();
      assertRecovered(cluster);
    }
  }

  @ParameterizedTest(name = "oldDiskCount={0}")
  @ValueSource(ints = {1, 2})
  void disksOfEarlierRebuildsLoseTheirLogs(int oldDiskCount) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, "--witnesses=1")) {
      createKey(cluster);
      for (int index = 0; index < oldDiskCount; index++) {
        List<NodeRow> nodes = killCoordinators(cluster, 3);
        NodeRow kept = nodes.get(index);
        FileUtils.copyDirectory(getDataDirectory(kept), new File(backupDirectory, kept.name()));
        for (NodeRow node : nodes) {
          FileUtils.deleteDirectory(getDataDirectory(node));
        }
        cluster.startMissingNodes();
      }
      changeState(cluster);
      List<NodeRow> restored = killCoordinators(cluster, oldDiskCount);
      for (NodeRow node : restored) {
        FileUtils.deleteDirectory(getDataDirectory(node));
        FileUtils.copyDirectory(new File(backupDirectory, node.name()), getDataDirectory(node));
      }

      cluster.startMissingNodes();

      assertRecovered(cluster);
      assertThat(restored)
          .anySatisfy(node ->
              assertThat(Path.of(node.logFile()))
                  .content()
                  .contains(oldDiskCount == 1 ? "Discarding the log" : "different rebuilds"));
    }
  }

  @Test
  void backupRestoresTheStateAfterEveryCopyIsLost() throws IOException {
    String oldBackup = new File(backupDirectory, "old").getPath();
    String newBackup = new File(backupDirectory, "new").getPath();
    try (LocalCluster cluster = LocalCluster.start(directory)) {
      createKey(cluster);
      cluster.runCommand("state", "backup", oldBackup).requireSuccess();
      changeState(cluster);
      assertFails(cluster.runCommand("state", "backup", oldBackup), "already exists");
      cluster.runCommand("state", "backup", newBackup).requireSuccess();
      assertThat(Files.getPosixFilePermissions(Path.of(newBackup)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertFails(cluster.runCommand("state", "restore", oldBackup), "Nothing was restored");

      LocalCluster.stopNodes("KILL", cluster.getStatus().nodes());
      for (NodeRow node : cluster.getStatus().nodes()) {
        if (node.role().equals("coordinator")) {
          FileUtils.deleteDirectory(getDataDirectory(node));
        } else if (node.role().equals("storage")) {
          FileUtils.listFiles(
                  getDataDirectory(node),
                  new PrefixFileFilter("cluster-state"),
                  TrueFileFilter.INSTANCE)
              .forEach(FileUtils::deleteQuietly);
        }
      }
      CompletableFuture<Void> startup = CompletableFuture.runAsync(cluster::startMissingNodes);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertFails(cluster.runCommand("status"), "tessera state restore"));
      cluster.runCommand("state", "restore", newBackup).requireSuccess();
      assertFails(cluster.runCommand("status"), "tessera state resume");
      assertFails(cluster.runCommand("state", "resume"), "repeat the command with --force");
      assertThat(cluster.runCommand("state", "resume", "--force").requireSuccess())
          .contains("have resumed");
      startup.join();
      assertRecovered(cluster);
    }
  }

  private static void assertFails(Launcher.Result result, String expectedMessage) {
    assertThat(result.output() + result.errors()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  private static File getDataDirectory(NodeRow node) {
    return new File(node.dataDirectory());
  }

  private static List<NodeRow> killCoordinators(LocalCluster cluster, int nodeCount) {
    List<NodeRow> nodes =
        cluster.getStatus().nodes().stream()
            .filter(node -> node.role().equals("coordinator") && node.pid() != null)
            .limit(nodeCount)
            .toList();
    LocalCluster.stopNodes("KILL", nodes);
    return nodes;
  }

  private static void createKey(LocalCluster cluster) {
    cluster
        .runCommand("key", "create", DELETED_KEY_NAME, "--bucket", "*", "--permission", "read")
        .requireSuccess();
  }

  private static void changeState(LocalCluster cluster) {
    try (S3Client client = cluster.createClient(0)) {
      client.createBucket(request -> request.bucket(BUCKET));
      client.putObject(
          request -> request.bucket(BUCKET).key("key"), RequestBody.fromString("content"));
    }
    cluster.runCommand("key", "delete", DELETED_KEY_NAME).requireSuccess();
  }

  private static void assertRecovered(LocalCluster cluster) {
    assertThat(cluster.runCommand("key", "list").requireSuccess()).doesNotContain(DELETED_KEY_NAME);
    try (S3Client client = cluster.createClient(1)) {
      client.createBucket(request -> request.bucket("recovered"));
      assertThat(
              client.getObjectAsBytes(request -> request.bucket(BUCKET).key("key")).asUtf8String())
          .isEqualTo("content");
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> cluster.runCommand("status").requireSuccess());
  }
}
