package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import dev.tessera.protocol.cluster.ClusterStatus.Impairment;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ImpairedNodesTest {
  @Test
  void countsOnlyReportsFromAndAboutLiveNodes() {
    List<ObservedNode> nodes =
        List.of(
            createNode(1, NodeHealth.LIVE, false, 2, 4),
            createNode(2, NodeHealth.LIVE, false),
            createNode(3, NodeHealth.LIVE, true, 2),
            createNode(4, NodeHealth.DOWN, true, 1));
    assertThat(
            new ImpairedNodes(new ClusterView(ClusterMap.EMPTY, nodes, List.of(), Map.of()))
                .findNodes())
        .containsExactly(
            new ImpairedNode(2, "node2", 2, List.of("node1", "node3"), List.of()),
            new ImpairedNode(3, "node3", 0, List.of(), List.of(Impairment.SLOW_DISK)));
  }

  @Test
  void reportsADivergedReplica() {
    ObservedNode node =
        new ObservedNode(
            createNode(1, NodeHealth.LIVE, false).info(),
            NodeHealth.LIVE,
            new NodeReport(null, null, List.of(), false, false, true),
            0);

    assertThat(
            new ImpairedNodes(new ClusterView(ClusterMap.EMPTY, List.of(node), List.of(), Map.of()))
                .findNodes())
        .containsExactly(
            new ImpairedNode(1, "node1", 0, List.of(), List.of(Impairment.DIVERGED_REPLICA)));
  }

  private static ObservedNode createNode(
      int id, NodeHealth health, boolean slowDisk, Integer... unreachableNodeIds) {
    NodeInfo info =
        new NodeInfo(
            new NodeRef(id, "host:" + id), "node" + id, NodeInfo.Role.STORAGE, "", "", true, false);
    return new ObservedNode(
        info,
        health,
        new NodeReport(null, null, List.of(unreachableNodeIds), slowDisk, false, false),
        0);
  }
}
