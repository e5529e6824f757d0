package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** A storage node loses its disk again just after its new identity has become a voter. */
class RepeatedDiskLossIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void servesAndRepairsItsGroupsAndVolumes(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(directory, "--gateways=1", "--witnesses=1");
        S3Client client = cluster.createClient(0)) {
      client.createBucket(request -> request.bucket(CheckedWriter.BUCKET));
      CheckedWriter writer = new CheckedWriter(1, () -> client);
      writer.awaitWrites(50);

      wipeNode(cluster);
      // This starts the node without waiting until it is ready.
      cluster.runCommand(
          "cluster", "start", "--detach", "--cores=2", "--memory=4GiB", "--timeout=1s");
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() ->
              hasChangedReplicas(cluster, "storage-1") || hasChangedReplicas(cluster, "storage-3"));
      wipeNode(cluster);
      writer.awaitWrites(50);
      awaitDegradedGroupCount(cluster, "[1-9]");
      cluster.startMissingNodes();

      awaitDegradedGroupCount(cluster, "0");
      assertThat(writer.stopAndGetFailure()).isNull();
      await().atMost(TIMEOUT).until(() -> cluster.runCommand("status").exitStatus() == 0);
      writer.verifyContents(client);
    }
  }

  private static void awaitDegradedGroupCount(LocalCluster cluster, String countPattern) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.runCommand("status", "--json").toString())
                .containsPattern("\"degradedGroupCount\" *: " + countPattern));
  }

  private static void wipeNode(LocalCluster cluster) throws IOException {
    var node = cluster.getNode("storage-2");
    LocalCluster.stopNodes("KILL", List.of(node));
    FileUtils.deleteDirectory(new File(node.dataDirectory()));
  }

  private static boolean hasChangedReplicas(LocalCluster cluster, String nodeName)
      throws IOException {
    return Files.readString(Path.of(cluster.getNode(nodeName).logFile()))
        .contains("because the replicas changed");
  }
}
