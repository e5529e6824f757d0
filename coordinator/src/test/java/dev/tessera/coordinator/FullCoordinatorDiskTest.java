package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.Command;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullCoordinatorDiskTest {
  @Test
  void opensItsReplicaOnceThereIsSpace(@TempDir Path directory) {
    SimulatedCluster cluster = new SimulatedCluster(directory);
    cluster.startCluster(3);
    cluster.raft.fullAddresses.addAll(ADDRESSES);
    ADDRESSES.forEach(address -> cluster.startNode(cluster.nodes.get(address).ref()));
    cluster.network.runFor(10_000);
    assertThat(cluster.raft.getLeader()).isNull();

    cluster.raft.fullAddresses.clear();
    cluster.network.runFor(3_000);
    cluster.execute(new Command.CreateBucket("photos", Long.MAX_VALUE));

    assertThat(cluster.network.await(cluster.admin.fetchState()).buckets()).containsKey("photos");
  }
}
