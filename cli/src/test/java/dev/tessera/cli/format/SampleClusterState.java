package dev.tessera.cli.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.cli.Launcher;
import dev.tessera.cli.TestReceiver;
import dev.tessera.command.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * The data of wire version 4 that belongs to no bucket: disk tables and labels, a deletion backlog,
 * master keys, a deleted access key, a webhook with waiting events, and the time of the erasure.
 */
record SampleClusterState(PortableCluster cluster) {
  static final String WEBHOOK_NAME = "worker";

  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String ERASED_BUCKET = "erased";
  private static final String DELETED_KEY_NAME = "deleted";
  private static final int DISK_COUNT = 5;
  private static final String BACKLOG_BUCKET = "backlog";
  private static final int BACKLOG_BYTES = 300_000;

  /** Call it before the first start. Each storage node gets another layout of directories. */
  void createFiles() throws IOException {
    cluster.createMetadataDisk("storage-1");
    cluster.createDisk("storage-1");
    cluster.createDisk("storage-2");
    Launcher.runTessera("master-key", "create", cluster.getMasterKeyFile().toString())
        .requireSuccess();
  }

  /** Runs the cluster with a short deadline, until it has erased a bucket. */
  void runErasure() throws IOException {
    cluster.setOptions("-Dtessera.test.callRetentionMillis=6000", "--erasure-deadline=64s");
    cluster.startNodes("--orphan-interval=2s");
    cluster.createAccessKey();
    try (S3Client client = cluster.createClient()) {
      new SampleBucket(client, ERASED_BUCKET).write();
      client
          .listObjectsV2(request -> request.bucket(ERASED_BUCKET))
          .contents()
          .forEach(object ->
              client.deleteObject(request -> request.bucket(ERASED_BUCKET).key(object.key())));
      client.deleteBucket(request -> request.bucket(ERASED_BUCKET));
    }
    long deletionMillis = System.currentTimeMillis();
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(5))
        .until(() -> cluster.readErasedMillis() > deletionMillis);
    Files.writeString(getErasedTimeFile(), Long.toString(deletionMillis));
    cluster.terminateNodes();
    cluster.setOptions("");
  }

  void write() {
    cluster.runCommand("webhook", "add", WEBHOOK_NAME, PortableCluster.formatUnusedUrl());
    cluster.runCommand("key", "create", DELETED_KEY_NAME, "--bucket=*", "--permission=read");
    cluster.runCommand("key", "delete", DELETED_KEY_NAME);
  }

  /** Leaves a deletion in the backlog of a node that is down. */
  void deleteWithoutOneNode() {
    try (S3Client client = cluster.createClient()) {
      client.createBucket(request -> request.bucket(BACKLOG_BUCKET));
      long previousBytes = readLiveBytes("storage-1");
      client.putObject(
          request -> request.bucket(BACKLOG_BUCKET).key("deleted"),
          RequestBody.fromBytes(new byte[BACKLOG_BYTES]));
      await().atMost(TIMEOUT).until(() -> readLiveBytes("storage-1") > previousBytes);
      cluster.killNode("storage-3");
      client.deleteObject(request -> request.bucket(BACKLOG_BUCKET).key("deleted"));
      await().atMost(TIMEOUT).until(() -> readLiveBytes("storage-1") <= previousBytes);
    }
  }

  void rotateMasterKey() {
    Launcher.runTessera("master-key", "add", cluster.getMasterKeyFile().toString())
        .requireSuccess();
    cluster.runCommand("master-key", "rotate", "--master-keys=" + cluster.getMasterKeyFile());
  }

  /** {@code bucketCount} is the number of {@link TenantSampleBucket}s. */
  void assertContents(int bucketCount) throws IOException {
    cluster.runCommand("master-key", "status", "--master-keys=" + cluster.getMasterKeyFile());
    assertThat(cluster.runCommand("key", "list")).doesNotContain(DELETED_KEY_NAME);
    assertThat(cluster.readErasedMillis())
        .isGreaterThan(Long.parseLong(Files.readString(getErasedTimeFile())));
    assertDisks();
    assertWaitingEvents(bucketCount);
  }

  /** The other replicas would hide a disk or an index that a node cannot read. */
  private void assertDisks() throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(Json.MAPPER.readTree(cluster.runCommand("disk", "list", "--json")).values())
                .hasSize(DISK_COUNT)
                .allSatisfy(row -> {
                  assertThat(row.at("/disk/state").asString()).isEqualToIgnoringCase("online");
                  assertThat(row.at("/disk/liveBytes").asLong()).isPositive();
                }));
    for (String name : List.of("storage-1", "storage-2", "storage-3")) {
      assertThat(cluster.readLog(name)).doesNotContain("Rebuilding");
    }
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(readLiveBytes("storage-3"))
                .as("the bytes of the node that has missed a deletion")
                .isEqualTo(readLiveBytes("storage-1")));
  }

  private long readLiveBytes(String nodeName) {
    return Json.MAPPER
        .readTree(cluster.runCommand("disk", "list", "--json", "--node=" + nodeName))
        .valueStream()
        .mapToLong(row -> row.at("/disk/liveBytes").asLong())
        .sum();
  }

  /** Once the archive is older than the webhook's retention, its events arrive as a drop report. */
  private void assertWaitingEvents(int bucketCount) throws IOException {
    try (TestReceiver receiver = new TestReceiver(TestReceiver.Mode.WORKING)) {
      cluster.runCommand("webhook", "update", WEBHOOK_NAME, "--url=" + receiver.getUrl());
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(
                      receiver.describeEvents().values().stream().mapToLong(List::size).sum()
                          + receiver.countReportedDrops())
                  .isEqualTo((long) bucketCount * TenantSampleBucket.EVENT_COUNT));
    }
  }

  private Path getErasedTimeFile() {
    return cluster.getDataDirectory().resolve("erased-before-millis");
  }
}
