package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.MachineSpeed;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
  private static final int MACHINE_COUNT = 750;

  /** Every second, each machine becomes slow or recovers with a small probability. */
  @Test
  void changesTheMapOfALargeNoisyClusterRarely() {
    Random random = new Random(1);
    SlowNodeDetector detector = new SlowNodeDetector();
    boolean[] isSlow = new boolean[MACHINE_COUNT];
    List<NodeInfo> nodes =
        IntStream.range(0, MACHINE_COUNT)
            .mapToObj(id ->
                new NodeInfo(
                    new NodeRef(id, "storage-" + id),
                    "",
                    NodeInfo.Role.STORAGE,
                    "",
                    "",
                    true,
                    false))
            .toList();
    int changeCount = 0;
    for (int second = 0; second < 300; second++) {
      for (int id = 0; id < MACHINE_COUNT; id++) {
        isSlow[id] = random.nextDouble() < (isSlow[id] ? 0.95 : 0.005);
      }
      List<ObservedNode> observed =
          nodes.stream().map(node -> observeNode(node, isSlow[node.ref().id()])).toList();
      ClusterView view = new ClusterView(ClusterMap.EMPTY, observed, List.of(), Map.of());
      List<NodeInfo> marked =
          detector.markSlowNodes(view, 1_000L * second).getNodes().stream()
              .map(ObservedNode::info)
              .toList();
      changeCount += marked.equals(nodes) ? 0 : 1;
      nodes = marked;
    }
    assertThat(changeCount).isBetween(5, 10);
    assertThat(nodes).filteredOn(NodeInfo::slow).hasSizeBetween(1, MACHINE_COUNT / 3);
  }

  private static ObservedNode observeNode(NodeInfo node, boolean isSlow) {
    MachineSpeed speed = new MachineSpeed(node.ref().id(), isSlow ? 60 : 10, 0, 0, 0);
    return new ObservedNode(node, NodeHealth.LIVE, NodeReport.EMPTY.withSpeed(speed), 1);
  }
}
