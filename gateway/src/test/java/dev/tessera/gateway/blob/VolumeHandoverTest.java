package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.sumLengths;
import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that the map removes from a volume too early loses none of its blobs. */
class VolumeHandoverTest extends BlobClusterFixture {
  private FakeGroup group;

  /** Returns blobs that only the stopped node 1 has, which the map has removed from the volume. */
  private Map<BlobRef, byte[]> removeLastHolder() throws IOException {
    startCluster(4);
    cluster.getNode(3).stop();
    // More than one offer copies.
    var contents = client.writeBlobs(BlobRef.MAX_LENGTH, BlobRef.MAX_LENGTH);
    contents.putAll(client.writeMix(100));
    group = new FakeGroup(cluster, client);
    cluster.getNode(1).stop();
    cluster.getNode(2).stop();
    cluster.getNode(2).deleteStore();
    cluster.setVolume(1, 2, 3, 4);
    cluster.getNode(2).start();
    cluster.getNode(3).start();
    return contents;
  }

  private void assertHandedOver(Map<BlobRef, byte[]> contents) {
    waitUntil(() -> cluster.getNode(1).listSegments().isEmpty());
    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      cluster.assertStoredOn(cluster.getNode(nodeId), contents);
    }
  }

  private void assertKept(Map<BlobRef, byte[]> contents) {
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofSeconds(60))
        .until(() -> cluster.getNode(1).getLiveBytes() >= sumLengths(contents.keySet()));
    cluster.assertStoredOn(cluster.getNode(1), contents);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void currentReplicasCopyBlobsThatAreOrMayBecomeReferenced(boolean committed) throws IOException {
    var contents = removeLastHolder();
    if (committed) {
      group.commitBlobs(contents.keySet());
      group.minGeneration.set(1);
    }
    cluster.getNode(1).start();
    assertHandedOver(contents);
  }

  @Test
  void keepsBlobsWhileOneReplicaIsStoppedOrFull() throws IOException {
    var contents = removeLastHolder();
    cluster.getNode(2).stop();
    cluster.getNode(1).start();
    waitUntil(() -> cluster.getNode(4).getLiveBytes() >= sumLengths(contents.keySet()));
    assertKept(contents);
    assertThat(cluster.getNode(1).getReport().volumes()).hasSize(1);

    cluster.getNode(2).diskFull = true;
    cluster.getNode(2).start();
    assertKept(contents);

    cluster.getNode(2).diskFull = false;
    assertHandedOver(contents);
  }

  /** The coordinators call a draining node that reports no volume drained. */
  @Test
  void returningNodeReportsItsVolumesBeforeItHasAppliedAMap() throws IOException {
    removeLastHolder();
    cluster.hideMap();
    cluster.getNode(1).start();

    assertThat(cluster.getNode(1).getReport().volumes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {WireVersions.VERSION_3, WireVersions.VERSION_4})
  void discardsUnreferencedBlobsThatNoReplicaKnowsInsteadOfSpreadingThem(int wireVersion)
      throws IOException {
    removeLastHolder();
    cluster.setWireVersion(wireVersion);
    group.minGeneration.set(1);
    cluster.getNode(1).start();

    waitUntil(() -> cluster.getNode(1).listSegments().isEmpty());
    assertThat(cluster.nodes).allMatch(node -> node.getReport().repairedBytes() == 0);
  }

  @Test
  void discardsConfirmedBlobsBeforeTheUpgradeIsFinalized() throws IOException {
    startCluster(4);
    new FakeGroup(cluster, client).minGeneration.set(1);
    cluster.setWireVersion(WireVersions.VERSION_3);
    var contents = client.writeMix(100);
    cluster.setVolume(1, 1, 2, 3, 4);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(2)));
    cluster.setVolume(1, 2, 3, 4);
    assertHandedOver(contents);
  }

  @Test
  void newReplicaCopiesDeletedBlobsThatADownloadRetains() throws IOException {
    startCluster(4);
    var retained = client.writeBlobs(700_000, 700_000);
    var reclaimed = client.writeBlobs(700_000);
    var lease = new BlobRpc.RetainBlobs(List.copyOf(retained.keySet()), null);
    cluster.nodes.forEach(node -> client.callNode(node, BlobRpc.RETAIN_BLOBS, lease));
    client.deleteBlobs(retained.keySet(), 1, 2, 3);
    client.deleteBlobs(reclaimed.keySet(), 1, 2, 3);
    cluster
        .nodes
        .subList(0, 3)
        .forEach(node -> client.awaitStatus(node, reclaimed.keySet(), ReadStatus.DELETED));

    cluster.setVolume(1, 1, 2, 3, 4);
    FaultyNode added = cluster.getNode(4);
    waitUntil(() -> added.isSynced(2));
    cluster.assertStoredOn(added, retained);
    assertThat(client.listStatuses(added, reclaimed.keySet())).containsOnly(ReadStatus.DELETED);
  }

  @Test
  void replacesLostRecordsAndRevivesNoDeletedBlob() throws IOException {
    startCluster(4);
    new FakeGroup(cluster, client);
    var contents = client.writeMix(20);
    var deleted = client.writeMix(20);
    cluster.setVolume(1, 1, 2, 3, 4);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(2)));
    cluster.getNode(1).stop();
    cluster.setVolume(1, 2, 3, 4);
    client.deleteBlobs(deleted.keySet(), 2, 3, 4);
    List<FaultyNode> replicas = cluster.nodes.subList(1, 4);
    for (FaultyNode node : replicas) {
      node.stop();
      for (Path segment : node.listSegments()) {
        Files.delete(segment);
      }
    }
    for (FaultyNode node : replicas) {
      node.start();
    }
    waitUntil(() -> replicas.stream().allMatch(node -> node.countLostBlobs() >= contents.size()));

    cluster.getNode(1).start();
    assertHandedOver(contents);
    for (FaultyNode node : replicas) {
      client.awaitStatus(node, deleted.keySet(), ReadStatus.DELETED);
      assertThat(client.listLostBlobs(node)).doesNotContainAnyElementsOf(contents.keySet());
    }
  }
}
