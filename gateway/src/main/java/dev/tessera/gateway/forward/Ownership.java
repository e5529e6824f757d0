package dev.tessera.gateway.forward;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Divides the cells evenly among the gateways of one zone. A cell is a set of storage nodes that
 * replicate the same groups. Ownership is a hint: gateways that disagree only lose cache hits.
 */
public final class Ownership {
  private final ClusterMap map;
  private final Map<Integer, Integer> cellIndexesByGroup = new HashMap<>();
  private final int cellCount;

  /** Includes dead gateways, so that a failure moves no other gateway's prefixes. */
  private final List<String> addresses;

  private final List<Boolean> liveness;
  private final int selfIndex;
  private final Set<NodeRef> ownedNodes = new HashSet<>();

  Ownership(ClusterMap map, String zone, String selfAddress) {
    this.map = map;
    Map<Set<NodeRef>, Integer> cellIndexes = new LinkedHashMap<>();
    for (GroupPlacement group : map.groups()) {
      cellIndexesByGroup.put(
          group.id(),
          cellIndexes.computeIfAbsent(Set.copyOf(group.replicas()), _ -> cellIndexes.size()));
    }
    cellCount = cellIndexes.size();
    Map<String, Boolean> gateways = new TreeMap<>();
    for (NodeInfo node : map.nodes()) {
      if (node.role() == NodeInfo.Role.GATEWAY && node.zone().equals(zone)) {
        gateways.merge(node.ref().address(), node.live() && !node.draining(), Boolean::logicalOr);
      }
    }
    addresses = List.copyOf(gateways.keySet());
    liveness = List.copyOf(gateways.values());
    selfIndex = addresses.indexOf(selfAddress);
    cellIndexes.forEach((nodes, cellIndex) -> {
      if (computeOwnerIndex(cellIndex, 0) <= selfIndex
          && selfIndex <= computeOwnerIndex(cellIndex, -1)) {
        ownedNodes.addAll(nodes);
      }
    });
  }

  /** Returns the ownership of the current map in {@code maps}, for use on one thread. */
  public static Supplier<Ownership> followMap(
      Supplier<ClusterMap> maps, String zone, String selfAddress) {
    return new Supplier<>() {
      private Ownership current = new Ownership(ClusterMap.EMPTY, zone, selfAddress);

      @Override
      public Ownership get() {
        ClusterMap map = maps.get();
        if (map.version() != current.map.version()) {
          current = new Ownership(map, zone, selfAddress);
        }
        return current;
      }
    };
  }

  /** Returns the storage nodes of the cells of which this gateway owns a part. */
  public Set<NodeRef> getOwnedNodes() {
    return ownedNodes;
  }

  int getCellCount() {
    return cellCount;
  }

  int getOwnerCount() {
    return addresses.size();
  }

  int findOwnerIndex(int groupId, int prefixHash) {
    return computeOwnerIndex(cellIndexesByGroup.getOrDefault(groupId, 0), prefixHash);
  }

  String getAddress(int ownerIndex) {
    return addresses.get(ownerIndex);
  }

  boolean isLive(int ownerIndex) {
    return liveness.get(ownerIndex);
  }

  boolean isSelf(int ownerIndex) {
    return ownerIndex == selfIndex;
  }

  /**
   * Cells lie on a line, with {@code prefixHash} as the fraction. Each owner has an equal length.
   */
  private int computeOwnerIndex(int cellIndex, int prefixHash) {
    long position = (long) cellIndex << Integer.SIZE | Integer.toUnsignedLong(prefixHash);
    return (int) ((position * addresses.size() / cellCount) >>> Integer.SIZE);
  }
}
