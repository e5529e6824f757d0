package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeInfo.Role;

/** An empty cluster that carries out the plans for it. */
abstract class PlannerFixture {
  static final long GIGABYTE = 1_000_000_000;

  final PlannedCluster cluster = new PlannedCluster(1);

  void formClusterWithTwoWitnesses() {
    cluster.addStorageNodes(6, 3);
    for (int count = 0; count < 2; count++) {
      cluster.addNode(Role.WITNESS, "");
      cluster.runUntilSteady();
    }
    assertThat(cluster.getAvailableNodes(Role.WITNESS))
        .extracting(NodeStatus::groupCount)
        .containsExactly(3, 3);
  }

  void formCluster(int nodeCount, int zoneCount) {
    cluster.addStorageNodes(nodeCount, zoneCount);
    cluster.runUntilSteady();
    cluster.fillVolumes(() -> GIGABYTE);
    cluster.runUntilSteady();
  }
}
