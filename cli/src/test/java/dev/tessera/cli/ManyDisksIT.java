package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A node with a single data directory gains disks, and loses and replaces one. */
class ManyDisksIT {
  private static final String BUCKET = "photos";
  private static final String NODE = "storage-1";

  @Test
  void addsDrainsAndReplacesDisksOfARunningNode(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    Path first = Files.createDirectory(directory.resolve("disk1"));
    Path second = Files.createDirectory(directory.resolve("disk2"));
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                "--gateways=1",
                "--witnesses=1",
                "--node-flag=storage:--shared-file-system",
                "--node-flag=storage:--disk-timeout=2s");
        S3Client client = cluster.createStrictClient(0)) {
      client.createBucket(request -> request.bucket(BUCKET));
      IntStream.range(0, 20).forEach(index -> putObject(client, index));
      NodeRow node = cluster.getNode(NODE);

      cluster.runCommand("disk", "add", NODE, first.toString()).requireSuccess();
      assertThat(cluster.runCommand("disk", "drain", NODE, node.dataDirectory()).requireSuccess())
          .contains("is drained");
      cluster.runCommand("disk", "remove", NODE, node.dataDirectory()).requireSuccess();
      cluster.runCommand("disk", "add", NODE, second.toString()).requireSuccess();

      Files.move(first, directory.resolve("unmounted"));
      Files.createDirectory(first);
      IntStream.range(20, 40).forEach(index -> putObject(client, index));
      waitUntil(() ->
          cluster
              .runCommand("status")
              .output()
              .matches(
                  "(?s).* (\\d+) of \\1 volumes have.*The disk \\S+disk1 of storage-1 is missing.* It has 0 volumes.*"));
      assertThat(LocalCluster.readMetric(node, "tessera_blob_disk_faulty")).isOne();
      assertThat(first).isEmptyDirectory();
      cluster.runCommand("disk", "replace", NODE, first.toString()).requireSuccess();

      LocalCluster.stopNodes("TERM", List.of(node));
      cluster.startMissingNodes();
      waitUntil(() -> cluster.runCommand("status").exitStatus() == 0);
      assertThat(Files.readString(Path.of(node.logFile())))
          .as("A stop seals the segments")
          .doesNotContain("Recovered segmentId");
      assertThat(LocalCluster.readMetric(cluster.getNode(NODE), "tessera_blob_live_bytes"))
          .isGreaterThanOrEqualTo(
              IntStream.range(0, 40).map(index -> createContent(index).length).sum());
      for (int index = 0; index < 40; index++) {
        String key = "key-" + index;
        assertThat(
                client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray())
            .isEqualTo(createContent(index));
      }
    }
  }

  private static byte[] createContent(int index) {
    byte[] content = new byte[index % 2 == 0 ? 5_000 : 400_000];
    new Random(index).nextBytes(content);
    return content;
  }

  private static void putObject(S3Client client, int index) {
    client.putObject(
        request -> request.bucket(BUCKET).key("key-" + index),
        RequestBody.fromBytes(createContent(index)));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(500)).atMost(Duration.ofMinutes(2)).until(condition);
  }
}
