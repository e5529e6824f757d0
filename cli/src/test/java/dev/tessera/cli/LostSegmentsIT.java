package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Storage nodes start with their blob index but without their segment files. */
class LostSegmentsIT {
  private static final String BUCKET = "photos";
  private static final String KEY = "2024/summer trip.jpg";
  private static final String LOST_OBJECT = "s3://photos/2024/summer%20trip.jpg";

  @Test
  void repairsOneReplicaAndNamesTheObjectThatHasNone(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    byte[] content = new byte[5 << 20];
    new Random(1).nextBytes(content);
    try (LocalCluster cluster = LocalCluster.start(directory, "--gateways=1", "--witnesses=1");
        S3Client client = cluster.createClient(0)) {
      client.createBucket(request -> request.bucket(BUCKET));
      client.putObject(request -> request.bucket(BUCKET).key(KEY), RequestBody.fromBytes(content));
      client.putObject(
          request -> request.bucket(BUCKET).key("inline"), RequestBody.fromString("a"));

      restartWithoutSegments(cluster, "storage-1");
      NodeRow repaired = cluster.getNode("storage-1");
      waitUntil(() ->
          LocalCluster.readMetric(repaired, "tessera_blob_repaired_bytes_total") >= content.length);
      waitUntil(() -> cluster.runCommand("status").exitStatus() == 0);

      restartWithoutSegments(cluster, "storage-1", "storage-2", "storage-3");
      waitUntil(() -> cluster.sumMetric("tessera_cluster_blobs_lost") == 2);
      Launcher.Result status = cluster.runCommand("status");
      assertThat(status.exitStatus()).isOne();
      assertThat(status.output())
          .contains("2 blobs are lost", "upload those objects again", LOST_OBJECT);
      assertThat(cluster.runCommand("bucket", "lost-objects").output().lines())
          .containsExactly(LOST_OBJECT);

      client.putObject(request -> request.bucket(BUCKET).key(KEY), RequestBody.fromBytes(content));
      waitUntil(() -> cluster.runCommand("status").exitStatus() == 0);
      assertThat(client.getObjectAsBytes(request -> request.bucket(BUCKET).key(KEY)).asByteArray())
          .isEqualTo(content);
    }
  }

  private static void restartWithoutSegments(LocalCluster cluster, String... names)
      throws IOException {
    List<NodeRow> nodes = Arrays.stream(names).map(cluster::getNode).toList();
    LocalCluster.stopNodes("TERM", nodes);
    for (NodeRow node : nodes) {
      try (Stream<Path> paths = Files.walk(Path.of(node.dataDirectory()))) {
        for (Path path : paths.filter(each -> each.toString().endsWith(".segment")).toList()) {
          Files.delete(path);
        }
      }
    }
    cluster.startMissingNodes();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(500)).atMost(Duration.ofMinutes(2)).until(condition);
  }
}
