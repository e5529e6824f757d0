package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Node 3 misses writes that nodes 1 and 2 commit. Node 1 is then paused and node 2 loses its copy.
 * If nodes 2 and 3 elected a leader, the writes would be lost.
 */
class DiskLossIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration ELECTION_OBSERVATION = Duration.ofSeconds(3);
  private static final AtomicInteger NEXT_SEED = new AtomicInteger();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static LocalCluster cluster;
  @AutoClose static S3Client client;

  @TempDir Path backup;

  /** A change to the data directory of a stopped node. */
  interface Damage {
    void apply(Path dataDirectory) throws IOException;
  }

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.start(directory, "--gateways=1", "--witnesses=1");
    client = cluster.createClient(0);
    client.createBucket(request -> request.bucket(CheckedWriter.BUCKET));
  }

  @Test
  void storageNodeWithAnEmptyDiskRejoinsAsANewNode() throws IOException {
    damageStorageNode(data -> FileUtils.deleteDirectory(data.toFile()));
    assertThat(listNodeDirectories("storage-2")).hasSize(1);
  }

  @Test
  void storageNodeWithAnOldDiskRejoinsAsANewNodeAndKeepsTheOldFiles() throws IOException {
    List<Path> before = listNodeDirectories("storage-2");
    damageStorageNode(this::restoreBackup);
    assertThat(listNodeDirectories("storage-2")).containsAll(before).hasSize(before.size() + 1);
  }

  @Test
  void storageNodeWithCorruptLogsIsRebuiltUnderItsId() throws IOException {
    List<Path> before = listNodeDirectories("storage-2");
    damageStorageNode(data -> overwriteFiles(data, file -> file.getParent().endsWith("log")));
    assertThat(listNodeDirectories("storage-2")).isEqualTo(before);
  }

  @Test
  void storageNodeWithCorruptStoresIsRebuiltUnderItsId() throws IOException {
    List<Path> before = listNodeDirectories("storage-2");
    damageStorageNode(
        data -> overwriteFiles(data, file -> file.toString().contains("/state/MANIFEST")));
    assertThat(listNodeDirectories("storage-2")).isEqualTo(before);
  }

  @Test
  void coordinatorWithAnOldDiskRejoinsAsANewNode() throws IOException {
    List<Path> before = listNodeDirectories("coordinator-2");
    runVotingTest(
        "coordinator",
        () -> client.createBucket(request -> request.bucket("during-outage")),
        this::restoreBackup);
    assertThat(listNodeDirectories("coordinator-2")).hasSize(before.size() + 1);

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> client.createBucket(request -> request.bucket("after-outage")) != null);
    assertThat(client.listBuckets().buckets())
        .extracting(bucket -> bucket.name())
        .contains("during-outage", "after-outage");
  }

  private void damageStorageNode(Damage damage) throws IOException {
    CheckedWriter writer = new CheckedWriter(NEXT_SEED.incrementAndGet(), () -> client);
    writer.awaitWrites(50);
    runVotingTest(
        "storage",
        () -> {
          writer.awaitWrites(100);
          assertThat(writer.stopAndGetFailure()).isNull();
        },
        damage);
    writer.verifyContents(client);

    // Node 2 must be a full member again: without node 1, every majority needs it.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.runCommand("status", "--json").requireSuccess())
                .containsPattern("\"degradedGroupCount\" *: 0")
                .containsPattern("\"degradedCount\" *: 0")
                .containsPattern("\"movingCount\" *: 0"));
    LocalCluster.stopNodes("KILL", List.of(cluster.getNode("storage-1")));
    writer.verifyContents(client);
    cluster.startMissingNodes();
  }

  private void runVotingTest(String role, Runnable commitWrites, Damage damage) throws IOException {
    NodeRow damaged = cluster.getNode(role + "-2");
    Path data = Path.of(damaged.dataDirectory());
    LocalCluster.stopNodes("KILL", List.of(damaged));
    FileUtils.copyDirectory(data.toFile(), backup.toFile());
    cluster.startMissingNodes();

    NodeRow complete = cluster.getNode(role + "-1");
    NodeRow lagging = cluster.getNode(role + "-3");
    LocalCluster.stopNodes("KILL", List.of(lagging));
    commitWrites.run();
    LocalCluster.sendSignal("STOP", complete);
    try {
      LocalCluster.stopNodes("KILL", List.of(cluster.getNode(damaged.name())));
      damage.apply(data);
      // This starts both nodes, and then times out because of the paused one.
      cluster.runCommand(
          "cluster", "start", "--detach", "--cores=2", "--memory=4GiB", "--timeout=1s");
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> countLeaderStarts(lagging) >= 0);
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.getNode(damaged.name()).state().endsWith("ready"));
      await()
          .during(ELECTION_OBSERVATION)
          .failFast(() -> countLeaderStarts(lagging) + countLeaderStarts(damaged) > 0)
          .until(() -> true);
    } finally {
      LocalCluster.sendSignal("CONT", complete);
    }
    cluster.startMissingNodes();
  }

  private static double countLeaderStarts(NodeRow node) {
    return LocalCluster.readMetric(node, "tessera_raft_leader_starts_total");
  }

  private void restoreBackup(Path dataDirectory) throws IOException {
    FileUtils.deleteDirectory(dataDirectory.toFile());
    FileUtils.copyDirectory(backup.toFile(), dataDirectory.toFile());
  }

  private static void overwriteFiles(Path dataDirectory, Predicate<Path> filter)
      throws IOException {
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      List<Path> selected = files.filter(filter).toList();
      assertThat(selected).isNotEmpty();
      for (Path file : selected) {
        Files.write(file, "garbage".repeat(10).getBytes(UTF_8), StandardOpenOption.WRITE);
      }
    }
  }

  private static List<Path> listNodeDirectories(String nodeName) throws IOException {
    try (Stream<Path> entries = Files.list(Path.of(cluster.getNode(nodeName).dataDirectory()))) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }
}
