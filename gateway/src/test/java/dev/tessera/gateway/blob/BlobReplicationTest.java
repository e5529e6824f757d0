package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.blob.BlobRpc.WriteBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Writes and reads while replicas fail. */
class BlobReplicationTest extends BlobClusterFixture {
  @Test
  void storesEveryBlobOnThreeReplicasAcrossRestarts() throws IOException {
    startCluster(3);
    var contents =
        client.writeBlobs(1, 4096, 65_535, 65_536, 65_537, 262_144, 262_145, BlobRef.MAX_LENGTH);
    contents.putAll(client.writeMix(300));
    assertThat(contents).hasSize(309);
    client.assertReadable(contents);
    for (FaultyNode node : cluster.nodes) {
      node.stop();
      node.start();
      cluster.assertStoredOn(node, contents);
    }
  }

  @Test
  void readsRanges() throws IOException {
    startCluster(3);
    var contents = client.writeBlobs(100, 200_000, 1_000_001, BlobRef.MAX_LENGTH);
    BlobCluster.Client reader = cluster.createClient();
    Random random = new Random(1);
    contents.forEach((blob, content) -> {
      for (int count = 0; count < 30; count++) {
        int offset = count == 0 ? content.length - 1 : random.nextInt(content.length);
        int length = 1 + random.nextInt(Math.min(200_000, content.length - offset));
        assertThat(reader.readBytes(blob, offset, length))
            .isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
      }
    });
  }

  @Test
  void cachesTheBlocksOfAShortRangeOfAVideoFromItsSecondRead() throws IOException {
    startCluster(3);
    var video = client.writeBlobs(4 << 20).entrySet().iterator().next();
    BlobCluster.Client reader = cluster.createClient();
    // They share their blocks in pairs, and the last pair ends the blob.
    int[] offsets = {70_000, 80_000, 131_000, 130_000, (4 << 20) - 2_000, (4 << 20) - 3_000};
    for (int pass = 0; pass < 2; pass++) {
      for (int offset : offsets) {
        assertThat(reader.readBytes(video.getKey(), offset, 2_000))
            .isEqualTo(Arrays.copyOfRange(video.getValue(), offset, offset + 2_000));
      }
      assertThat(reader.metrics.counter("tessera.blob.cache.hits").count())
          .isEqualTo(pass * offsets.length);
    }
  }

  @Test
  void cachesAPreviewFromItsSecondRead() throws IOException {
    startCluster(3);
    var preview = client.writeBlobs(300 << 10);
    var photo = client.writeBlobs(1 << 20);
    BlobCluster.Client reader = cluster.createClient();
    for (int readCount = 1; readCount <= 4; readCount++) {
      reader.assertReadable(preview);
      reader.assertReadable(photo);
      assertThat(reader.metrics.counter("tessera.blob.cache.hits").count())
          .isEqualTo(Math.max(0, readCount - 2));
    }

    cluster.nodes.forEach(FaultyNode::pause);
    preview.forEach((blob, content) ->
        assertThat(reader.readBytes(blob, 70_000, 100))
            .isEqualTo(Arrays.copyOfRange(content, 70_000, 70_100)));
  }

  @Test
  void continuesInAnotherVolumeWhenReplicaIsPaused() throws IOException {
    startCluster(4);
    var contents = client.writeMix(30);
    cluster.setVolume(2, 2, 3, 4);
    cluster.getNode(1).pause();
    for (int count = 0; count < 10; count++) {
      var written = client.writeMix(3);
      assertThat(written.keySet()).allMatch(blob -> blob.volumeId() == 2);
      contents.putAll(written);
    }
    assertThat(client.getTwoCopyCount()).isZero();
    BlobCluster.Client reader = cluster.createClient();
    reader.assertReadable(contents);
  }

  @Test
  void refreshesMapThatLacksVolumeOrItsReplicas() throws IOException {
    startCluster(4);
    var contents = client.writeMix(3);
    Volume outdated = new Volume(1, 0, List.of(cluster.getNode(4).ref), false);
    for (List<Volume> volumes : List.of(List.<Volume>of(), List.of(outdated))) {
      AtomicReference<ClusterMap> map =
          new AtomicReference<>(new ClusterMap(-1, List.of(), List.of(), volumes));
      cluster.new Client(map::get, () -> map.set(cluster.getMap())).assertReadable(contents);
    }
  }

