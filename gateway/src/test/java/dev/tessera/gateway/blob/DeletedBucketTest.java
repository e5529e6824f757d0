package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;

/**
 * Rows of a bucket ID that the coordinators lack have no lost blobs, but keep their stored ones.
 */
class DeletedBucketTest extends BlobClusterFixture {
  private static final long EXISTING_ID = 7;
  private static final long DELETED_ID = 8;

  private FakeGroup group;

  private void startGroup(int nodeCount, long orphanIntervalMillis) throws IOException {
    startCluster(
        nodeCount, BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, orphanIntervalMillis));
    group = new FakeGroup(cluster, client);
    setBuckets(EXISTING_ID);
    waitUntil(() -> cluster.nodes.subList(0, 3).stream().allMatch(node -> node.isSynced(1)));
  }

  private void setBuckets(long... ids) {
    List<Bucket> buckets =
        Arrays.stream(ids)
            .mapToObj(id -> new Bucket("bucket-" + id, id, 0, 0, false, List.of(), 0))
            .toList();
    cluster.bucketLister = () -> completedFuture(buckets);
  }

  private Map<BlobRef, byte[]> uploadBlobs(long bucketId) {
    Map<BlobRef, byte[]> contents;
    do {
      contents = client.writeMix(3);
    } while (!group.commitBlobs(contents.keySet(), bucketId));
    for (FaultyNode node : cluster.nodes.subList(0, 3)) {
      client.awaitStatus(node, contents.keySet(), ReadStatus.FOUND);
    }
    return contents;
  }

  /** Adds references to blobs that have a tombstone on every replica. */
  private Set<BlobRef> addCollectedBlobs(long bucketId) {
    Set<BlobRef> blobs = uploadBlobs(bucketId).keySet();
    client.deleteBlobs(blobs, 1, 2, 3);
    return blobs;
  }

  /** Adds a reference to a blob whose tombstones have been purged. */
  private BlobRef addAbsentBlob(long bucketId) {
    BlobRef blob = new BlobRef(1, 0, bucketId << 20, 100);
    group.bucketIdsByReference.put(blob, bucketId);
    return blob;
  }

  private void restartGroup() {
    group.publishRestart();
    group.openRestartEpoch();
  }

  private static boolean hasCounts(FaultyNode node, int corruptCount, int lostCount) {
    VolumeReport report = node.getReport().volumes().getFirst();
    return report.corruptCount() == corruptCount && report.lostCount() == lostCount;
  }

  private void awaitCounts(int corruptCount, int lostCount) {
    waitUntil(
        () -> cluster.nodes.stream().allMatch(node -> hasCounts(node, corruptCount, lostCount)));
  }

  private void assertLostBlobs(Collection<BlobRef> expected) {
    for (FaultyNode node : cluster.nodes) {
      assertThat(client.listLostBlobs(node)).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private void awaitOrphanRounds(int roundCount) {
    FaultyNode collector = cluster.getNode(1);
    double expected = collector.getCount("tessera.blob.orphan.rounds") + roundCount;
    waitUntil(() -> collector.getCount("tessera.blob.orphan.rounds") >= expected);
  }

  @Test
  void restartReportsOnlyCollectedBlobsOfExistingBuckets() throws IOException {
    startGroup(3, BlobCluster.NEVER_MILLIS);
    addCollectedBlobs(DELETED_ID);
    addAbsentBlob(DELETED_ID);
    Set<BlobRef> expected = addCollectedBlobs(EXISTING_ID);

    restartGroup();

    awaitCounts(0, expected.size());
    assertLostBlobs(expected);
  }

  @Test
  void newReplicaBecomesComplete() throws IOException {
    startGroup(4, BlobCluster.NEVER_MILLIS);
    addCollectedBlobs(DELETED_ID);
    addAbsentBlob(DELETED_ID);
    Map<BlobRef, byte[]> stored = uploadBlobs(DELETED_ID);
    restartGroup();

    cluster.addReplicas(1, 4);

    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.isSynced(2)));
    awaitCounts(0, 0);
    cluster.assertStoredOn(cluster.getNode(4), stored);
  }

  @Test
  void orphanRoundsKeepStoredBlobsAndReportNoAbsentOne() throws IOException {
    startGroup(3, 100);
    Map<BlobRef, byte[]> stored = uploadBlobs(DELETED_ID);
    addAbsentBlob(DELETED_ID);

    awaitOrphanRounds(4);

    for (FaultyNode node : cluster.nodes) {
      assertThat(node.getCount("tessera.blob.corruptions")).isZero();
      cluster.assertStoredOn(node, stored);
    }
  }

  @Test
  void lastCopyIsRestoredToReplicasWithTombstones() throws IOException {
    startGroup(3, BlobCluster.NEVER_MILLIS);
    Map<BlobRef, byte[]> stored = uploadBlobs(DELETED_ID);
    client.deleteBlobs(stored.keySet(), 2, 3);

    restartGroup();

    awaitCounts(0, 0);
    cluster.nodes.forEach(node -> cluster.assertStoredOn(node, stored));
  }

  @Test
  void reportFollowsResumesThatRemoveAndRestoreTheBucket() throws IOException {
    startGroup(3, BlobCluster.NEVER_MILLIS);
    setBuckets(EXISTING_ID, DELETED_ID);
    BlobRef lost = addAbsentBlob(EXISTING_ID);
    BlobRef unregistered = addAbsentBlob(DELETED_ID);
    restartGroup();
    awaitCounts(2, 2);

    setBuckets(EXISTING_ID);
    cluster.publishResume();
    awaitCounts(1, 1);
    assertLostBlobs(List.of(lost));

    setBuckets(EXISTING_ID, DELETED_ID);
    cluster.publishResume();
    awaitCounts(2, 2);
    assertLostBlobs(List.of(lost, unregistered));
  }

  @Test
  void blobsCountAsLostUntilTheCoordinatorsRespond() throws IOException {
    startGroup(3, BlobCluster.NEVER_MILLIS);
    cluster.bucketLister =
        () -> failedFuture(new RpcException(RpcException.Code.UNAVAILABLE, "Injected outage"));
    addAbsentBlob(DELETED_ID);
    restartGroup();
    awaitCounts(1, 1);

    setBuckets(EXISTING_ID);
    awaitCounts(0, 0);
  }

  @Test
  @ExpectedFailure(
      value = "A corrupt record stays indexed, and counts as lost whatever its bucket",
      message = "still count as lost")
  void corruptLastCopyEndsItsReport() throws IOException {
    startCluster(3, BlobCluster.createSettings(100, BlobCluster.NEVER_MILLIS));
    group = new FakeGroup(cluster, client);
    uploadBlobs(DELETED_ID);
    cluster.nodes.forEach(FaultyNode::stop);
    for (FaultyNode node : cluster.nodes) {
      BlobRepairTest.corruptSegments(node);
      node.start();
    }
    waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.countLostBlobs() > 0));

    try {
      await()
          .atMost(Duration.ofSeconds(10))
          .until(() -> cluster.nodes.stream().allMatch(node -> node.countLostBlobs() == 0));
    } catch (ConditionTimeoutException timeout) {
      throw new AssertionError(
          "Blobs of bucketId=%d still count as lost".formatted(DELETED_ID), timeout);
    }
  }
}
