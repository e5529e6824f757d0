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

/**
 * Keeps writable volumes on exactly the three nodes of each cell whose nodes also store blobs.
 * Gateways write the small blobs of the cell's keys there (journal/blob-locality.md).
 */
final class CellVolumes {
  /** The writable volumes of a new cell. */
  static final int VOLUMES_PER_CELL = 3;

  /**
   * A repair has only two sources for all volumes of a cell. So beyond {@link #VOLUMES_PER_CELL}, a
   * cell gets a second writable volume only while its volumes, full ones included, are at most this
   * fraction of a node's.
   */
  private static final double MAX_CELL_FRACTION = 0.1;

  /** A cell's volume is full at this fraction of its smallest disk, if other nodes can take it. */
  private static final double MAX_VOLUME_DISK_FRACTION = 0.05;

  /** Beside blob-only nodes, balancing leaves a cell its newest volumes up to this fraction. */
  private static final double PINNED_DISK_FRACTION = 0.25;

  private final Map<List<NodeRef>, Integer> writableCounts = new LinkedHashMap<>();
  private final Map<List<NodeRef>, Integer> totalCounts = new HashMap<>();
  private final Map<NodeRef, Integer> countsByNode = new HashMap<>();
  private final Set<Integer> pinnedVolumeIds = new HashSet<>();
  private final Map<Integer, Long> maxBytesByVolumeId = new HashMap<>();
  private final boolean hasBlobOnlyNodes;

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
    Map<List<NodeRef>, List<VolumeView>> volumesByCell = new HashMap<>();
    for (VolumeView volume : view.getVolumes()) {
      List<NodeRef> nodes = Cells.toReplicaSet(NodePool.toRefs(volume.getTarget()));
      nodes.forEach(node -> countsByNode.merge(node, 1, Integer::sum));
      if (!writableCounts.containsKey(nodes)) {
        continue;
      }
      totalCounts.merge(nodes, 1, Integer::sum);
      volumesByCell.computeIfAbsent(nodes, _ -> new ArrayList<>()).add(volume);
      if (offersSpace.test(volume) && writableCounts.merge(nodes, 1, Integer::sum) == 1) {
        pinnedVolumeIds.add(volume.getVolume().id());
      }
    }
    List<ObservedNode> hosts = view.getNodes(ObservedNode::acceptsVolumes);
    hasBlobOnlyNodes = hosts.stream().anyMatch(node -> node.report().groups() == null);
    if (hosts.size() > ClusterView.REPLICA_COUNT) {
      volumesByCell.forEach((cell, volumes) -> limitVolumes(view.getNodes(cell), volumes));
    }
  }

  /**
   * A cell can fill faster than the other nodes, so its volumes must be small enough to move.
   * Beside blob-only nodes it always does, and its newer volumes then stay, because a moved blob
   * costs its readers a second round trip.
   */
  private void limitVolumes(List<ObservedNode> cell, List<VolumeView> oldestFirst) {
    long diskBytes = cell.stream().mapToLong(ObservedNode::getCapacityBytes).min().orElseThrow();
    long newerBytes = 0;
    for (VolumeView volume : oldestFirst.reversed()) {
      int volumeId = volume.getVolume().id();
      maxBytesByVolumeId.put(volumeId, (long) (MAX_VOLUME_DISK_FRACTION * diskBytes));
      newerBytes += volume.getLiveBytes();
      if (hasBlobOnlyNodes && newerBytes <= PINNED_DISK_FRACTION * diskBytes) {
        pinnedVolumeIds.add(volumeId);
      }
    }
  }

  /** Returns the size at which {@code volume} takes no more blobs, if it is one of a cell. */
  long getMaxBytes(VolumeView volume) {
    return maxBytesByVolumeId.getOrDefault(volume.getVolume().id(), Long.MAX_VALUE);
  }

  /**
   * Returns whether balancing leaves {@code volume} on its cell. That always holds for one writable
   * volume, because another would be created in its place.
   */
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
            && (count == 0
                || (addedCount < countAllowedVolumes(cell.getKey())
                    && replicaSets.size() < missingCount))) {
          replicaSets.add(cell.getKey());
        }
      }
    }
    return replicaSets;
  }

  /**
   * Like {@link #listMissingVolumes}, while data is being copied. A new cell then waits, because
   * its nodes first get their share of the existing volumes, unless other nodes take those.
   */
  List<List<NodeRef>> listUrgentVolumes() {
    return listMissingVolumes(0).stream()
        .filter(cell -> hasBlobOnlyNodes || totalCounts.containsKey(cell))
        .toList();
  }

  private int countAllowedVolumes(List<NodeRef> cell) {
    int maxCount = (int) (MAX_CELL_FRACTION * countsByNode.getOrDefault(cell.getFirst(), 0));
    return Math.max(VOLUMES_PER_CELL, maxCount) - totalCounts.getOrDefault(cell, 0);
  }
}
