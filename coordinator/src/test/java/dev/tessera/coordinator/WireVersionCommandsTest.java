package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WireVersionCommandsTest {
  private static final NodeRef OUTDATED = new NodeRef(1, "outdated");

  @Test
  void ignoresAnOutdatedNodeOnlyIfARestartHasDeclaredItLost() {
    assertThatThrownBy(() -> WireVersionCommands.raiseVersion(createView(List.of()), 3))
        .hasMessageContaining("storage-1");
    assertThat(WireVersionCommands.raiseVersion(createView(List.of(OUTDATED)), 3).changes())
        .containsExactly(new StateChange.RaiseWireVersion(3));
  }

  private static ClusterView createView(List<NodeRef> lostNodes) {
    NodeInfo node =
        new NodeInfo(OUTDATED, "storage-1", NodeInfo.Role.STORAGE, "a", "", false, true, false, 2);
    GroupPlacement group =
        new GroupPlacement(
            1,
            List.of(),
            List.of(),
            List.of(),
            0,
            new GroupRestart(1_000, 1, List.of(), lostNodes));
    return new ClusterView(
        new ClusterMap(1, List.of(node), List.of(group), List.of(), 2),
        List.of(new ObservedNode(node, NodeHealth.DOWN, NodeReport.EMPTY, 0)),
        List.of(),
        Map.of());
  }
}
