package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Keeps writable volumes on exactly the three nodes of each cell whose nodes also store blobs. */
final class CellVolumes {
  /** The writable volumes of a new cell. */
  static final int VOLUMES_PER_CELL = 3;

  /**
   * A repair has only two sources for all volumes of a cell. So beyond {@link #VOLUMES_PER_CELL},
   * they are at most this fraction of a node's volumes, full ones included.
   */
  private static final double MAX_CELL_FRACTION = 0.1;

  private final Map<List<NodeRef>, Integer> writableCounts = new LinkedHashMap<>();
  private final Map<List<NodeRef>, Integer> totalCounts = new HashMap<>();
  private final Map<NodeRef, Integer> countsByNode = new HashMap<>();
  private final Set<Integer> pinnedVolumeIds = new HashSet<>();

  CellVolumes(ClusterView view, List<GroupPlacement> groups, Predicate<VolumeView> offersSpace) {
    List<List<NodeRef>> replicaSets =
        groups.stream().map(group -> Cells.toReplicaSet(group.replicas())).distinct().toList();
    Map<NodeRef, Integer> setCounts = new HashMap<>();
    replicaSets.forEach(nodes -> nodes.forEach(node -> setCounts.merge(node, 1, Integer::sum)));
    for (List<NodeRef> nodes : replicaSets) {
      if (nodes.size() == ClusterView.REPLICA_COUNT
          && nodes.stream().allMatch(node -> setCounts.getOrDefault(node, 0) == 1)
          && view.getNodes(nodes).stream().allMatch(ObservedNode::acceptsVolumes)
          && NodePool.countReplicaSets(view.getNodes(nodes)) == 1) {
        writableCounts.put(nodes, 0);
      }
    }
    for (VolumeView volume : view.getVolumes()) {
      List<NodeRef> nodes = Cells.toReplicaSet(NodePool.toRefs(volume.getTarget()));
      nodes.forEach(node -> countsByNode.merge(node, 1, Integer::sum));
      if (!writableCounts.containsKey(nodes)) {
        continue;
      }
      totalCounts.merge(nodes, 1, Integer::sum);
      if (offersSpace.test(volume) && writableCounts.merge(nodes, 1, Integer::sum) == 1) {
        pinnedVolumeIds.add(volume.getVolume().id());
      }
    }
  }

  /** Balancing leaves one volume on each cell, because another would be created in its place. */
  boolean isPinned(VolumeView volume) {
    return pinnedVolumeIds.contains(volume.getVolume().id());
  }

  /**
   * Returns the replicas of new volumes: one for each cell that has none, and more only while the
   * result has fewer than {@code missingCount}.
   */
  List<List<NodeRef>> listMissingVolumes(int missingCount) {
    List<List<NodeRef>> replicaSets = new ArrayList<>();
    for (int count = 0; count < VOLUMES_PER_CELL; count++) {
      for (Map.Entry<List<NodeRef>, Integer> cell : writableCounts.entrySet()) {
        int addedCount = count - cell.getValue();
        if (addedCount >= 0
            && addedCount < countAllowedVolumes(cell.getKey())
            && (count == 0 || replicaSets.size() < missingCount)) {
          replicaSets.add(cell.getKey());
        }
      }
    }
    return replicaSets;
  }

  private int countAllowedVolumes(List<NodeRef> cell) {
    int maxCount = (int) (MAX_CELL_FRACTION * countsByNode.getOrDefault(cell.getFirst(), 0));
    return Math.max(VOLUMES_PER_CELL, maxCount) - totalCounts.getOrDefault(cell, 0);
  }
}
