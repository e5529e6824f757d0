package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.command.Json;
import dev.tessera.disk.DurableFiles;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import tools.jackson.databind.JsonNode;

/** Replaces every node that has a disk, while clients write, and then reads from the new disks. */
class ClusterManagementIT {
  private static final int PHOTO_COUNT = 100;
  private static final int PHOTO_BYTES = 100_000;

  @AutoClose private LocalCluster cluster;
  @AutoClose private S3Client client;
  private CheckedWriter writer;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.start(
            directory,
            "--gateways=1",
            "--witnesses=1",
            "--node-flag=coordinator:--replace-after=20s");
    client = cluster.createClient(0);
    client.createBucket(request -> request.bucket(CheckedWriter.BUCKET));
    IntStream.range(0, PHOTO_COUNT)
        .forEach(index ->
            client.putObject(
                request -> request.bucket(CheckedWriter.BUCKET).key("photo" + index),
                RequestBody.fromBytes(createPhoto(index))));
    writer = new CheckedWriter(1, () -> client);
  }

  @AfterEach
  void stopWriter() {
    writer.stopAndGetFailure();
  }

  @Test
  void rebuildsEveryWipedStorageNodeAndCoordinator() throws IOException {
    for (int number = 1; number <= 3; number++) {
      List<NodeRow> nodes =
          List.of(cluster.getNode("storage-" + number), cluster.getNode("coordinator-" + number));
      LocalCluster.stopNodes("KILL", nodes);
      for (NodeRow node : nodes) {
        DurableFiles.deleteDirectory(Path.of(node.dataDirectory()));
      }
      cluster.startMissingNodes();
      waitUntilHealthy(8);
    }
    verifyObjectsWithColdGateway();
  }

  @Test
  void growsDecommissionsAndReplacesDeadNode() {
    Launcher.Result rejected = cluster.runCommand("node", "decommission", "storage-1");
    assertThat(rejected.exitStatus()).isEqualTo(1);
    assertThat(rejected.errors()).contains("fewer than 3 zones");

    cluster.startMissingNodes("--storage=5");
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() ->
            fetchStatus()
                    .at("/nodes")
                    .valueStream()
                    .filter(node -> node.get("liveBytes").asLong() > 0)
                    .count()
                == 5);
    assertThat(cluster.runCommand("node", "decommission", "storage-1").requireSuccess())
        .contains("storage-1 is drained");
    LocalCluster.stopNodes(
        "KILL", List.of(cluster.getNode("storage-1"), cluster.getNode("storage-2")));
    waitUntilHealthy(8);

    // Only the two added nodes are left.
    LocalCluster.stopNodes("KILL", List.of(cluster.getNode("storage-3")));
    writer.awaitWrites(50);
    assertThat(writer.stopAndGetFailure()).isNull();
    verifyObjects(client);
  }

  private static byte[] createPhoto(int index) {
    byte[] content = new byte[PHOTO_BYTES];
    new Random(index).nextBytes(content);
    return content;
  }

  private JsonNode fetchStatus() {
    return Json.MAPPER.readTree(cluster.runCommand("status", "--json").output());
  }

  /**
   * The node count shows that the replaced nodes are forgotten, so that nothing depends on them.
   */
  private void waitUntilHealthy(int nodeCount) {
    await()
        .atMost(Duration.ofMinutes(3))
        .untilAsserted(() -> {
          JsonNode status = fetchStatus();
          assertThat(status.at("/health").asString()).as("%s", status).isEqualTo("HEALTHY");
          assertThat(status.at("/nodes")).hasSize(nodeCount);
          assertThat(status.at("/nodes"))
              .filteredOn(node -> node.at("/info/role").asString().equals("COORDINATOR"))
              .extracting(node -> node.get("groupCount").asInt())
              .containsExactly(1, 1, 1);
        });
  }

  private void verifyObjectsWithColdGateway() {
    writer.awaitWrites(50);
    assertThat(writer.stopAndGetFailure()).isNull();
    LocalCluster.stopNodes("KILL", List.of(cluster.getNode("gateway-1")));
    cluster.startMissingNodes();
    try (S3Client coldClient = cluster.createClient(0)) {
      verifyObjects(coldClient);
    }
  }

  private void verifyObjects(S3Client reader) {
    writer.verifyContents(reader);
    IntStream.range(0, PHOTO_COUNT)
        .forEach(index ->
            assertThat(
                    reader
                        .getObjectAsBytes(
                            request -> request.bucket(CheckedWriter.BUCKET).key("photo" + index))
                        .asByteArray())
                .isEqualTo(createPhoto(index)));
  }
}
