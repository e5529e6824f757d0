package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.sumLengths;
import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.FileSearch;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ErasureState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The times that stores report while the blobs of removed objects remain on some of them. */
class BlobErasureTest extends BlobClusterFixture {
  private static final long BUCKET_ID = 7;

  /** No audit is due during a test, so only the sweeps find garbage. */
  private static final long LONG_DEADLINE_MILLIS = Duration.ofDays(3650).toMillis();

  private static final long SHORT_DEADLINE_MILLIS = 3_000;

  private FakeGroup group;
  private Set<BlobRef> blobs;
  private String content;

  @BeforeEach
  void storeBlobs() throws IOException {
    startCluster(3, BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, 100));
    setDeadline(LONG_DEADLINE_MILLIS);
    group = new FakeGroup(cluster, client);
    Map<BlobRef, byte[]> contents;
    do {
      contents = client.writeBlobs(1_000, 2_000);
    } while (!group.commitBlobs(contents.keySet(), BUCKET_ID));
    blobs = contents.keySet();
    content = new String(contents.values().iterator().next(), StandardCharsets.ISO_8859_1);
    int generation = blobs.stream().mapToInt(BlobRef::generation).max().orElseThrow();
    waitUntil(() -> group.minGeneration.get() > generation);
  }

  /** No other store's audit delays a pass. */
  private void setDeadline(long deadlineMillis) {
    cluster.setErasure(new ErasureState(deadlineMillis, 0, Long.MAX_VALUE, 0));
  }

  /** Returns a time that follows everything so far, and precedes everything later. */
  private static long drawTime() {
    long millis = System.currentTimeMillis() + 1;
    waitUntil(() -> System.currentTimeMillis() > millis);
    return millis;
  }

  private FaultyNode addNode(long removalMillis) throws IOException {
    int id = cluster.nodes.size() + 1;
    FaultyNode node = new FaultyNode(cluster, id, directory.resolve("node-" + id));
    cluster.nodes.add(node);
    waitUntil(() -> node.getErasureReport().erasedBeforeMillis() > removalMillis);
    return node;
  }

  private void assertHoldsBackTheTime(FaultyNode node, long removalMillis) {
    client.awaitStatus(node, blobs, ReadStatus.FOUND);
    assertThat(node.getErasureReport().erasedBeforeMillis()).isLessThan(removalMillis);
    assertThat(node.getErasureReport().limitMillis()).isLessThan(removalMillis);
  }

  private void assertErasedWhenReported(FaultyNode node, long removalMillis) {
    waitUntil(() -> node.getErasureReport().erasedBeforeMillis() > removalMillis);
    assertThat(FileSearch.containsText(node.directory.resolve("segments"), content)).isFalse();
  }

  @Test
  void aMissedDeletionKeepsItsTimeThroughTwoCopiesAndARestart() throws IOException {
    group.failing = true;
    cluster.getNode(2).stop();
    cluster.getNode(3).stop();
    group.bucketIdsByReference.clear();
    group.staleBackReferences.addAll(blobs);
    long removalMillis = drawTime();
    FaultyNode middle = addNode(removalMillis);
    FaultyNode last = addNode(removalMillis);

    cluster.setVolume(1, 1, 4);
    assertHoldsBackTheTime(middle, removalMillis);
    cluster.getNode(1).stop();
    middle.stop();
    middle.start();
    cluster.setVolume(1, 4, 5);
    assertHoldsBackTheTime(last, removalMillis);
    middle.stop();
    assertThat(FileSearch.containsText(last.directory.resolve("segments"), content)).isTrue();

    cluster.setVolume(1, 5);
    group.failing = false;
    assertErasedWhenReported(last, removalMillis);
    assertThat(last.getCount("tessera.blob.orphans", "found_by", "sweep")).isEqualTo(2);
  }

  @Test
  void aHandoverCarriesTheTimeOfItsSender() throws IOException {
    long copyMillis = drawTime();
    FaultyNode receiver = addNode(copyMillis);
    cluster.getNode(2).stop();
    cluster.getNode(3).stop();
    // The receiver then ends no sweep, and finds no reference to copy by itself.
    group.hasCompleteBackReferences = false;

    cluster.setVolume(1, 4);

    assertHoldsBackTheTime(receiver, copyMillis);
  }

  @Test
  void theAuditWaitsForTheAbortOfADeletedBucketsUploads() {
    FaultyNode node = cluster.getNode(1);
    group.closedBucketIds.add(BUCKET_ID);
    long removalMillis = drawTime();
    setDeadline(SHORT_DEADLINE_MILLIS);

    waitUntil(() ->
        node.getFailureCount("erase-audit") >= 2
            || node.getErasureReport().auditedBeforeMillis() > removalMillis);
    assertThat(node.getErasureReport().auditedBeforeMillis()).isLessThan(removalMillis);

    group.bucketIdsByReference.clear();
    assertErasedWhenReported(node, removalMillis);
  }

  @Test
  void theAuditPassesAClosedBucketThatStillExists() {
    FaultyNode node = cluster.getNode(1);
    cluster.bucketLister =
        () -> completedFuture(List.of(new Bucket("closed", BUCKET_ID, 0, 0, false, List.of(), 0)));
    group.closedBucketIds.add(BUCKET_ID);
    long closeMillis = drawTime();
    setDeadline(SHORT_DEADLINE_MILLIS);

    waitUntil(() -> node.getErasureReport().erasedBeforeMillis() > closeMillis);

    assertThat(node.getLiveBytes()).isEqualTo(sumLengths(blobs));
  }

  @Test
  void aCopyOfADeletedBucketsPartsWaitsForTheirAbort() throws IOException {
    group.closedBucketIds.add(BUCKET_ID);
    long removalMillis = drawTime();
    FaultyNode receiver = addNode(removalMillis);
    cluster.setVolume(1, 1, 2, 4);
    client.awaitStatus(receiver, blobs, ReadStatus.FOUND);

    double passCount = countErasureSteps(receiver);
    waitUntil(() -> countErasureSteps(receiver) >= passCount + 2);
    assertHoldsBackTheTime(receiver, removalMillis);

    group.bucketIdsByReference.clear();
    assertErasedWhenReported(receiver, removalMillis);
  }

  private static double countErasureSteps(FaultyNode node) {
    return node.getCount("tessera.blob.task.steps", "task", "erase-segments");
  }

  @Test
  void aRebuiltIndexMayHoldAnythingUntilItsAudit() throws IOException {
    FaultyNode node = cluster.getNode(1);
    assertThat(node.getErasureReport().limitMillis()).isPositive();
    group.failing = true;
    node.stop();
    setDeadline(SHORT_DEADLINE_MILLIS);
    DurableFiles.deleteDirectory(node.directory.resolve("index"));

    node.start();
    client.awaitStatus(node, blobs, ReadStatus.FOUND);
    assertThat(node.getErasureReport().limitMillis()).isZero();

    group.failing = false;
    waitUntil(() -> node.getErasureReport().limitMillis() > 0);
  }
}
