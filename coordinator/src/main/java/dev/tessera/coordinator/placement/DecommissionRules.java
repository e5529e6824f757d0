package dev.tessera.coordinator.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether the cluster keeps its redundancy without a node. */
public final class DecommissionRules {
  private DecommissionRules() {}

  /**
   * Returns why {@code node} must stay, or nothing if it can be decommissioned.
   *
   * @param minCoordinatorCount the number of coordinators that the cluster keeps
   */
  public static Optional<String> findRejectionReason(
      ClusterView view, ObservedNode node, int minCoordinatorCount) {
    List<ObservedNode> others =
        view.getNodes(other -> other.isAvailable() && other.getId() != node.getId());
    return switch (node.info().role()) {
      case GATEWAY -> Optional.of("a gateway holds no data; stop it with SIGTERM");
      case WITNESS -> Optional.empty();
      case COORDINATOR -> {
        long voterCount =
            NodePool.toRefs(others).stream().filter(view.getCoordinators()::contains).count();
        yield voterCount >= minCoordinatorCount
            ? Optional.empty()
            : Optional.of(
                "only %d live coordinators would remain, and %d are required; start another first"
                    .formatted(voterCount, minCoordinatorCount));
      }
      case STORAGE -> findStorageRejectionReason(view, node, others);
    };
  }

  private static Optional<String> findStorageRejectionReason(
      ClusterView view, ObservedNode node, List<ObservedNode> others) {
    List<ObservedNode> blobHosts = others.stream().filter(ObservedNode::acceptsVolumes).toList();
    if (NodePool.countReplicaSets(blobHosts) == 0
        || NodePool.countReplicaSets(others.stream().filter(ObservedNode::acceptsGroups).toList())
            == 0) {
      return Optional.of(
          "the other live storage nodes with free space span fewer than 3 zones; add one in zone="
              + node.info().zone()
              + " first");
    }
    // Each volume goes to the eligible node with the most free space, after those of the nodes
    // that are already draining.
    Map<Integer, Long> freeBytes = new HashMap<>();
    blobHosts.forEach(host -> freeBytes.put(host.getId(), host.getFreeBytes()));
    for (VolumeView volume : view.getVolumes()) {
      for (ObservedNode replica : volume.getTarget()) {
        if (replica.getId() != node.getId() && !replica.info().draining()) {
          continue;
        }
        List<ObservedNode> kept = NodePool.copyWithout(volume.getTarget(), replica);
        kept.removeIf(other -> other.getId() == node.getId() || other.info().draining());
        Optional<Integer> hostId =
            blobHosts.stream()
                .filter(host -> NodePool.isInOtherZone(host, kept))
                .map(ObservedNode::getId)
                .max(Comparator.comparingLong(id -> freeBytes.getOrDefault(id, 0L)));
        if (hostId.isEmpty()
            || freeBytes.merge(hostId.get(), -volume.getLiveBytes(), Long::sum) <= 0) {
          return Optional.of(
              "no node in an eligible zone has space for volume=%d with liveBytes=%d"
                  .formatted(volume.getVolume().id(), volume.getLiveBytes()));
        }
      }
    }
    return Optional.empty();
  }
}
