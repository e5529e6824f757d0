package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node has missed deletions, and their blobs leave no room for the snapshot without which its
 * metadata group has no caught-up majority.
 */
class BlockedSnapshotTest extends BlobClusterFixture {
  /** A scan that succeeds starts within 1 s, and takes a few milliseconds. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(6);

  private FakeGroup group;
  private FaultyNode fullNode;
  private Map<BlobRef, byte[]> deleted;
  private Map<BlobRef, byte[]> revived;

  /** The peers have tombstones of both sets of blobs, and the group references one of them. */
  @BeforeEach
  void stopNodeDuringDeletions() throws IOException {
    startCluster(3);
    group = new FakeGroup(cluster, client, 2);
    fullNode = cluster.getNode(3);
    deleted = group.uploadMix(20);
    revived = group.uploadMix(20);
    client.awaitStatus(fullNode, deleted.keySet(), ReadStatus.FOUND);
    client.awaitStatus(fullNode, revived.keySet(), ReadStatus.FOUND);
    fullNode.stop();
    group.references.removeAll(deleted.keySet());
    client.deleteBlobs(deleted.keySet(), 1, 2);
    client.deleteBlobs(revived.keySet(), 1, 2);
    group.unresponsiveVoters = List.of(fullNode.ref);
    group.followersCaughtUp = false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesOnlyTheBlobsThatTheSenderDoesNotReference(boolean hasRecovery) throws IOException {
    if (hasRecovery) {
      publishAcceptance();
    }

    startWithBlockedSnapshot();

    client.awaitStatus(fullNode, deleted.keySet(), ReadStatus.DELETED);
    cluster.assertStoredOn(fullNode, revived);
  }

  @Test
  void keepsBlobsWithoutAPeersTombstone() throws IOException {
    group.caughtUp = false;
    fullNode.start();
    Set<BlobRef> unapplied = group.uploadMix(20).keySet();
    client.awaitStatus(fullNode, unapplied, ReadStatus.FOUND);

    // The sender has restarted, and its pages have no references.
    blockSnapshot();

    client.awaitStatus(fullNode, deleted.keySet(), ReadStatus.DELETED);
    assertThat(client.listStatuses(fullNode, unapplied)).containsExactly(ReadStatus.FOUND);
  }

  @Test
  void rescansBlobsThatALaggingReplicaReferenced() throws IOException {
    group.followerReferences.addAll(deleted.keySet());
    group.followersCaughtUp = true;
    AtomicInteger pageCount = new AtomicInteger();
    group.staleReferenceSupplier =
        () -> {
          pageCount.incrementAndGet();
          return Set.of();
        };
    fullNode.start();
    waitUntil(() -> pageCount.get() >= 2);
    assertAllBlobsKept();

    blockSnapshot();

    client.awaitStatus(fullNode, deleted.keySet(), ReadStatus.DELETED);
    cluster.assertStoredOn(fullNode, revived);
  }

  @Test
  void keepsBlobsWithoutABlockedSnapshot() throws IOException {
    fullNode.start();

    assertAllBlobsKept();
  }

  @Test
  void keepsBlobsIfTheOtherVotersAreAMajority() throws IOException {
    group.unresponsiveVoters = List.of(cluster.getNode(1).ref);

    startWithBlockedSnapshot();

    assertAllBlobsKept();
  }

  @Test
  void keepsBlobsIfAnotherReplicaHasALaterEpoch() throws IOException {
    group.followerEpochOffset = 1;

    startWithBlockedSnapshot();

    assertAllBlobsKept();
  }

  @Test
  void keepsBlobsIfARestartReplacesTheSendersEpoch() throws IOException {
    group.publishRestart();

    startWithBlockedSnapshot();

    assertAllBlobsKept();
  }

  @Test
  void keepsBlobsIfTheSendersEpochPrecedesAnAcceptanceThatTheMapLacks() throws IOException {
    String address = getPlacement().replicas().getFirst().address();
    long acceptanceTerm = 1L << 30;
    fullNode.blockedSnapshots = (_, appliedTerm) -> appliedTerm >= acceptanceTerm ? address : null;

    fullNode.start();

    assertAllBlobsKept();
  }

  @Test
  void keepsRevivedBlobsThatARestartedSenderHasNotApplied() throws IOException {
    startBesideRestartedSenderAfterRecovery();

    cluster.assertStoredOn(fullNode, revived);
  }

  @Test
  @ExpectedFailure(
      value = "After a recovery, only a sender that has caught up since its start is scanned",
      message = "the statuses of the deleted blobs")
  void deletesBlobsBesideARestartedSenderAfterARecovery() throws IOException {
    startBesideRestartedSenderAfterRecovery();

    assertThat(client.listStatuses(fullNode, deleted.keySet()))
        .as("the statuses of the deleted blobs")
        .containsExactly(ReadStatus.DELETED);
  }

  private void startBesideRestartedSenderAfterRecovery() throws IOException {
    group.caughtUp = false;
    publishAcceptance();
    startWithBlockedSnapshot();
    waitForScans();
  }

  private void startWithBlockedSnapshot() throws IOException {
    blockSnapshot();
    fullNode.start();
  }

  private void blockSnapshot() {
    NodeRef sender = getPlacement().replicas().getFirst();
    fullNode.blockedSnapshots = (_, _) -> sender.address();
  }

  private void publishAcceptance() {
    cluster.setGroups(List.of(getPlacement().withAcceptanceNumber(1)));
  }

  private GroupPlacement getPlacement() {
    return cluster.getMap().groups().getFirst();
  }

  private void waitForScans() {
    waitUntil(() -> fullNode.isSynced(1));
    await().pollDelay(OBSERVATION_TIME).until(() -> true);
  }

  private void assertAllBlobsKept() {
    waitForScans();
    cluster.assertStoredOn(fullNode, deleted);
    cluster.assertStoredOn(fullNode, revived);
  }
}
