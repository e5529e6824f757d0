package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImpairedNodesTest {
  @Test
  void countsOnlyReportsFromAndAboutLiveNodes() {
    List<ObservedNode> nodes =
        List.of(
            createNode(1, NodeHealth.LIVE, false, "host:2", "host:4"),
            createNode(2, NodeHealth.LIVE, false),
            createNode(3, NodeHealth.LIVE, true, "host:2"),
            createNode(4, NodeHealth.DOWN, true, "host:1"));
    assertThat(ImpairedNodes.findNodes(nodes))
        .containsExactly(new ImpairedNode("node2", 2, false), new ImpairedNode("node3", 0, true));
  }

  private static ObservedNode createNode(
      int id, NodeHealth health, boolean slowDisk, String... suspectedAddresses) {
    NodeInfo info =
        new NodeInfo(
            new NodeRef(id, "host:" + id), "node" + id, NodeInfo.Role.STORAGE, "", "", true, false);
    return new ObservedNode(
        info, health, new NodeReport(null, null, List.of(suspectedAddresses), slowDisk), 0);
  }
}
