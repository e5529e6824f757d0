package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.StateDelta;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All coordinators return with old or empty disks. */
class StateRecoveryTest {
  private final AccessKey deletedKey = AccessKeys.generateKey("deleted", List.of());
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private SimulatedRaftGroup backup;
  private StateDelta oldSnapshot;
  private StateDelta newSnapshot;

  /** Kills the coordinators as soon as the last change is acknowledged. */
  @BeforeEach
  void changeStateAfterBackup(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    cluster.startCluster(3);
    cluster.execute(new Command.CreateAccessKey(deletedKey));
    network.runFor(2_000);
    backup = cluster.raft.copyDisks();
    oldSnapshot = network.await(cluster.admin.fetchState()).toSnapshot();
    cluster.killNode("storage3");
    cluster.execute(new Command.CreateBucket("later", Long.MAX_VALUE));
    cluster.execute(new Command.DeleteAccessKey(deletedKey.id()));
    newSnapshot = network.await(cluster.admin.fetchState()).toSnapshot();
    ADDRESSES.forEach(cluster::killNode);
  }

  @Test
  void restoredCoordinatorsAdoptNewerState() {
    restoreCoordinators();
    assertRecovered();
    assertThat(network.await(cluster.admin.readAuditLog(0)).records())
        .extracting(record -> record.event().action())
        .containsSubsequence("CreateKey", "RecoverClusterState");
  }

  @Test
  void waitsWhileOnlyOldAndEmptyCopiesRespond() {
    cluster.killNode("storage1");
    cluster.startNode("storage2");
    restartNode("storage3");
    restoreCoordinators();
    cluster.startNode("gateway1");
    network.runFor(20_000);

    assertThat(cluster.getClient("gateway1").getAccessKey(deletedKey.id())).isNull();
    assertThatThrownBy(cluster::getStatus).hasMessageContaining("addresses=[storage1, storage2]");
    assertThatThrownBy(() -> cluster.execute(new Command.CreateBucket("later", Long.MAX_VALUE)))
        .hasMessageContaining("addresses=[storage1, storage2]");

    restartNode("storage1");
    assertRecovered();
  }

  @Test
  void emptyCoordinatorsRebuildFromStorageNodes() {
    cluster.killNode("storage1");
    cluster.startNode("storage2");
    cluster.raft = new SimulatedRaftGroup(network);
    ADDRESSES.forEach(cluster::startNode);
    network.runFor(10_000);
    restartNode("storage3");
    network.runFor(10_000);
    restartNode("storage1");

    assertRecovered();
    assertThat(cluster.getStatus().coordinators())
        .isEqualTo(ADDRESSES.stream().map(address -> cluster.nodes.get(address).ref()).toList());
  }

  @Test
  void waitsWhenMostStorageDisksAreEmpty() {
    loseNewestCopies();

    assertThat(cluster.getClient("gateway1").getAccessKey(deletedKey.id())).isNull();
    assertThatThrownBy(cluster::getStatus)
        .hasMessageContaining("addresses=[storage1, storage2]")
        .hasMessageContaining("tessera state resume");
    assertThat(cluster.getLeaderGauge("tessera.coordinator.waiting")).isOne();
    assertThatThrownBy(() -> network.await(cluster.admin.resumeWithoutQuorum(false)))
        .hasMessageContaining("deleted keys and revoked grants work again");
    assertThatThrownBy(cluster::getStatus).hasMessageContaining("tessera state resume");

    network.await(cluster.admin.resumeWithoutQuorum(true));
    assertThat(network.await(cluster.admin.fetchState()).accessKeys()).hasSize(1);
    network.runFor(1_000);
    assertThat(cluster.getLeaderGauge("tessera.coordinator.waiting")).isZero();
  }

  @Test
  void nodeThatReturnsAfterResumeDoesNotUndoLaterChanges() {
    cluster.killNode("storage1");
    cluster.startNode("storage2");
    restartNode("storage3");
    restoreCoordinators();
    network.await(cluster.admin.resumeWithoutQuorum(true));
    cluster.execute(new Command.CreateBucket("resumed", Long.MAX_VALUE));

    restartNode("storage1");
    cluster.killNode(cluster.raft.getLeader().address());
    network.runFor(10_000);

    assertThat(network.await(cluster.admin.fetchState()).buckets()).containsOnlyKeys("resumed");
    assertThat(cluster.getRegistry("storage1").getCachedBucket("resumed")).isNotNull();
    assertThat(cluster.getRegistry("storage1").getCachedBucket("later")).isNull();
  }

  @Test
  void backupReplacesOlderCopies() {
    loseNewestCopies();

    network.await(cluster.admin.restoreState(newSnapshot));
    network.await(cluster.admin.resumeWithoutQuorum(true));

    assertRecovered();
  }

