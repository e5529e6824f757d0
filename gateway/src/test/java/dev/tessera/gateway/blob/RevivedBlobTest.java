package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A peer that returns with the tombstones of a lost history deletes no blob of another node. */
class RevivedBlobTest extends BlobClusterFixture {
  @Test
  void returningPeerDeletesNoRevivedBlob() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    publishAcceptance();

    startPeerWithAbandonedTombstones();

    assertReadableAfterComparisons(revived);
    // The peer has finished its scan by now.
    waitUntil(() -> cluster.getNode(3).countLostBlobs() == revived.size());
    assertReadableAfterComparisons(revived);
  }

  @Test
  void repairOfACorruptCopyAdoptsNoTombstoneWhileAPeerHasTheBlob() throws IOException {
    startCluster(3, BlobCluster.createSettings(200, BlobCluster.NEVER_MILLIS));
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    publishAcceptance();
    startPeerWithAbandonedTombstones();
    // The repair asks node 3 first.
    cluster.setVolume(1, 3, 2, 1);
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(2)));
    FaultyNode node = cluster.getNode(1);

    BlobRepairTest.corruptSegments(node);

    waitUntil(() -> node.getCount("tessera.blob.corruptions") > 0);
    client.awaitStatus(node, revived.keySet(), ReadStatus.FOUND);
  }

  @Test
  @ExpectedFailure("The blob layer learns of an acceptance only from the cluster map")
  void peerThatReturnsBeforeTheMapShowsTheAcceptanceDeletesNoRevivedBlob() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();

    startPeerWithAbandonedTombstones();
    publishAcceptance();

    assertReadableAfterComparisons(revived);
  }

  @Test
  @ExpectedFailure("A node reports its referenced tombstones without asking the other replicas")
  void returningPeerReportsNoBlobAsLostThatOtherReplicasServe() throws IOException {
    startCluster(3);
    stopPeerWithAbandonedTombstones();
    publishAcceptance();

    startPeerWithAbandonedTombstones();

    FaultyNode peer = cluster.getNode(3);
    waitUntil(() -> peer.getReport().volumes().getFirst().corruptCount() == 0);
    assertThat(peer.countLostBlobs()).isZero();
  }

  @Test
  void volumeMoveKeepsRevivedBlobs() throws IOException {
    startCluster(5);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    publishAcceptance();
    cluster.getNode(3).start();
    List<FaultyNode> outgoingNodes = cluster.nodes.subList(0, 2);
    List<FaultyNode> incomingNodes = cluster.nodes.subList(3, 5);

    // The new replicas compare the volume with node 3 first.
    outgoingNodes.forEach(FaultyNode::stop);
    cluster.addReplicas(1, 4, 5);
    waitUntil(() ->
        incomingNodes.stream()
            .allMatch(node ->
                node.getReport().volumes().stream()
                    .anyMatch(volume -> !volume.unsyncedPeers().contains(3))));
    for (FaultyNode node : outgoingNodes) {
      node.start();
    }
    waitUntil(() ->
        cluster.nodes.stream()
            .allMatch(node ->
                node.isSynced(2) && node.getReport().volumes().getFirst().corruptCount() == 0));
    for (FaultyNode node : outgoingNodes) {
      client.awaitStatus(node, revived.keySet(), ReadStatus.FOUND);
    }
    cluster.setVolume(1, 3, 4, 5);

    for (FaultyNode node : incomingNodes) {
      assertThat(client.listStatuses(node, revived.keySet())).containsExactly(ReadStatus.FOUND);
    }
  }

  @Test
  void adoptsTombstonesOfAPeerThatHasCheckedThemAfterAnAcceptance() throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = group.uploadMix(20).keySet();
    awaitComparisons();
    publishAcceptance();
    waitUntil(() ->
        cluster.nodes.stream()
            .allMatch(node -> node.getReport().volumes().getFirst().corruptCount() == 0));
    FaultyNode stale = cluster.getNode(3);
    client.awaitStatus(stale, deleted, ReadStatus.FOUND);
    stale.stop();
    group.references.removeAll(deleted);
    client.deleteBlobs(deleted, 1, 2);

    stale.start();

    waitUntil(() -> stale.getLiveBytes() == 0);
  }

  /** Returns the referenced blobs for which only node 3 has a tombstone. */
  private Map<BlobRef, byte[]> stopPeerWithAbandonedTombstones() throws IOException {
    Map<BlobRef, byte[]> contents = new FakeGroup(cluster, client).uploadMix(20);
    for (FaultyNode node : cluster.nodes.subList(0, 3)) {
      client.awaitStatus(node, contents.keySet(), ReadStatus.FOUND);
    }
    cluster.getNode(1).stop();
    cluster.getNode(2).stop();
    client.deleteBlobs(contents.keySet(), 3);
    cluster.getNode(3).stop();
    cluster.getNode(1).start();
    cluster.getNode(2).start();
    return contents;
  }

  private void startPeerWithAbandonedTombstones() throws IOException {
    cluster.getNode(3).start();
    awaitComparisons();
  }

  /** A node compares its volumes with all peers when it starts. */
  private void assertReadableAfterComparisons(Map<BlobRef, byte[]> contents) throws IOException {
    FaultyNode node = cluster.getNode(1);
    node.stop();
    node.start();
    awaitComparisons();
    assertThat(client.listStatuses(node, contents.keySet())).containsExactly(ReadStatus.FOUND);
    assertThat(client.listStatuses(cluster.getNode(2), contents.keySet()))
        .containsExactly(ReadStatus.FOUND);
    client.assertReadable(contents);
  }

  private void publishAcceptance() {
    cluster.setGroups(List.of(cluster.getMap().groups().getFirst().withAcceptanceNumber(1)));
  }

  private void awaitComparisons() {
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(1)));
  }
}
