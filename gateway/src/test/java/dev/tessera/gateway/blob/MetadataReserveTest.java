package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRef;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Node 1 has missed all blobs, and its metadata needs the rest of its disk for compactions. */
class MetadataReserveTest extends BlobClusterFixture {
  private FaultyNode fullNode;

  private Map<BlobRef, byte[]> writeWithoutNode1() throws IOException {
    startCluster(5);
    fullNode = cluster.getNode(1);
    fullNode.stop();
    var contents = client.writeMix(20);
    new FakeGroup(cluster, client).commitBlobs(contents.keySet());
    // The node starts as full, because the room for compactions is set only after its start.
    fullNode.diskFull = true;
    fullNode.metadataCompactionBytes = 1L << 39;
    fullNode.start();
    fullNode.diskFull = false;
    return contents;
  }

  @Test
  void copiesMissedBlobsOnlyOnceTheyLeaveTheRoomForCompactions() throws IOException {
    var contents = writeWithoutNode1();

    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(60))
        .failFast(() -> fullNode.getReport().repairedBytes() > 0)
        .until(() -> fullNode.getReport().freeBytes() == 0);
    fullNode.metadataCompactionBytes = 0;

    waitUntil(() -> fullNode.isSynced(1));
    cluster.assertStoredOn(fullNode, contents);
  }

  /** The coordinator drops a dead replica only if no live one reports a corrupt record. */
  @Test
  void fullOutgoingReplicaBlocksNoMoveForBlobsThatTheTargetHas() throws IOException {
    var contents = writeWithoutNode1();
    cluster.getNode(3).stop();
    cluster.setLive(3, false);
    cluster.setVolume(1, 3, 1, 2, 4, 5);

    waitUntil(() -> fullNode.getCount("tessera.blob.corruptions") >= contents.size());
    waitUntil(() -> fullNode.getReport().volumes().getFirst().corruptCount() == 0);
    assertThat(fullNode.getReport().repairedBytes()).isZero();
    cluster.assertStoredOn(cluster.getNode(2), contents);
  }

  @Test
  void fullOutgoingReplicaStillReportsBlobsThatTheTargetLacks() throws IOException {
    var contents = writeWithoutNode1();
    cluster.getNode(2).stop();
    cluster.getNode(2).deleteStore();
    cluster.getNode(3).stop();
    cluster.setLive(3, false);
    cluster.setVolume(1, 3, 1, 2, 4, 5);
    cluster.getNode(2).start();

    waitUntil(() -> fullNode.countLostBlobs() == contents.size());
  }
}