  @Test
  void resumeSkipsTheDeletionAttemptsThatTheBackupMayLack() {
    loseNewestCopies();

    network.await(cluster.admin.restoreState(newSnapshot));
    network.await(cluster.admin.resumeWithoutQuorum(true));

    assertThat(network.await(cluster.admin.fetchState()).buckets().values())
        .singleElement()
        .satisfies(bucket -> {
          assertThat(bucket.deletionAttempt()).isGreaterThan(1_000);
          assertThat(bucket.deleting()).isFalse();
        });
  }

  @Test
  void secondResumeFromOneBackupSkipsTheNumbersOfTheFirst() {
    loseNewestCopies();
    network.await(cluster.admin.restoreState(newSnapshot));
    network.await(cluster.admin.resumeWithoutQuorum(true));
    long bucketId = network.await(cluster.admin.fetchState()).buckets().get("later").id();
    cluster.execute(new Command.StartDeletion("later", bucketId, Long.MAX_VALUE, null));
    ClusterState lost = network.await(cluster.admin.fetchState());

    ADDRESSES.forEach(cluster::killNode);
    cluster.killNode("gateway1");
    List.of("storage1", "storage2", "storage3").forEach(cluster::startNode);
    cluster.raft = new SimulatedRaftGroup(network);
    cluster.killNode("storage3");
    ADDRESSES.forEach(cluster::startNode);
    network.runFor(20_000);
    network.await(cluster.admin.restoreState(newSnapshot));
    network.await(cluster.admin.resumeWithoutQuorum(true));

    ClusterState state = network.await(cluster.admin.fetchState());
    assertThat(state.buckets().get("later").deletionAttempt())
        .isGreaterThan(lost.buckets().get("later").deletionAttempt());
    assertThat(state.version()).isGreaterThan(lost.version());
    assertThat(state.map().volumes().getFirst().membershipVersion())
        .isGreaterThan(lost.map().volumes().getFirst().membershipVersion());
    assertThat(ResumedVersions.countResumes(state.map().version())).isOne();
  }

  @Test
  void backupNeverReplacesANewerStateOrAnotherCluster() {
    restoreCoordinators();
    assertRecovered();
    long clusterId = oldSnapshot.clusterId();

    Map.of(
            oldSnapshot,
            "newer than the backup",
            new StateDelta(clusterId + 1, 0, Long.MAX_VALUE, oldSnapshot.changes()),
            "belongs to clusterId",
            new StateDelta(clusterId, 0, Long.MAX_VALUE, oldSnapshot.changes()),
            "does not describe these disks")
        .forEach((snapshot, message) ->
            assertThatThrownBy(() -> network.await(cluster.admin.restoreState(snapshot)))
                .hasMessageContaining(message));
    assertRecovered();
  }

  @Test
  void storageNodesOverruleAnOlderBackup() {
    List.of("storage1", "storage2").forEach(cluster::killNode);
    cluster.raft = new SimulatedRaftGroup(network);
    ADDRESSES.forEach(cluster::startNode);
    network.await(cluster.admin.restoreState(oldSnapshot));
    assertThatThrownBy(cluster::getStatus).hasMessageContaining("wait to compare");

    List.of("storage1", "storage2").forEach(this::restartNode);

    assertRecovered();
  }

  @Test
  void formsNoNewClusterOnNodesThatHaveData() throws IOException {
    for (String address : List.of("storage1", "storage2", "storage3")) {
      cluster.killNode(address);
      cluster.deleteStateFiles(address);
      restartNode(address);
    }
    cluster.raft = new SimulatedRaftGroup(network);
    ADDRESSES.forEach(cluster::startNode);
    network.runFor(20_000);
    assertThat(cluster.getStatus().waitReason()).contains("tessera state restore");

    network.await(cluster.admin.restoreState(newSnapshot));
    network.await(cluster.admin.resumeWithoutQuorum(true));

    assertRecovered();
  }

  /** Leaves only the copy of storage3, which lacks the last changes. */
  private void loseNewestCopies() {
    cluster.startNode("storage1");
    cluster.startNode("storage2");
    restartNode("storage3");
    restoreCoordinators();
    cluster.startNode("gateway1");
    network.runFor(20_000);
  }

  private void restoreCoordinators() {
    cluster.raft = backup;
    ADDRESSES.forEach(this::restartNode);
  }

  private void restartNode(String address) {
    cluster.startNode(cluster.nodes.get(address).ref());
  }

  private void assertRecovered() {
    cluster.startNode("gateway2");
    network.runFor(10_000);
    ClusterState state = network.await(cluster.admin.fetchState());
    assertThat(state.buckets()).containsOnlyKeys("later");
    assertThat(state.accessKeys()).isEmpty();
    for (String gateway : List.of("gateway1", "gateway2")) {
      assertThat(cluster.getClient(gateway).isKeySetCurrent()).isTrue();
      assertThat(cluster.getClient(gateway).getAccessKey(deletedKey.id())).isNull();
    }
  }
}
