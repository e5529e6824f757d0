package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The open forms of the deadlock of {@link BlockedSnapshotTest}, in a cluster with two metadata
 * groups. {@link #deletesBlobsAfterARestart} lacks both triggers.
 */
class FullNodeDeadlockTest extends BlobClusterFixture {
  /** A scan that succeeds starts within 1 s, and takes a few milliseconds. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(6);

  private FakeGroup firstGroup;
  private FakeGroup secondGroup;
  private FaultyNode fullNode;
  private FaultyNode otherNode;
  private Set<BlobRef> deleted;

  /**
   * The incoming requests of {@code fullNode} are held until it restarts, so a delayed request from
   * the cluster's start cannot start an index comparison.
   */
  @BeforeEach
  void writeBlobsAndPauseNode() throws IOException {
    startCluster(3);
    firstGroup =
        new FakeGroup(cluster, client, 2, 1, new KeyRange(ObjectKey.MIN, FakeGroup.BOUNDARY));
    secondGroup =
        new FakeGroup(cluster, client, 2, 2, new KeyRange(FakeGroup.BOUNDARY, ObjectKey.MAX));
    otherNode = cluster.getNode(2);
    fullNode = cluster.getNode(3);
    deleted = client.writeMix(20).keySet();
    cluster.nodes.forEach(node -> client.awaitStatus(node, deleted, ReadStatus.FOUND));
    fullNode.pause();
    waitUntil(() -> fullNode.isSynced(1));
  }

  @Test
  void deletesBlobsAfterARestart() throws IOException {
    fullNode.stop();
    secondGroup.blockSnapshotOn(fullNode);
    client.deleteBlobs(deleted, 1);
    fullNode.start();

    waitUntil(() -> fullNode.getLiveBytes() == 0);
  }

  @Test
  @ExpectedFailure(
      value = "Neither a missed deletion nor a blocked snapshot starts an index comparison",
      message = "the live bytes of the full node")
  void deletesBlobsWithoutARestart() {
    secondGroup.blockSnapshotOn(fullNode);
    client.deleteBlobs(deleted, 1);

    waitForScans();

    assertThat(fullNode.getLiveBytes()).as("the live bytes of the full node").isZero();
  }

  @Test
  @ExpectedFailure(
      value = "A scan needs a majority of the group whose snapshot is blocked on another node",
      message = "the live bytes of the full nodes")
  void deletesBlobsIfTwoNodesHaveBlockedSnapshots() throws IOException {
    otherNode.stop();
    fullNode.stop();
    firstGroup.blockSnapshotOn(otherNode);
    secondGroup.blockSnapshotOn(fullNode);
    client.deleteBlobs(deleted, 1);
    otherNode.start();
    fullNode.start();
    waitUntil(() -> otherNode.isSynced(1));

    waitForScans();

    // One node suffices: its group then has the majority that the other node's scan needs.
    assertThat(List.of(otherNode.getLiveBytes(), fullNode.getLiveBytes()))
        .as("the live bytes of the full nodes")
        .contains(0L);
  }

  private void waitForScans() {
    waitUntil(() -> fullNode.isSynced(1));
    await().pollDelay(OBSERVATION_TIME).until(() -> true);
  }
}
