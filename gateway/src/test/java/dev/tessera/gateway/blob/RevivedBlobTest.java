package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.DeleteBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that returns with the tombstones of a lost history deletes no blob of another node. */
class RevivedBlobTest extends BlobClusterFixture {
  private FakeGroup group;

  @Test
  void returningPeerDeletesNoRevivedBlob() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    publishAcceptance();

    startPeerWithAbandonedTombstones();

    assertReadableAfterComparisons(revived);
    awaitRestoration(revived, 3);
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
  void peerThatReturnsBeforeTheMapShowsTheAcceptanceDeletesNoRevivedBlob() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();

    startPeerWithAbandonedTombstones();
    publishAcceptance();

    assertReadableAfterComparisons(revived);
  }

  @Test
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
    // Node 3 must not turn its tombstones into missing records, which no new replica could copy.
    group.failing = true;
    cluster.getNode(3).start();
    List<FaultyNode> outgoingNodes = cluster.nodes.subList(0, 2);
    List<FaultyNode> incomingNodes = cluster.nodes.subList(3, 5);

    // The new replicas compare the volume with node 3 first.
    outgoingNodes.forEach(FaultyNode::stop);
    group.failing = false;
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
    group = new FakeGroup(cluster, client);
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

  @ParameterizedTest
  @ValueSource(ints = {WireVersions.VERSION_3, WireVersions.VERSION_4})
  void keepsOnlyReferencedBlobsOfAPeersTombstonesWhateverTheMapShows(int wireVersion)
      throws IOException {
    startCluster(3);
    cluster.setWireVersion(wireVersion);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    Set<BlobRef> deleted = Set.copyOf(List.copyOf(revived.keySet()).subList(0, 5));
    group.references.removeAll(deleted);
    revived.keySet().removeAll(deleted);

    startPeerWithAbandonedTombstones();

    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      client.awaitStatus(cluster.getNode(nodeId), deleted, ReadStatus.DELETED);
      cluster.assertStoredOn(cluster.getNode(nodeId), revived);
    }
  }

  /** The lagging replica of a group starts before the operator can restart the group from it. */
  @Test
  void keepsBlobsWhileTheirGroupIsUnavailableAndRestoresThemAfterItsRestart() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    group.caughtUp = false;
    startPeerWithAbandonedTombstones();
    assertReadableAfterComparisons(revived);

    group.publishRestart();
    group.openRestartEpoch();
    group.caughtUp = true;

    awaitRestoration(revived, 1, 2, 3);
  }

  @Test
  void replicasWithTombstonesCopyTheLastCopiesOfAReturningPeer() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    // The other nodes look for no copy at a node that the map shows as down.
    cluster.setLive(1, false);
    client.deleteBlobs(revived.keySet(), 2);
    cluster.getNode(3).start();
    client.awaitStatus(cluster.getNode(2), revived.keySet(), ReadStatus.DELETED);
    client.awaitStatus(cluster.getNode(3), revived.keySet(), ReadStatus.DELETED);
    publishAcceptance();
    waitUntil(() -> cluster.getNode(2).countLostBlobs() == revived.size());

    cluster.setLive(1, true);

    awaitRestoration(revived, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {WireVersions.VERSION_3, WireVersions.VERSION_4})
  void removedReplicaHandsOverReferencedBlobsDespiteTombstones(int wireVersion) throws IOException {
    startCluster(4);
    cluster.setWireVersion(wireVersion);
    group = new FakeGroup(cluster, client);
    Map<BlobRef, byte[]> revived = group.uploadMix(20);
    FaultyNode removed = cluster.getNode(1);
    client.awaitStatus(removed, revived.keySet(), ReadStatus.FOUND);
    removed.stop();
    cluster.setVolume(1, 2, 3, 4);
    client.deleteBlobs(revived.keySet(), 2, 3, 4);
    for (FaultyNode node : cluster.nodes.subList(1, 4)) {
      waitUntil(() -> node.isSynced(2));
      awaitReclamation(node, revived);
    }

    removed.start();
    waitUntil(() -> removed.getLiveBytes() == 0);
    for (FaultyNode node : cluster.nodes.subList(1, 4)) {
      cluster.assertStoredOn(node, revived);
    }
  }

  @Test
  void corruptLastCopyIsReportedAndKeptDespiteTombstones() throws IOException {
    startCluster(3, BlobCluster.createSettings(200, BlobCluster.NEVER_MILLIS));
    Map<BlobRef, byte[]> revived = stopPeerWithAbandonedTombstones();
    FaultyNode holder = cluster.getNode(1);
    Map<Path, byte[]> segments = new HashMap<>();
    holder.stop();
    for (Path segment : holder.listSegments()) {
      segments.put(segment, Files.readAllBytes(segment));
    }
    BlobRepairTest.corruptSegments(holder);
    client.deleteBlobs(revived.keySet(), 2);
    cluster.getNode(3).start();
    client.awaitStatus(cluster.getNode(2), revived.keySet(), ReadStatus.DELETED);
    client.awaitStatus(cluster.getNode(3), revived.keySet(), ReadStatus.DELETED);

    holder.start();
    waitUntil(() ->
        holder.getLiveBytes() == 0 || client.listLostBlobs(holder).containsAll(revived.keySet()));

    assertThat(client.listLostBlobs(holder)).containsAll(revived.keySet());
    for (var entry : segments.entrySet()) {
      if (Files.exists(entry.getKey())) {
        Files.write(entry.getKey(), entry.getValue(), StandardOpenOption.WRITE);
      }
    }
    client.awaitStatus(holder, revived.keySet(), ReadStatus.FOUND);
  }

  enum Recovery {
    ACCEPTANCE_THAT_THE_MAP_LACKS,
    ACCEPTANCE_IN_THE_MAP,
    RESTART_IN_THE_MAP
  }

  @ParameterizedTest
  @EnumSource
  void orphanRoundThatSpansARecoverySweepsNothing(Recovery recovery) throws IOException {
    startCluster(3, BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, 100));
    group = new FakeGroup(cluster, client);
    Map<BlobRef, byte[]> revived = group.uploadMix(20);
    FaultyNode node = cluster.getNode(1);
    int generation = revived.keySet().stream().mapToInt(BlobRef::generation).max().orElseThrow();
    waitUntil(() -> group.minGeneration.get() > generation);
    cluster.getNode(2).stop();
    cluster.getNode(3).stop();
    double roundCount = node.getCount("tessera.blob.orphan.rounds");
    waitUntil(() -> node.getCount("tessera.blob.orphan.rounds") > roundCount + 1);

    // Both lookups of one round miss the references, and the recovery follows the second.
    AtomicInteger lookupCount = new AtomicInteger();
    group.lookupListener =
        () -> {
          if (lookupCount.incrementAndGet() == 2) {
            group.references.addAll(revived.keySet());
            switch (recovery) {
              case ACCEPTANCE_THAT_THE_MAP_LACKS -> group.openAcceptanceEpoch();
              case ACCEPTANCE_IN_THE_MAP -> publishAcceptance();
              case RESTART_IN_THE_MAP -> group.publishRestart();
            }
          }
        };
    group.references.clear();
    waitUntil(() -> lookupCount.get() >= 2);
    double recoveryRoundCount = node.getCount("tessera.blob.orphan.rounds");
    waitUntil(() ->
        node.getFailureCount("sweep") > 0
            || node.getCount("tessera.blob.orphan.rounds") > recoveryRoundCount);

    await()
        .during(Duration.ofSeconds(2))
        .until(() -> client.listStatuses(node, revived.keySet()).equals(Set.of(ReadStatus.FOUND)));
  }

  @Test
  void rejectsDeletionsOfAnEpochThatARestartHasReplaced() throws IOException {
    startCluster(3);
    group = new FakeGroup(cluster, client);
    Map<BlobRef, byte[]> revived = group.uploadMix(20);
    List<BlobRef> blobs = List.copyOf(revived.keySet());
    FaultyNode node = cluster.getNode(1);
    client.awaitStatus(node, revived.keySet(), ReadStatus.FOUND);
    group.publishRestart();

    assertThatThrownBy(
            () -> client.callNode(node, BlobRpc.DELETE_BLOBS, new DeleteBlobs(blobs, 1, 1)))
        .hasMessageContaining("A restart has replaced epoch=1");
    cluster.assertStoredOn(node, revived);

    client.callNode(node, BlobRpc.DELETE_BLOBS, new DeleteBlobs(blobs, 1, FakeGroup.RESTART_EPOCH));
    awaitReclamation(node, revived);
  }

  @Test
  void rejectsDeletionsFromBeforeAnAcceptance() throws IOException {
    Map<BlobRef, byte[]> revived = startWithBlobsOnFirstNode();
    List<BlobRef> blobs = List.copyOf(revived.keySet());
    FaultyNode node = cluster.getNode(1);
    publishAcceptance();

    assertThatThrownBy(
            () -> client.callNode(node, BlobRpc.DELETE_BLOBS, new DeleteBlobs(blobs, 1, 1, 0)))
        .hasMessageContaining("acceptanceNumber=0");
    cluster.assertStoredOn(node, revived);

    client.callNode(node, BlobRpc.DELETE_BLOBS, new DeleteBlobs(blobs, 1, 1, 1));
    awaitReclamation(node, revived);
  }

  @Test
  @ExpectedFailure(
      value = "A receiver learns of an acceptance only from the cluster map",
      message = "Expecting code to raise a throwable")
  void rejectsDeletionsFromBeforeAnAcceptanceThatTheMapLacks() throws IOException {
    List<BlobRef> blobs = List.copyOf(startWithBlobsOnFirstNode().keySet());
    group.openAcceptanceEpoch();

    assertThatThrownBy(() ->
        client.callNode(cluster.getNode(1), BlobRpc.DELETE_BLOBS, new DeleteBlobs(blobs, 1, 1, 0)));
  }

  private Map<BlobRef, byte[]> startWithBlobsOnFirstNode() throws IOException {
    startCluster(3);
    group = new FakeGroup(cluster, client);
    Map<BlobRef, byte[]> contents = group.uploadMix(20);
    client.awaitStatus(cluster.getNode(1), contents.keySet(), ReadStatus.FOUND);
    return contents;
  }

  /** Reads the large blobs, because a node that has not restarted may have cached the others. */
  private void awaitReclamation(FaultyNode node, Map<BlobRef, byte[]> contents) {
    Set<BlobRef> largeBlobs = new HashSet<>(contents.keySet());
    largeBlobs.removeIf(BlobRef::isSmall);
    client.awaitStatus(node, largeBlobs, ReadStatus.DELETED);
  }

  private void awaitRestoration(Map<BlobRef, byte[]> contents, int... nodeIds) {
    for (int nodeId : nodeIds) {
      FaultyNode node = cluster.getNode(nodeId);
      waitUntil(() -> node.getReport().volumes().getFirst().corruptCount() == 0);
      client.awaitStatus(node, contents.keySet(), ReadStatus.FOUND);
      cluster.assertStoredOn(node, contents);
      waitUntil(() -> node.countLostBlobs() == 0);
    }
  }

  /** Returns the referenced blobs for which only node 3 has a tombstone. */
  private Map<BlobRef, byte[]> stopPeerWithAbandonedTombstones() throws IOException {
    group = new FakeGroup(cluster, client);
    Map<BlobRef, byte[]> contents = group.uploadMix(20);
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
