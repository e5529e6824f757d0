package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.cli.local.ClusterStatusCommand.NodeRow;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  void emptyCoordinatorsRebuildFromStorageNodes() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory)) {
      createKey(cluster);
      changeState(cluster);
      for (NodeRow node : killCoordinators(cluster, 2)) {
        FileUtils.deleteDirectory(getDataDirectory(node));
      }
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> {
            Launcher.Result status = cluster.runCommand("status");
            assertThat(status.exitStatus()).isEqualTo(1);
            assertThat(status.errors()).contains("docs/recovery.md");
          });

      FileUtils.deleteDirectory(getDataDirectory(killCoordinators(cluster, 1).getFirst()));
      cluster.startMissingNodes();
      assertRecovered(cluster);
    }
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
