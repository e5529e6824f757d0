package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.sumLengths;
import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.blob.BlobSettings;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.metadata.ReferenceRpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deleted and orphaned blobs are reclaimed, and nothing else is. */
class BlobCollectionTest extends BlobClusterFixture {
  private FakeGroup startClusterWithCollector(long graceMillis) throws IOException {
    return startClusterWithCollector(graceMillis, 1);
  }

  private FakeGroup startClusterWithCollector(long graceMillis, int replicaCount)
      throws IOException {
    startCluster(
        3,
        new BlobSettings(
            0,
            Long.MAX_VALUE,
            1 << 20,
            1 << 30,
            1 << 30,
            BlobCluster.NEVER_MILLIS,
            100,
            graceMillis));
    return new FakeGroup(cluster, client, replicaCount);
  }

  @Test
  void referencedBlobsThatNoIndexHasAreReportedLost() throws IOException {
    FakeGroup group = startClusterWithCollector(200);
    var contents = group.uploadMix(20);
    BlobRef stored = contents.keySet().iterator().next();
    BlobRef absent = new BlobRef(1, stored.generation(), stored.id() ^ 1L << 20, 100);
    group.references.add(absent);

    waitUntil(() -> cluster.nodes.stream().anyMatch(node -> node.countLostBlobs() == 1));
    assertThat(cluster.nodes.stream().flatMap(node -> client.listLostBlobs(node).stream()))
        .containsOnly(absent);

    group.references.remove(absent);
    waitUntil(
        () -> cluster.nodes.stream().allMatch(node -> node.getReport().corruptBlobCount() == 0));
    client.assertReadable(contents);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void missingSegmentsRevealUnindexedBlobWithoutAnOrphanRound(boolean caughtUpAtStart)
      throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client);
    var contents = group.uploadMix(20);
    BlobRef stored = contents.keySet().iterator().next();
    BlobRef unindexed = new BlobRef(1, stored.generation(), stored.id() ^ 1L << 20, 100);
    group.references.add(unindexed);
    cluster.nodes.forEach(FaultyNode::stop);
    group.caughtUp = caughtUpAtStart;
    for (FaultyNode node : cluster.nodes) {
      for (Path path : node.listSegments()) {
        Files.delete(path);
      }
      node.start();
    }
    if (!caughtUpAtStart) {
      group.waitForDescribeCount(cluster.nodes.size());
    }
    group.caughtUp = true;

    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> client.listLostBlobs(node).contains(unindexed));
      waitUntil(() -> Set.copyOf(client.listLostBlobs(node)).equals(group.references));
    }
    assertThat(group.minGeneration).hasValue(0);
  }

  enum StoreFault {
    NONE,
    DELETED,
    /** The records behind a wrong salt are skipped if the index lacks them. */
    CORRUPT_SALT
  }

  @ParameterizedTest
  @EnumSource
  void restartedReplicaChecksReferencesBeforeUnreachableOneIsDropped(StoreFault fault)
      throws IOException {
    startCluster(4);
    FakeGroup group = new FakeGroup(cluster, client);
    cluster.getNode(3).stop();
    var contents = group.uploadMix(20);
    FaultyNode restarted = cluster.getNode(2);
    cluster.getNode(1).stop();
    restarted.stop();
    if (fault == StoreFault.DELETED) {
      restarted.deleteStore();
    } else if (fault == StoreFault.CORRUPT_SALT) {
      DurableFiles.deleteDirectory(restarted.directory.resolve("index"));
      for (Path segment : restarted.listSegments()) {
        Files.write(segment, new byte[] {-1, 1, 2, 3, 4}, StandardOpenOption.WRITE);
      }
    }
    group.caughtUp = false;
    cluster.setLive(1, false);
    cluster.setVolume(1, 1, 2, 3, 4);
    restarted.start();
    cluster.getNode(3).start();
    waitUntil(() ->
        restarted.getReport().volumes().stream()
            .anyMatch(volume -> volume.unsyncedPeers().equals(List.of(1))));
    assertThat(restarted.getReport().volumes().getFirst().corruptCount()).isPositive();

    group.caughtUp = true;
    if (fault != StoreFault.NONE) {
      waitUntil(() -> Set.copyOf(client.listLostBlobs(restarted)).equals(contents.keySet()));
      cluster.getNode(1).start();
      cluster.setLive(1, true);
    }
    waitUntil(() -> restarted.getReport().volumes().getFirst().corruptCount() == 0);
    cluster.assertStoredOn(restarted, contents);
  }

  @Test
  void newReplicasReportTheBlobsOfAVolumeThatHasLostAllOldOnes() throws IOException {
    startCluster(6);
    var contents = new FakeGroup(cluster, client).uploadMix(20);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.getNode(nodeId).stop();
      cluster.setLive(nodeId, false);
    }
    cluster.addReplicas(1, 4, 5, 6);
    waitUntil(() ->
        cluster.nodes.subList(3, 6).stream()
            .anyMatch(node -> Set.copyOf(client.listLostBlobs(node)).equals(contents.keySet())));
  }

  @Test
  void diskUseReturnsToZeroWhileLiveBlobsStayReadable() throws IOException {
    startCluster(3);
    var contents = client.writeMix(1_000);
    List<BlobRef> deleted =
        contents.keySet().stream().filter(blob -> blob.getSlot() % 4 != 1).toList();
    client.deleteBlobs(deleted, 1, 2, 3);
    deleted.forEach(contents::remove);
    FaultyNode node = cluster.getNode(1);
    waitUntil(() -> {
      cluster.assertStoredOn(node, contents);
      return node.getReport().diskBytes() < sumLengths(contents.keySet()) * 4 / 3;
    });
    node.stop();
    node.start();
    cluster.assertStoredOn(node, contents);

    client.deleteBlobs(contents.keySet(), 1, 2, 3);
    for (FaultyNode each : cluster.nodes) {
      waitUntil(() -> each.listSegments().isEmpty() && each.getReport().diskBytes() == 0);
    }
  }

  @Test
  void concurrentDeletionsShareAnFsync() throws IOException {
    startCluster(3);
    var blobs = client.writeMix(200).keySet();
    FaultyNode node = cluster.getNode(1);

    client.callNodeConcurrently(
        node,
        BlobRpc.DELETE_BLOBS,
        blobs.stream().map(blob -> new BlobRpc.DeleteBlobs(List.of(blob))).toList());

    assertThat(node.getCount("tessera.blob.deletes")).isEqualTo(blobs.size());
    assertThat(node.getCount("tessera.blob.delete.syncs")).isBetween(1.0, blobs.size() / 4.0);
  }

  @Test
  void retainedBlobsSurviveDeletion() throws IOException {
    startCluster(3);
    var retained = client.writeBlobs(700_000, 700_000);
    var other = client.writeMix(10);
    client.runOnLoop(blobs -> completedFuture(blobs.retainBlobs(List.copyOf(retained.keySet()))));
    waitUntil(() ->
        cluster.nodes.stream().allMatch(node -> node.getCount("tessera.blob.lease.renewals") > 0));

    client.deleteBlobs(retained.keySet(), 1, 2, 3);
    client.deleteBlobs(other.keySet(), 1, 2, 3);
    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> node.getReport().diskBytes() < 1_500_000);
      cluster.assertStoredOn(node, retained);
    }
  }

  @Test
  void collectsOrphansButNoReferencedBlob() throws IOException {
    FakeGroup group = startClusterWithCollector(200);
    var contents = group.uploadMix(200);
    client.writeMix(200);
    waitUntil(() -> group.minGeneration.get() > 0);
    // A new client knows no generation, and must not write below the fence.
    int fence = group.minGeneration.get();
    assertThat(cluster.createClient().writeBlobs(10).keySet())
        .allMatch(blob -> blob.generation() >= fence);
    contents.putAll(group.uploadMix(20));

    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> node.getLiveBytes() <= sumLengths(contents.keySet()));
      cluster.assertStoredOn(node, contents);
    }
  }

  @Test
  void writesAboveAFenceThatEveryIndexHasForgotten() throws IOException {
    // The first round waits for ever, so the collector raises the generation only once.
    FakeGroup group = startClusterWithCollector(BlobCluster.NEVER_MILLIS);
    group.minGeneration.set(1_000);

    waitUntil(() -> group.commitBlobs(client.writeBlobs(10).keySet()));
    assertThat(group.references).isNotEmpty().allMatch(blob -> blob.generation() >= 1_000);
  }

  @Test
  void keepsBlobsWhoseRowsOnlyTheLeaderHasLost() throws IOException {
    FakeGroup group = startClusterWithCollector(200, 3);
    var contents = group.uploadMix(20);
    group.followerReferences.addAll(contents.keySet());
    group.references.clear();
    client.writeMix(20);

    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> node.getCount("tessera.blob.orphans", "found_by", "sweep") > 0);
      waitUntil(() -> node.getLiveBytes() <= sumLengths(contents.keySet()));
      cluster.assertStoredOn(node, contents);
    }
  }

  @Test
  void failedScanSweepsNothing() throws IOException {
    FakeGroup group = startClusterWithCollector(200);
    group.failing = true;
    var contents = group.uploadMix(20);
    waitUntil(() -> group.failedScanCount.get() > 5);
    cluster.nodes.forEach(node -> cluster.assertStoredOn(node, contents));
    assertThat(cluster.getNode(1).getCount("tessera.blob.orphans")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sweepsNothingUntilEveryGroupHasItsBackReferences(boolean isFinalized) throws IOException {
    FakeGroup group = startClusterWithCollector(200);
    group.hasCompleteBackReferences = !isFinalized;
    cluster.setWireVersion(ReferenceRpc.BACK_REFERENCES_VERSION - (isFinalized ? 0 : 1));
    var contents = group.uploadMix(20);
    var orphans = client.writeMix(20);
    int generation = orphans.keySet().stream().mapToInt(BlobRef::generation).max().orElseThrow();

    waitUntil(() -> group.minGeneration.get() > generation + 3);
    cluster.nodes.forEach(node -> cluster.assertStoredOn(node, orphans));

    group.hasCompleteBackReferences = true;
    cluster.setWireVersion(ReferenceRpc.BACK_REFERENCES_VERSION);
    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> node.getLiveBytes() <= sumLengths(contents.keySet()));
      cluster.assertStoredOn(node, contents);
    }
  }

  @Test
  void theAuditCollectsAnOrphanThatHasAStaleBackReference() throws IOException {
    FakeGroup group = startClusterWithCollector(200);
    Set<BlobRef> blobs = group.uploadMix(20).keySet();
    BlobRef orphan = blobs.iterator().next();
    group.staleBackReferences.add(orphan);
    group.references.remove(orphan);

    for (FaultyNode node : cluster.nodes) {
      waitUntil(() -> node.getLiveBytes() == sumLengths(group.references));
      client.awaitStatus(node, group.references, ReadStatus.FOUND);
    }
  }

  /** Each audit finds the blobs that wait in a garbage queue, so any deletion can be an orphan. */
  @Test
  void aStreamOfOrphansDoesNotKeepOtherDeletedBlobs() throws IOException {
    FakeGroup group = startClusterWithCollector(1_000);
    List<BlobRef> blobs = new ArrayList<>();
    while (blobs.size() < 60) {
      Set<BlobRef> batch = client.writeBlobs(10).keySet();
      if (group.commitBlobs(batch)) {
        blobs.addAll(batch);
      }
    }
    waitUntil(() -> group.minGeneration.get() > blobs.getLast().generation());
    FaultyNode node = cluster.getNode(1);
    long totalBytes = sumLengths(blobs);
    do {
      assertThat(blobs).as("The blobs that remain until the first is reclaimed").isNotEmpty();
      double orphanCount = node.getCount("tessera.blob.orphans", "found_by", "audit");
      group.staleBackReferences.add(blobs.getFirst());
      group.references.remove(blobs.removeFirst());
      waitUntil(() -> node.getCount("tessera.blob.orphans", "found_by", "audit") > orphanCount);
    } while (node.getLiveBytes() >= totalBytes);
  }

  /** The peer's audit may have found the blob just after the deletion of its object. */
  @Test
  void aPeersTombstoneLeavesADownloadTimeForItsLease() throws IOException {
    Duration gracePeriod = Duration.ofSeconds(3);
    startCluster(
        3,
        new BlobSettings(
            0,
            Long.MAX_VALUE,
            1 << 20,
            1 << 30,
            1 << 30,
            BlobCluster.NEVER_MILLIS,
            BlobCluster.NEVER_MILLIS,
            gracePeriod.toMillis()));
    new FakeGroup(cluster, client);
    // The cache would still return a small blob.
    Set<BlobRef> probe = client.writeBlobs(300_000).keySet();
    Set<BlobRef> deleted = client.writeBlobs(300_000).keySet();
    client.deleteBlobs(probe, 1, 2, 3);
    client.awaitStatus(cluster.getNode(2), probe, ReadStatus.DELETED);

    long startNanos = System.nanoTime();
    client.deleteBlobs(deleted, 1);
    cluster.getNode(1).stop();
    cluster.getNode(1).start();
    client.awaitStatus(cluster.getNode(2), deleted, ReadStatus.DELETED);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(gracePeriod);
  }

  @Test
  void aRoundReadsOnlyNewGenerationsAndOneChunkOfTheAuditUntilARecovery() throws IOException {
    FakeGroup group = startClusterWithCollector(200);
    int chunkSize = ReferenceRpc.MAX_PAGE_BLOB_COUNT + BlobRef.SLOTS_PER_BATCH;
    while (group.references.size() < 3 * chunkSize) {
      group.commitBlobs(
          client.writeBlobs(IntStream.generate(() -> 1).limit(2_000).toArray()).keySet());
    }
    int generation = group.references.stream().mapToInt(BlobRef::generation).max().orElseThrow();
    waitUntil(() -> group.minGeneration.get() > generation);
    // A peer's orphan would be copied after the restart, which lowers the watermark.
    long referencedBytes = sumLengths(group.references);
    waitUntil(
        () -> cluster.nodes.stream().allMatch(each -> each.getLiveBytes() == referencedBytes));
    FaultyNode node = cluster.getNode(2);
    waitForRounds(node, 2);

    // The watermarks survive a restart.
    node.stop();
    node.start();
    waitForRounds(node, 1);
    double listedCount = node.getCount("tessera.blob.listed.references");
    assertThat(listedCount)
        .isLessThanOrEqualTo((node.getCount("tessera.blob.orphan.rounds") + 0.5) * chunkSize);

    // This history has lost all references, and has never queued their blobs.
    group.failing = true;
    waitUntil(() -> node.getFailureCount("sweep") > 0);
    group.references.clear();
    cluster.publishResume();
    double orphanCount = node.getCount("tessera.blob.orphans");
    double roundCount = node.getCount("tessera.blob.orphan.rounds");
    group.failing = false;
    waitUntil(() -> node.getCount("tessera.blob.orphan.rounds") > roundCount);
    assertThat(node.getCount("tessera.blob.orphans") - orphanCount)
        .isGreaterThanOrEqualTo(3 * chunkSize);
  }

  private static void waitForRounds(FaultyNode node, int count) {
    double expected = node.getCount("tessera.blob.orphan.rounds") + count;
    waitUntil(() -> node.getCount("tessera.blob.orphan.rounds") >= expected);
  }

  @Test
  void longUploadIsNotFenced() throws IOException {
    startCluster(
        3,
        new BlobSettings(
            0, Long.MAX_VALUE, 1 << 20, 1 << 30, 1 << 30, BlobCluster.NEVER_MILLIS, 100, 200));
    client.runOnLoop(blobs -> completedFuture(blobs.beginUpload()));
    var contents = client.writeMix(5);
    waitUntil(() -> cluster.getNode(1).getCount("tessera.blob.lease.renewals") > 0);
    // The grace period is shorter than the first lease takes, so the group appears only now.
    int generation = contents.keySet().stream().mapToInt(BlobRef::generation).max().orElseThrow();
    int leasedGeneration = client.writeBlobs(1).keySet().iterator().next().generation();
    waitUntil(
        () -> client.writeBlobs(1).keySet().iterator().next().generation() > leasedGeneration + 1);
    FakeGroup group = new FakeGroup(cluster, client);
    waitUntil(() ->
        client.writeBlobs(1).keySet().iterator().next().generation()
            > Math.max(generation, leasedGeneration) + 6);

    assertThat(group.commitBlobs(contents.keySet())).isTrue();
    cluster.createClient().assertReadable(contents);
  }
}
