package dev.tessera.gateway.blob;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The blobs that a storage node adds to its refills. */
class AttachedBlobTest extends BlobClusterFixture {
  @Test
  void returnsCachedBlobsWhileTheDiskIsStalledAndOthersAfterwards() throws Exception {
    startCluster(3);
    Map<BlobRef, byte[]> contents = new HashMap<>(client.writeBlobs(5000));
    BlobRef uncached = contents.keySet().iterator().next();
    CompletableFuture<Boolean> readPermit = new CompletableFuture<>();
    for (FaultyNode node : cluster.nodes) {
      node.stop();
      node.start();
      node.readPermit = readPermit;
    }
    Map<BlobRef, byte[]> later = cluster.createClient().writeBlobs(6000);
    contents.putAll(later);
    BlobRef cached = later.keySet().iterator().next();
    List<NodeRef> replicas = cluster.getMap().volumes().getFirst().replicas();
    FaultyNode node =
        cluster.getNode(
            replicas.get(VolumeIndex.getPreferredIndex(cached.getBatchId(), replicas)).id());
    List<BlobRef> blobs = List.of(uncached, cached);

    try {
      List<AttachedBlob> first = node.getLocalBlobs().readBlobs(blobs).get(10, TimeUnit.SECONDS);
      assertThat(first.getFirst()).isNull();
      assertThat(first.getLast().verifyData()).isEqualTo(ByteBuffer.wrap(contents.get(cached)));
      assertThat(node.getLocalBlobs().readBlobs(blobs)).as("no further batch waits").isDone();
    } finally {
      readPermit.complete(true);
    }

    BlobCluster.waitUntil(() -> node.getLocalBlobs().readBlobs(blobs).join().getFirst() != null);
    double diskReadCount = node.getCount("tessera.blob.reads", "source", "disk");
    assertThat(node.getLocalBlobs().readBlobs(blobs).join().getFirst().verifyData())
        .isEqualTo(ByteBuffer.wrap(contents.get(uncached)));
    assertThat(node.getCount("tessera.blob.reads", "source", "disk")).isEqualTo(diskReadCount);
  }

  @Test
  void readsNoDiskForAVolumeOfOtherNodes() throws IOException {
    startCluster(4);
    List<BlobRef> blobs = List.copyOf(client.writeBlobs(5000).keySet());
    FaultyNode other = cluster.getNode(4);

    assertThat(other.getLocalBlobs().readBlobs(blobs).join()).singleElement().isNull();
    assertThat(other.getCount("tessera.blob.reads", "source", "disk")).isZero();
  }

  @Test
  void copiesABlobOfOtherNodesFromItsSecondRequest() throws Exception {
    startCluster(4);
    Map<BlobRef, byte[]> contents = client.writeBlobs(5000);
    BlobRef blob = contents.keySet().iterator().next();
    BlobRef onceRead = client.writeBlobs(6000).keySet().iterator().next();
    LocalBlobs other = cluster.getNode(4).getLocalBlobs();

    other.readBlobs(List.of(onceRead)).join();
    BlobCluster.waitUntil(() -> other.readBlobs(List.of(blob)).join().getFirst() != null);

    assertThat(other.readBlobs(List.of(blob)).join().getFirst().verifyData())
        .isEqualTo(ByteBuffer.wrap(contents.get(blob)));
    assertThat(other.readBlobs(List.of(onceRead)).join()).singleElement().isNull();
  }
}
