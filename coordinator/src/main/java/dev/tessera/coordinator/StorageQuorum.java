package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A quorum is any set of storage nodes that hold more than half of all group replicas. A zone holds
 * at most a third of them, however many nodes it has, so one zone is never required.
 */
record StorageQuorum(Map<String, Integer> replicaCountsByAddress) {
  static StorageQuorum of(ClusterMap map) {
    return of(map, map);
  }

  /** Omits the nodes that are down and decommissioned in {@code current}. */
  static StorageQuorum of(ClusterMap placement, ClusterMap current) {
    Set<NodeRef> abandoned =
        current.nodes().stream()
            .filter(node -> node.draining() && !node.live())
            .map(NodeInfo::ref)
            .collect(Collectors.toSet());
    Map<String, Integer> replicaCounts = new TreeMap<>();
    placement.groups().stream()
        .flatMap(group -> group.replicas().stream())
        .filter(node -> !abandoned.contains(node))
        .forEach(node -> replicaCounts.merge(node.address(), 1, Integer::sum));
    return new StorageQuorum(replicaCounts);
  }

  List<String> listAddresses() {
    return List.copyOf(replicaCountsByAddress.keySet());
  }

  /** Returns whether {@code addresses} form a quorum. Any set does while there are no groups. */
  boolean isReachedBy(Collection<String> addresses) {
    int margin = 0;
    for (Map.Entry<String, Integer> entry : replicaCountsByAddress.entrySet()) {
      margin += addresses.contains(entry.getKey()) ? entry.getValue() : -entry.getValue();
    }
    return margin > 0 || replicaCountsByAddress.isEmpty();
  }
}