  @Test
  void readsCachedBlobsWhileEveryDiskIsStalled() throws IOException {
    startCluster(3);
    var uncached = client.writeBlobs(5000);
    CompletableFuture<Boolean> readPermit = new CompletableFuture<>();
    for (FaultyNode node : cluster.nodes) {
      node.stop();
      node.start();
      node.readPermit = readPermit;
    }
    var cached = cluster.createClient().writeBlobs(6000);
    BlobRef uncachedBlob = uncached.keySet().iterator().next();
    BlobRef cachedBlob = cached.keySet().iterator().next();
    List<NodeRef> replicas = cluster.getMap().volumes().getFirst().replicas();
    NodeRef preferred =
        replicas.get(VolumeIndex.getPreferredIndex(cachedBlob.getBatchId(), replicas));
    // With one replica in the map, both reads are in one batch.
    ClusterMap map =
        new ClusterMap(
            1, List.of(), List.of(), List.of(new Volume(1, 1, List.of(preferred), false)));
    BlobCluster.Client reader = cluster.new Client(() -> map);
    AtomicReference<CompletableFuture<ByteBuf>> stalledRead = new AtomicReference<>();

    try {
      ByteBuf data =
          reader.runOnLoop(blobs -> {
            stalledRead.set(blobs.readBlob(uncachedBlob, 0, 5000));
            return blobs.readBlob(cachedBlob, 0, 6000);
          });

      assertThat(ByteBufUtil.getBytes(data)).isEqualTo(cached.get(cachedBlob));
      data.release();
      assertThat(stalledRead.get()).isNotDone();
    } finally {
      readPermit.complete(true);
    }
    assertThat(ByteBufUtil.getBytes(stalledRead.get().join()))
        .isEqualTo(uncached.get(uncachedBlob));
    stalledRead.get().join().release();
  }

  @Test
  void hedgesReadsFromPausedReplica() throws IOException {
    startCluster(3);
    Map<BlobRef, byte[]> contents = new HashMap<>();
    for (int count = 0; count < 3; count++) {
      contents.putAll(client.writeMix(3));
    }
    cluster.getNode(1).pause();
    BlobCluster.Client reader = cluster.createClient();
    reader.assertReadable(contents);
    assertThat(reader.metrics.counter("tessera.blob.hedged.reads").count()).isPositive();
  }

