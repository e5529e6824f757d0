package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All coordinators return with old or empty disks. */
class StateRecoveryTest {
  private final AccessKey deletedKey = AccessKeys.generateKey("deleted", List.of());
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private SimulatedRaftGroup backup;

  /** Kills the coordinators as soon as the last change is acknowledged. */
  @BeforeEach
  void changeStateAfterBackup(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    cluster.startCluster(3);
    cluster.execute(new Command.CreateAccessKey(deletedKey));
    network.runFor(2_000);
    backup = cluster.raft.copyDisks();
    cluster.killNode("storage3");
    cluster.execute(new Command.CreateBucket("later", Long.MAX_VALUE));
    cluster.execute(new Command.DeleteAccessKey(deletedKey.id()));
    ADDRESSES.forEach(cluster::killNode);
  }

  @Test
  void restoredCoordinatorsAdoptNewerState() {
    restoreCoordinators();
    assertRecovered();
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
    assertThatThrownBy(cluster::getStatus).hasMessageContaining("addresses=[storage1]");
    assertThatThrownBy(() -> cluster.execute(new Command.CreateBucket("later", Long.MAX_VALUE)))
        .hasMessageContaining("addresses=[storage1]");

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
