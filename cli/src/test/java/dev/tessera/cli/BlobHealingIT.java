package dev.tessera.cli;

import static dev.tessera.cli.LocalCluster.readMetric;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Blob repair and collection on a real cluster, observed through S3 and the nodes' metrics. */
class BlobHealingIT {
  private static final String BUCKET = "photos";
  private static final String LIVE_BYTES = "tessera_blob_live_bytes";
  private static final String TWO_COPY_WRITES = "tessera_blob_two_copy_writes_total";

  /** Too long for the caches, so that every read reaches a disk. */
  private static final int OBJECT_BYTES = 300_000;

  @TempDir Path directory;
  private final Map<String, byte[]> objects = new TreeMap<>();
  private final Random random = new Random(1);

  @Test
  void repairsMissedWritesCorruptionAndLostNode() throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory,
                "--node-flag=storage:--scrub-interval=1s",
                "--node-flag=coordinator:--replace-after=20s");
        S3Client client = cluster.createClient(0)) {
      client.createBucket(request -> request.bucket(BUCKET));
      putObjects(client, 30);
      // A node that is still warming up may have been skipped as slow.
      double earlierCount = cluster.sumMetric(TWO_COPY_WRITES);
      LocalCluster.stopNodes("KILL", List.of(cluster.getNode("storage-3")));
      putObjects(client, 30);
      assertThat(cluster.sumMetric(TWO_COPY_WRITES)).isEqualTo(earlierCount + 30);
      cluster.startMissingNodes();
      NodeRow returned = cluster.getNode("storage-3");
      waitUntil(() -> readMetric(returned, LIVE_BYTES) >= 60L * OBJECT_BYTES);

      // With two copies destroyed, every object depends on the copy that storage-3 repaired.
      for (String name : List.of("storage-1", "storage-2")) {
        NodeRow node = cluster.getNode(name);
        for (Path segment : listSegments(node)) {
          Files.write(segment, new byte[(int) Files.size(segment)], StandardOpenOption.WRITE);
        }
      }
      for (String name : List.of("storage-1", "storage-2")) {
        NodeRow node = cluster.getNode(name);
        waitUntil(
            () -> readMetric(node, "tessera_blob_repaired_bytes_total") >= 60L * OBJECT_BYTES);
      }

      cluster.startMissingNodes("--storage=4");
      LocalCluster.stopNodes("KILL", List.of(returned));
      NodeRow added = cluster.getNode("storage-4");
      waitUntil(() -> readMetric(added, LIVE_BYTES) >= 60L * OBJECT_BYTES);
      verifyObjects(client);
    }
  }

  @Test
  void reclaimsAllSpaceWithoutDisturbingTransfers() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory,
                "--node-flag=storage:--orphan-interval=1s",
                "--node-flag=storage:--max-blob-size=128MiB");
        S3Client client = cluster.createClient(0)) {
      client.createBucket(request -> request.bucket(BUCKET));
      byte[] video = createContent(64 << 20);
      client.putObject(
          request -> request.bucket(BUCKET).key("video"), RequestBody.fromBytes(video));
      // All blobs but the last are stored before the digest turns out to be wrong.
      assertThatThrownBy(() ->
              client.putObject(
                  request ->
                      request.bucket(BUCKET).key("orphan").contentMD5("AAAAAAAAAAAAAAAAAAAAAA=="),
                  RequestBody.fromBytes(createContent(13 << 20))))
          .isInstanceOf(S3Exception.class);
      assertThat(cluster.sumMetric(LIVE_BYTES)).isGreaterThan(3.0 * video.length);

      assertThatThrownBy(() -> putObjects(client, 1_000))
          .isInstanceOfSatisfying(
              S3Exception.class, failure -> assertThat(failure.statusCode()).isEqualTo(507));
      List<String> keys = new ArrayList<>(objects.keySet());
      for (String key : keys.subList(5, keys.size())) {
        client.deleteObject(request -> request.bucket(BUCKET).key(key));
        objects.remove(key);
      }

      try (InputStream download =
          client.getObject(request -> request.bucket(BUCKET).key("video"))) {
        client.deleteObject(request -> request.bucket(BUCKET).key("video"));
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        // The download is throttled until the deletion and an orphan sweep have reached the nodes.
        waitUntil(() -> {
          received.write(download.readNBytes(64 << 10));
          return cluster.sumMetric("tessera_blob_orphans_total") >= 3
              && cluster.sumMetric("tessera_blob_deletes_total") >= 3 * (keys.size() - 5 + 16);
        });
        download.transferTo(received);
        assertThat(Arrays.mismatch(received.toByteArray(), video)).isEqualTo(-1);
      }

      // The space is free only once compaction has followed the deletions.
      waitUntil(() -> tryPutObject(client));
      putObjects(client, 5);
      verifyObjects(client);
      objects
          .keySet()
          .forEach(key -> client.deleteObject(request -> request.bucket(BUCKET).key(key)));
      for (int number = 1; number <= 3; number++) {
        NodeRow node = cluster.getNode("storage-" + number);
        waitUntil(() -> listSegments(node).isEmpty());
      }
    }
  }

  private byte[] createContent(int length) {
    byte[] content = new byte[length];
    random.nextBytes(content);
    return content;
  }

  private void putObjects(S3Client client, int count) {
    for (int index = 0; index < count; index++) {
      String key = "photo-" + random.nextLong();
      byte[] content = createContent(OBJECT_BYTES);
      client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
      objects.put(key, content);
    }
  }

  /** Returns false if the PUT got 507. */
  private boolean tryPutObject(S3Client client) {
    try {
      putObjects(client, 1);
      return true;
    } catch (S3Exception failure) {
      assertThat(failure.statusCode()).isEqualTo(507);
      return false;
    }
  }

  private void verifyObjects(S3Client client) {
    objects.forEach((key, expected) ->
        assertThat(
                client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray())
            .isEqualTo(expected));
  }

  private static List<Path> listSegments(NodeRow node) throws IOException {
    try (Stream<Path> paths = Files.list(Path.of(node.dataDirectory()))) {
      Path blobs =
          paths
              .map(path -> path.resolve("blobs"))
              .filter(Files::isDirectory)
              .findAny()
              .orElseThrow();
      try (Stream<Path> segments = Files.list(blobs.resolve("segments"))) {
        return segments.toList();
      }
    }
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(500)).atMost(Duration.ofMinutes(3)).until(condition);
  }
}