  @Test
  void skipsSlowDiskAndReturnsToThreeCopies() throws IOException {
    startCluster(3);
    client.writeBlobs(1);
    cluster.getNode(3).syncDelayMillis = 2_000;
    var contents = client.writeMix(20);
    assertThat(client.getTwoCopyCount()).isEqualTo(21);
    cluster.getNode(3).syncDelayMillis = 0;
    waitUntil(() -> {
      double twoCopyCount = client.getTwoCopyCount();
      contents.putAll(client.writeBlobs(100));
      return client.getTwoCopyCount() == twoCopyCount;
    });
    await()
        .ignoreExceptions()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> cluster.assertStoredOn(cluster.getNode(3), contents));
  }

  @Test
  void keepsThreeCopiesWhenAllDisksAreSlow() throws IOException {
    startCluster(3);
    cluster.nodes.forEach(node -> node.syncDelayMillis = 600 + 100L * node.ref.id());
    client.writeMix(10);
    assertThat(client.metrics.counter("tessera.blob.write.retries").count()).isZero();
    assertThat(client.getTwoCopyCount()).isZero();
  }

  @Test
  void waitsForSecondCopy() throws Exception {
    startCluster(3);
    cluster.getNode(2).stop();
    cluster.getNode(3).stop();
    var write =
        CompletableFuture.supplyAsync(() -> client.writeBlobs(100), Thread::startVirtualThread);
    await().during(Duration.ofSeconds(1)).until(() -> !write.isDone());
    cluster.getNode(2).start();
    cluster.assertStoredOn(cluster.getNode(2), write.get());
  }

  @Test
  void rejectsWritesToFullDiskButDeletesAndRecovers() throws IOException {
    startCluster(3);
    var contents = client.writeMix(100);
    cluster.getNode(2).diskFull = true;
    assertThatThrownBy(() -> client.writeBlobs(100)).hasCauseInstanceOf(StorageFullException.class);
    assertThat(cluster.getNode(2).getReport().freeBytes()).isZero();

    List<BlobRef> deleted = contents.keySet().stream().filter(blob -> blob.getSlot() != 5).toList();
    client.deleteBlobs(deleted, 1, 2, 3);
    deleted.forEach(contents::remove);
    waitUntil(() -> cluster.getNode(2).getReport().diskBytes() < 200_000);
    cluster.assertStoredOn(cluster.getNode(2), contents);

    cluster.getNode(2).diskFull = false;
    await()
        .ignoreExceptionsInstanceOf(CompletionException.class)
        .until(() -> client.writeBlobs(100).size() == 1);
    assertThat(client.getTwoCopyCount()).isZero();
  }

  @Test
  void readsRetainedBlobAlthoughTwoReplicasHaveReclaimedIt() throws Exception {
    startCluster(3);
    var contents = client.writeBlobs(700_000);
    // A read asks this replica last.
    long batchId = contents.keySet().iterator().next().getBatchId();
    FaultyNode holder = cluster.nodes.get(Math.floorMod(batchId + 2, cluster.nodes.size()));
    client.awaitStatus(holder, contents.keySet(), ReadStatus.FOUND);
    client.callNode(
        holder,
        BlobRpc.RETAIN_BLOBS,
        new BlobRpc.RetainBlobs(List.copyOf(contents.keySet()), null));
    client.deleteBlobs(contents.keySet(), 1, 2, 3);
    cluster.nodes.stream()
        .filter(node -> !node.equals(holder))
        .forEach(node -> client.awaitStatus(node, contents.keySet(), ReadStatus.DELETED));
    holder.pause();

    var read =
        CompletableFuture.runAsync(
            () -> cluster.createClient().assertReadable(contents), Thread::startVirtualThread);
    await().during(Duration.ofMillis(500)).until(() -> !read.isDone());
    holder.resume();
    read.get();
  }

  @Test
  void distinguishesMissingBlobFromUnavailableReplica() throws Exception {
    startCluster(3);
    BlobRef unknown = new BlobRef(1, 0, 42, 10);
    assertThatThrownBy(() -> client.readBytes(unknown, 0, 10))
        .hasCauseInstanceOf(BlobMissingException.class);

    cluster.getNode(3).stop();
    var contents = client.writeBlobs(100);
    cluster.getNode(1).stop();
    cluster.getNode(2).stop();
    cluster.getNode(3).start();
    var read =
        CompletableFuture.runAsync(
            () -> cluster.createClient().assertReadable(contents), Thread::startVirtualThread);
    await().during(Duration.ofMillis(500)).until(() -> !read.isDone());
    cluster.getNode(1).start();
    read.get();
  }

  @Test
  void rejectsMalformedAndMisdirectedWrites() throws IOException {
    startCluster(3);
    FaultyNode node = cluster.getNode(1);
    BiConsumer<Integer, Integer> writeZeros =
        (nodeId, length) ->
            client.callNode(
                node,
                BlobRpc.WRITE_SMALL_BLOBS,
                new WriteBlobs(
                    nodeId,
                    1,
                    1,
                    0,
                    true,
                    0,
                    7,
                    new int[] {length},
                    Unpooled.wrappedBuffer(new byte[14]),
                    false,
                    0));
    assertThatThrownBy(() -> writeZeros.accept(1, 10)).hasMessageContaining("Wrong checksum");
    for (int length : new int[] {0, -1, 11, Integer.MAX_VALUE, Integer.MIN_VALUE}) {
      assertThatThrownBy(() -> writeZeros.accept(1, length)).hasMessageContaining("Invalid length");
    }
    assertThatThrownBy(() -> writeZeros.accept(2, 10)).hasMessageContaining("reached nodeId=1");
    BlobRange range = new BlobRange(new BlobRef(1, 0, 7, 10), 0, 2);
    assertThatThrownBy(() ->
            client.callNode(node, BlobRpc.READ_SMALL_BLOBS, new ReadBlobs(List.of(range), true)))
        .hasMessageContaining("is invalid");
    assertThat(node.getLiveBytes()).isZero();
  }
}
