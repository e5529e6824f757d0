package dev.tessera.metadata.balance;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The placements by which ranges are balanced. A leader or witness that a group has left because it
 * is slow still counts for a while: most slow periods are short, and a range that moves away and
 * back loses its cached entries and the locality of its blobs (journal/slow-nodes.md).
 */
public final class SettledPlacements {
  static final long SETTLING_MILLIS = 600_000;

  /** A placement, and the last time at which it was the map's. */
  private record Settled(GroupPlacement placement, long millis) {}

  private final Map<Integer, Settled> settledByGroupId = new HashMap<>();

  public List<GroupPlacement> listPlacements(ClusterMap map, long nowMillis) {
    Set<Integer> slowNodeIds =
        map.nodes().stream()
            .filter(NodeInfo::slow)
            .map(node -> node.ref().id())
            .collect(Collectors.toSet());
    List<GroupPlacement> placements = new ArrayList<>();
    for (GroupPlacement current : map.groups()) {
      Settled settled = settledByGroupId.get(current.id());
      if (settled == null
          || nowMillis - settled.millis() >= SETTLING_MILLIS
          || !hasLeftSlowNode(settled.placement(), current, slowNodeIds)) {
        settled = new Settled(current, nowMillis);
        settledByGroupId.put(current.id(), settled);
      }
      placements.add(settled.placement());
    }
    return placements;
  }

  private static boolean hasLeftSlowNode(
      GroupPlacement previous, GroupPlacement current, Set<Integer> slowNodeIds) {
    NodeRef leader = previous.replicas().getFirst();
    return Set.copyOf(previous.replicas()).equals(Set.copyOf(current.replicas()))
        && ((slowNodeIds.contains(leader.id()) && !leader.equals(current.replicas().getFirst()))
            || (slowNodeIds.contains(previous.preferredWitness())
                && previous.preferredWitness() != current.preferredWitness()));
  }
}
