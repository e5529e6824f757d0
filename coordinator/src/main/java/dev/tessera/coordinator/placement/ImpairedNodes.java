package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the nodes that reach the coordinator, but have a slow disk or are suspected by peers. */
final class ImpairedNodes {
  private ImpairedNodes() {}

  static List<ImpairedNode> findNodes(Collection<ObservedNode> nodes) {
    List<ObservedNode> liveNodes = nodes.stream().filter(ObservedNode::isLive).toList();
    Map<String, Integer> suspicionCounts =
        liveNodes.stream()
            .flatMap(node -> node.report().suspectedAddresses().stream())
            .collect(Collectors.toMap(Function.identity(), _ -> 1, Integer::sum));
    return liveNodes.stream()
        .map(node ->
            new ImpairedNode(
                node.info().name(),
                suspicionCounts.getOrDefault(node.info().ref().address(), 0),
                node.report().slowDisk()))
        .filter(node -> node.suspectingNodeCount() > 0 || node.slowDisk())
        .toList();
  }
}
