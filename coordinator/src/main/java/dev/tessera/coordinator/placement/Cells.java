package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Divides the metadata nodes into <i>cells</i>: disjoint sets of three nodes in distinct zones,
 * each sorted by node ID. A node whose groups all lie in its cell replicates to two peers only.
 * Cells are not stored. They follow the replica sets that the most groups already have, so moving a
 * group into its cell confirms that cell.
 */
final class Cells {
  private final List<List<NodeRef>> cells = new ArrayList<>();
  private final Map<NodeRef, String> zonesOfFreeNodes = new HashMap<>();
  private final Map<String, List<NodeRef>> freeNodesByZone = new TreeMap<>();
  private final int cellCount;

  Cells(List<ObservedNode> hosts, Collection<GroupPlacement> groups) {
    cellCount = NodePool.countReplicaSets(hosts);
    for (ObservedNode host : hosts) {
      zonesOfFreeNodes.put(host.info().ref(), host.info().zone());
      freeNodesByZone
          .computeIfAbsent(host.info().zone(), _ -> new ArrayList<>())
          .add(host.info().ref());
    }
    Map<List<NodeRef>, Integer> groupCounts = new HashMap<>();
    groups.forEach(group -> groupCounts.merge(toReplicaSet(group.replicas()), 1, Integer::sum));
    groupCounts.keySet().stream()
        .sorted(
            Comparator.<List<NodeRef>>comparingInt(nodes -> -groupCounts.getOrDefault(nodes, 0))
                .thenComparingInt(nodes -> nodes.getFirst().id())
                .thenComparingInt(nodes -> nodes.getLast().id()))
        .forEachOrdered(nodes -> {
          if (canFormCell(nodes)) {
            addCell(nodes);
          }
        });
    while (cells.size() < cellCount) {
      addCell(
          toReplicaSet(
              freeNodesByZone.values().stream()
                  .sorted(Comparator.comparingInt(nodes -> -nodes.size()))
                  .limit(ClusterView.REPLICA_COUNT)
                  .map(List::getFirst)
                  .toList()));
    }
  }

  /** Returns {@code replicas} in the order of their IDs. */
  static List<NodeRef> toReplicaSet(List<NodeRef> replicas) {
    return replicas.stream().sorted(Comparator.comparingInt(NodeRef::id)).toList();
  }

  List<List<NodeRef>> listCells() {
    return cells;
  }

  boolean containsAllHosts() {
    return zonesOfFreeNodes.isEmpty();
  }

  /**
   * Returns the cell of each group, by group ID. The cells get equal numbers of groups, and each
   * group keeps as many of its replicas as that allows.
   */
  Map<Integer, List<NodeRef>> assignGroups(Collection<GroupPlacement> groups) {
    Map<Integer, List<NodeRef>> assignment = new TreeMap<>();
    int[] assignedCounts = new int[cellCount];
    for (int keptCount = ClusterView.REPLICA_COUNT; keptCount >= 0; keptCount--) {
      for (GroupPlacement group : groups) {
        for (int index = 0; index < cellCount && !assignment.containsKey(group.id()); index++) {
          List<NodeRef> cell = cells.get(index);
          if (assignedCounts[index] < Math.ceilDiv(groups.size() - index, cellCount)
              && group.replicas().stream().filter(cell::contains).count() >= keptCount) {
            assignment.put(group.id(), cell);
            assignedCounts[index]++;
          }
        }
      }
    }
    return assignment;
  }

  /** Returns whether {@code nodes} are free, and the zones of the rest suffice for other cells. */
  private boolean canFormCell(List<NodeRef> nodes) {
    if (!zonesOfFreeNodes.keySet().containsAll(nodes)) {
      return false;
    }
    List<String> zones =
        nodes.stream().map(node -> requireNonNull(zonesOfFreeNodes.get(node))).distinct().toList();
    List<Long> remainingSizes =
        freeNodesByZone.entrySet().stream()
            .map(zone -> zone.getValue().size() - (zones.contains(zone.getKey()) ? 1L : 0L))
            .toList();
    return zones.size() == ClusterView.REPLICA_COUNT
        && NodePool.canFormReplicaSets(remainingSizes, cellCount - cells.size() - 1);
  }

  private void addCell(List<NodeRef> nodes) {
    cells.add(nodes);
    for (NodeRef node : nodes) {
      requireNonNull(freeNodesByZone.get(zonesOfFreeNodes.remove(node))).remove(node);
    }
  }
}
