package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.sumLengths;
import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas become complete again after missed writes, membership changes and corruption. */
class BlobRepairTest extends BlobClusterFixture {
  @Test
  void returningReplicaGetsMissedWritesAndSpreadsNoGarbage() throws IOException {
    startCluster(3);
    new FakeGroup(cluster, client);
    var deleted = client.writeMix(100);
    cluster.getNode(3).stop();
    client.deleteBlobs(deleted.keySet(), 1, 2);
    var contents = client.writeMix(100);
    assertThat(client.getTwoCopyCount()).isEqualTo(101);
    // The comparisons after the cluster's start may have copied a write that was still in flight.
    waitUntil(() -> !listUnsyncedPeers(cluster.getNode(1)).contains(2));
    long repairedBytes = cluster.getNode(1).getReport().repairedBytes();

    cluster.getNode(3).start();
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(1)));
    cluster.assertStoredOn(cluster.getNode(3), contents);
    // Only the orphans of the attempts that found node 3 down are stored beside the contents.
    waitUntil(() -> cluster.getNode(3).getLiveBytes() == cluster.getNode(1).getLiveBytes());
    assertThat(cluster.getNode(1).getReport().repairedBytes()).isEqualTo(repairedBytes);
    // A node that has just started keeps deleted blobs readable for its grace period.
    client.awaitStatus(cluster.getNode(3), deleted.keySet(), ReadStatus.DELETED);
  }

  @Test
  void aNodeWithARebuiltIndexReportsCorruptBlobsUntilAllAreIntact() throws IOException {
    startCluster(3);
    int[] lengths = new int[40];
    Arrays.fill(lengths, 20_000);
    var contents = client.writeBlobs(lengths);
    FaultyNode node = cluster.getNode(3);
    waitUntil(() -> node.isSynced(1));
    node.stop();
    for (Path segment : node.listSegments()) {
      // The footer and the first and last records stay intact.
      byte[] bytes = Files.readAllBytes(segment);
      Arrays.fill(bytes, bytes.length / 2, bytes.length / 2 + 100, (byte) 0);
      Files.write(segment, bytes);
    }
    DurableFiles.deleteDirectory(node.directory.resolve("index"));

    node.start();
    waitUntil(() -> node.isSynced(1) && node.getReport().corruptBlobCount() == 0);

    assertThat(node.getCount("tessera.blob.corruptions")).isPositive();
    cluster.assertStoredOn(node, contents);
  }

  @Test
  void aRestartWithoutMissedWritesListsNoRow() throws IOException {
    startCluster(3);
    client.writeMix(500);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(1)));
    FaultyNode node = cluster.getNode(3);
    waitUntil(() -> node.getLiveBytes() == cluster.getNode(1).getLiveBytes());
    double listedCount = cluster.getNode(1).getCount("tessera.blob.listed.rows");

    node.stop();
    node.start();
    waitUntil(() -> node.isSynced(1));

    assertThat(cluster.getNode(1).getCount("tessera.blob.listed.rows")).isEqualTo(listedCount);
  }

  @Test
  void deletedBlobsAreNotCopiedFromReplicaThatMissedDeletion() throws IOException {
    startCluster(3);
    var deleted = client.writeMix(100);
    FaultyNode stale = cluster.getNode(3);
    stale.stop();
    // Without a map, the node serves its index but does not adopt the tombstones.
    stale.mapSupplier = () -> ClusterMap.EMPTY;
    stale.start();
    client.deleteBlobs(deleted.keySet(), 1, 2);
    FaultyNode node = cluster.getNode(1);
    node.stop();
    node.start();

    waitUntil(() -> node.isSynced(1) && node.getLiveBytes() == 0);
    assertThat(node.getReport().repairedBytes()).isZero();
    assertThat(stale.getLiveBytes()).isEqualTo(sumLengths(deleted.keySet()));
  }

  @Test
  void missedWritesAreRepairedAlthoughTheirHoldersRestart() throws IOException {
    startCluster(3);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(1)));
    cluster.getNode(3).pause();
    var contents = client.writeMix(20);
    for (int id = 1; id <= 2; id++) {
      cluster.getNode(id).stop();
      cluster.getNode(id).start();
    }
    cluster.getNode(3).resume();
    await()
        .ignoreExceptions()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> cluster.assertStoredOn(cluster.getNode(3), contents));
  }

  @Test
  void replacementCopiesUnionOfSurvivors() throws IOException {
    startCluster(4);
    var contents = client.writeMix(2_000);
    // Nodes 1 and 2 never run together again, so each has blobs that the other lacks.
    cluster.getNode(1).stop();
    contents.putAll(cluster.createClient().writeMix(50));
    cluster.getNode(2).stop();
    cluster.getNode(1).mapSupplier = () -> ClusterMap.EMPTY;
    cluster.getNode(2).mapSupplier = () -> ClusterMap.EMPTY;
    cluster.getNode(1).start();
    contents.putAll(cluster.createClient().writeMix(50));
    cluster.getNode(3).stop();

    cluster.setVolume(1, 1, 2, 3, 4);
    FaultyNode replacement = cluster.getNode(4);
    waitUntil(() -> listUnsyncedPeers(replacement).equals(List.of(2, 3)));
    cluster.getNode(2).start();
    waitUntil(() -> listUnsyncedPeers(replacement).equals(List.of(3)));
    cluster.assertStoredOn(replacement, contents);
    assertThat(replacement.getReport().repairedBytes()).isEqualTo(replacement.getLiveBytes());
  }

  @Test
  void writeInProgressIsFencedByRepair() throws Exception {
    startCluster(4);
    ClusterMap oldMap = cluster.getMap();
    AtomicReference<ClusterMap> gatewayMap = new AtomicReference<>(oldMap);
    BlobCluster.Client writer = cluster.new Client(gatewayMap::get);
    writer.writeBlobs(1);
    for (int id = 1; id <= 3; id++) {
      cluster.getNode(id).mapSupplier = () -> oldMap;
      cluster.getNode(id).syncDelayMillis = 2_000;
    }
    var write =
        CompletableFuture.supplyAsync(() -> writer.writeBlobs(100), Thread::startVirtualThread);
    waitUntil(() ->
        cluster
                .getNode(1)
                .metrics
                .get("tessera.blob.queued.bytes")
                .tag("log", "small")
                .gauge()
                .value()
            > 0);

    cluster.setVolume(1, 1, 2, 3, 4);
    waitUntil(() -> cluster.getNode(4).isSynced(2));
    cluster.nodes.forEach(node -> node.syncDelayMillis = 0);
    cluster.getNode(4).mapSupplier = () -> oldMap;
    cluster.setVolume(1, 2, 3, 4);
    gatewayMap.set(cluster.getMap());

    cluster.assertStoredOn(cluster.getNode(4), write.get());
  }

  @Test
  void removedReplicaDiscardsOnlyItsOwnCopy() throws IOException {
    startCluster(4);
    // The blobs are referenced, so only the orphans of a repeated write can go as garbage.
    var contents = new FakeGroup(cluster, client).uploadMix(100);
    cluster.setVolume(1, 1, 2, 3, 4);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(2)));
    cluster.setVolume(1, 2, 3, 4);
    waitUntil(() -> cluster.getNode(1).listSegments().isEmpty());
    assertThat(cluster.getNode(1).getReport().volumes()).isEmpty();

    cluster.setVolume(1, 2, 3, 4, 1);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(4)));
    cluster.nodes.forEach(node -> cluster.assertStoredOn(node, contents));
  }

  @Test
  void readSkipsCorruptReplicasAndRepairsThem() throws IOException {
    startCluster(3);
    var contents = client.writeBlobs(700_000, 700_000, 700_000);
    corruptSegments(cluster.getNode(1));
    corruptSegments(cluster.getNode(2));
    cluster.createClient().assertReadable(contents);
    assertThat(cluster.getNode(1).getCount("tessera.blob.corruptions")).isPositive();
    await()
        .ignoreExceptions()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> cluster.assertStoredOn(cluster.getNode(1), contents));
  }

  @Test
  void scrubberRepairsCorruptAndLostSegmentsWithoutAnyRead() throws IOException {
    startCluster(3, BlobCluster.createSettings(200, BlobCluster.NEVER_MILLIS));
    var contents = client.writeMix(300);
    FaultyNode node = cluster.getNode(1);
    node.stop();
    corruptSegments(node);
    Files.delete(node.listSegments().getFirst());
    node.start();

    waitUntil(() -> node.getReport().repairedBytes() >= sumLengths(contents.keySet()));
    waitUntil(() -> node.getReport().corruptBlobCount() == 0);
    cluster.assertStoredOn(node, contents);
  }

  enum SegmentFault {
    DELETED,
    TRUNCATED,
    /** An earlier copy of an open segment has preallocated zeros where the later commits are. */
    OLD_COPY
  }

  @ParameterizedTest
  @EnumSource
  void incompleteSegmentsAreRepairedAtStartWithoutScrubberOrRead(SegmentFault fault)
      throws IOException {
    startCluster(3);
    var contents = client.writeMix(300);
    cluster.nodes.forEach(FaultyNode::stop);
    FaultyNode node = cluster.getNode(1);
    for (Path segment : node.listSegments()) {
      byte[] content = Files.readAllBytes(segment);
      byte[] prefix = Arrays.copyOf(content, content.length / 2);
      switch (fault) {
        case DELETED -> Files.delete(segment);
        case TRUNCATED -> Files.write(segment, prefix);
        case OLD_COPY -> Files.write(segment, Arrays.copyOf(prefix, content.length + 4096));
      }
    }
    node.start();
    assertThat(node.getReport().corruptBlobCount()).isPositive();

    cluster.getNode(2).start();
    cluster.getNode(3).start();
    waitUntil(() -> node.isSynced(1) && node.getReport().corruptBlobCount() == 0);
    cluster.assertStoredOn(node, contents);
  }

  @Test
  void lostBlobsAreReportedAcrossRestartsUntilRestoredOrDeleted() throws IOException {
    startCluster(3);
    var small = client.writeBlobs(10_000, 10_000);
    var large = client.writeBlobs(700_000);
    FakeGroup group = new FakeGroup(cluster, client);
    group.references.addAll(small.keySet());
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(1)));
    cluster.nodes.forEach(FaultyNode::stop);
    FaultyNode first = cluster.getNode(1);
    Path smallSegment = first.listSegments().getFirst();
    byte[] backup = Files.readAllBytes(smallSegment);
    for (FaultyNode node : cluster.nodes) {
      for (Path segment : node.listSegments()) {
        Files.delete(segment);
      }
      node.start();
    }
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.countLostBlobs() == 3));
    first.stop();
    first.start();
    assertThat(client.listLostBlobs(first))
        .hasSize(3)
        .containsAll(small.keySet())
        .containsAll(large.keySet());

    Files.write(smallSegment, backup);
    client.deleteBlobs(large.keySet(), 1);
    waitUntil(
        () -> cluster.nodes.stream().allMatch(node -> node.getReport().corruptBlobCount() == 0));
    assertThat(cluster.nodes).allMatch(node -> node.countLostBlobs() == 0);
    cluster.nodes.forEach(node -> cluster.assertStoredOn(node, small));
  }

  private static List<Integer> listUnsyncedPeers(FaultyNode node) {
    return node.getReport().volumes().stream()
        .flatMap(volume -> volume.unsyncedPeers().stream())
        .toList();
  }

  static void corruptSegments(FaultyNode node) throws IOException {
    for (Path segment : node.listSegments()) {
      byte[] noise = new byte[(int) Files.size(segment)];
      new Random(1).nextBytes(noise);
      Files.write(segment, noise, StandardOpenOption.WRITE);
    }
  }
}
