package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blob that is referenced after its collection is reported as lost, and no other one is. */
class DanglingReferenceTest extends BlobClusterFixture {
  private static VolumeReport getVolumeReport(FaultyNode node) {
    return node.getReport().volumes().getFirst();
  }

  private static boolean isHealthy(FaultyNode node) {
    VolumeReport report = getVolumeReport(node);
    return report.corruptCount() == 0 && report.lostCount() == 0;
  }

  /** Returns some of the blobs of {@code group}, so that their batches keep live ones. */
  private static Set<BlobRef> uploadAndSelectBlobs(FakeGroup group) {
    return group.uploadMix(20).keySet().stream()
        .filter(blob -> blob.getSlot() % 2 == 1)
        .collect(Collectors.toSet());
  }

  private void awaitVolumeReports() {
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(1)));
  }

  private void awaitLostBlobs(FaultyNode node, Set<BlobRef> expected) {
    waitUntil(() -> Set.copyOf(client.listLostBlobs(node)).equals(expected));
  }

  @Test
  void groupRestartReportsCollectedBlobsUntilTheirObjectsAreDeleted() throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = uploadAndSelectBlobs(group);
    client.deleteBlobs(deleted, 1, 2, 3);
    // A purged tombstone leaves no row.
    BlobRef stored = deleted.iterator().next();
    BlobRef purged = new BlobRef(1, stored.generation(), stored.id() ^ 1L << 20, 100);
    group.references.add(purged);
    awaitVolumeReports();

    group.publishRestart();
    assertThat(cluster.nodes).noneMatch(DanglingReferenceTest::isHealthy);
    group.openRestartEpoch();
    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> {
        assertThat(isHealthy(node)).isFalse();
        return getVolumeReport(node).lostCount() == deleted.size() + 1;
      });
      assertThat(client.listLostBlobs(node)).isNotEmpty().isSubsetOf(group.references);
      assertThat(node.getReport().corruptBlobCount()).isEqualTo(deleted.size() + 1);
    }

    group.references.remove(purged);
    client.deleteBlobs(List.of(purged), 1, 2, 3);
    for (FaultyNode node : cluster.nodes) {
      awaitLostBlobs(node, deleted);
      waitUntil(() -> getVolumeReport(node).corruptCount() == 0);
    }
    group.references.removeAll(deleted);
    waitUntil(() -> cluster.nodes.stream().allMatch(DanglingReferenceTest::isHealthy));
  }

  @ParameterizedTest(name = "isResume={0}")
  @ValueSource(booleans = {false, true})
  void acceptedDiskOrResumeReportsCollectedBlobsAtOnce(boolean isResume) throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = uploadAndSelectBlobs(group);
    client.deleteBlobs(deleted, 1, 2, 3);
    awaitVolumeReports();

    if (isResume) {
      cluster.publishResume();
    } else {
      cluster.setGroups(List.of(cluster.getMap().groups().getFirst().withAcceptanceNumber(1)));
    }

    assertThat(cluster.nodes).noneMatch(DanglingReferenceTest::isHealthy);
    cluster.nodes.forEach(node -> awaitLostBlobs(node, deleted));
  }

  @Test
  void reportSurvivesNodeRestartAndReachesNewReplica() throws IOException {
    startCluster(4);
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = uploadAndSelectBlobs(group);
    client.deleteBlobs(deleted, 1, 2, 3);
    group.publishRestart();
    group.openRestartEpoch();
    FaultyNode restarted = cluster.getNode(2);
    awaitLostBlobs(restarted, deleted);

    restarted.stop();
    restarted.start();
    // The previous client repeats its connection's failure during its reconnection backoff.
    client = cluster.createClient();
    awaitLostBlobs(restarted, deleted);

    cluster.addReplicas(1, 4);
    awaitLostBlobs(cluster.getNode(4), deleted);
    cluster.setVolume(1, 2, 3, 4);
    waitUntil(() -> cluster.getNode(1).getReport().volumes().isEmpty());
    awaitLostBlobs(cluster.getNode(1), Set.of());
  }

  @Test
  void orphanRoundReportsCollectedBlobsWithoutGroupRestart() throws IOException {
    startCluster(3, BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, 100));
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = uploadAndSelectBlobs(group);
    // A round between two of the deletions would restore the blobs from a later node.
    group.failing = true;
    client.deleteBlobs(deleted, 1, 2, 3);
    group.failing = false;
    waitUntil(() ->
        cluster.nodes.stream()
            .anyMatch(node -> Set.copyOf(client.listLostBlobs(node)).equals(deleted)));

    group.references.removeAll(deleted);
    waitUntil(() -> cluster.nodes.stream().allMatch(DanglingReferenceTest::isHealthy));
  }

  @Test
  void orphanRoundRestoresReferencedBlobsThatOnlyOneNodeHasDeleted() throws IOException {
    startCluster(3, BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, 100));
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = uploadAndSelectBlobs(group);
    FaultyNode node = cluster.getNode(1);
    client.awaitStatus(node, deleted, ReadStatus.FOUND);
    awaitVolumeReports();
    double corruptionCount = node.getCount("tessera.blob.corruptions");

    client.deleteBlobs(deleted, 1);

    waitUntil(() -> node.getCount("tessera.blob.corruptions") > corruptionCount);
    client.awaitStatus(node, deleted, ReadStatus.FOUND);
    waitUntil(() -> cluster.nodes.stream().allMatch(DanglingReferenceTest::isHealthy));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void scanWaitsForRestartEpochAndMajority(boolean opensEpoch) throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client, 3);
    awaitVolumeReports();
    group.failing = true;
    group.followersCaughtUp = !opensEpoch;
    if (opensEpoch) {
      group.openRestartEpoch();
    }
    group.publishRestart();
    // Three nodes ask three replicas, so one of them has started a third attempt.
    group.waitForDescribeCount(2 * 3 * 3 + 1);
    assertThat(group.failedScanCount).hasValue(0);

    group.failing = false;
    group.followersCaughtUp = true;
    group.openRestartEpoch();
    waitUntil(() -> cluster.nodes.stream().allMatch(DanglingReferenceTest::isHealthy));
  }

  @Test
  void referenceReadJustBeforeItsDeletionIsNeverReported() throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client);
    Set<BlobRef> deleted = uploadAndSelectBlobs(group);
    group.references.removeAll(deleted);
    client.deleteBlobs(deleted, 1, 2, 3);
    // The first page that any node reads predates the deletion.
    AtomicInteger pageCount = new AtomicInteger();
    group.staleReferenceSupplier = () -> pageCount.incrementAndGet() == 1 ? deleted : Set.of();
    awaitVolumeReports();

    group.publishRestart();
    group.openRestartEpoch();
    waitUntil(() -> {
      assertThat(cluster.nodes).allMatch(node -> getVolumeReport(node).lostCount() == 0);
      return cluster.nodes.stream().allMatch(DanglingReferenceTest::isHealthy);
    });
    assertThat(pageCount).hasValueGreaterThan(cluster.nodes.size());
  }
}
