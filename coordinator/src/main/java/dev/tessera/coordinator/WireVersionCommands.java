package dev.tessera.coordinator;

import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.List;

/** Decides when the cluster starts to use a newer wire format version. */
final class WireVersionCommands {
  private WireVersionCommands() {}

  /**
   * A node that is down counts too, because it must read the Raft log when it returns. One that a
   * group restart has declared lost never returns under its ID.
   */
  static Edit raiseVersion(ClusterView view, int version) {
    if (version <= view.getMap().wireVersion()) {
      return Edit.NONE;
    }
    List<NodeRef> lostNodes =
        view.getMap().groups().stream().flatMap(group -> group.getLostNodes().stream()).toList();
    List<String> outdatedNames =
        view
            .getNodes(node ->
                node.health() != NodeHealth.SUPERSEDED
                    && !lostNodes.contains(node.info().ref())
                    && node.info().maxWireVersion() < version)
            .stream()
            .map(node -> node.info().name())
            .distinct()
            .sorted()
            .toList();
    if (!outdatedNames.isEmpty()) {
      throw Edit.createRejection(
          "nodes=%s do not support wire format version %d. Upgrade or decommission them. After a restart, wait until 'tessera status' lists each node once."
              .formatted(outdatedNames, version));
    }
    if (!view.isComplete()) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "Not every node has reported yet");
    }
    return Edit.of(new StateChange.RaiseWireVersion(version));
  }

  /** Starts a new cluster at the newest version that all of its nodes support. */
  static StateChange.RaiseWireVersion selectInitialVersion(ClusterView view) {
    int commonVersion =
        view.getNodes().stream().mapToInt(node -> node.info().maxWireVersion()).min().orElseThrow();
    return new StateChange.RaiseWireVersion(Math.max(commonVersion, view.getMap().wireVersion()));
  }
}
