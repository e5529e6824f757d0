package dev.tessera.gateway.pool;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The members of one gateway's pool, and their shares of the groups, by one cluster map. Immutable.
 *
 * <p>The gateways are ordered by zone and cut into pools. The groups are ordered by their replicas,
 * so those of one cell are adjacent, and cut into equal shares. A cut within a group divides its
 * prefixes by their hashes. A dead gateway keeps its share, so that no other share changes.
 */
final class PoolLayout {
  static final PoolLayout NONE = new PoolLayout(List.of(), /* selfIndex= */ -1, List.of());

  /** Each takes half of an avoided owner's share, on top of its own. */
  private static final int SUBSTITUTE_COUNT = 2;

  private static final int HASH_BITS = Integer.SIZE - 1;

  private final List<NodeInfo> members;
  private final int selfIndex;
  private final Map<Integer, Integer> indexesByGroupId = new HashMap<>();

  private PoolLayout(List<NodeInfo> members, int selfIndex, List<GroupPlacement> groups) {
    this.members = members;
    this.selfIndex = selfIndex;
    groups.forEach(group -> indexesByGroupId.put(group.id(), indexesByGroupId.size()));
  }

  /**
   * Returns the pool of the gateway at {@code selfAddress}, with about {@code poolSize} members.
   */
  static PoolLayout create(ClusterMap map, String selfAddress, int poolSize) {
    if (poolSize < 2 || !map.allowsWireVersion(PoolRpc.WIRE_VERSION)) {
      return NONE;
    }
    List<NodeInfo> gateways = listGateways(map);
    int poolCount = Math.max(1, Math.round((float) gateways.size() / poolSize));
    for (int poolIndex = 0; poolIndex < poolCount; poolIndex++) {
      List<NodeInfo> members =
          gateways.subList(
              poolIndex * gateways.size() / poolCount,
              (poolIndex + 1) * gateways.size() / poolCount);
      int selfIndex =
          members.stream().map(member -> member.ref().address()).toList().indexOf(selfAddress);
      if (selfIndex >= 0 && members.size() > 1) {
        return new PoolLayout(List.copyOf(members), selfIndex, sortByCell(map.groups()));
      }
    }
    return NONE;
  }

  /** A restarted gateway has a new ID, and takes the index of its predecessor at that address. */
  private static List<NodeInfo> listGateways(ClusterMap map) {
    Map<String, NodeInfo> gatewaysByAddress = new HashMap<>();
    for (NodeInfo node : map.nodes()) {
      if (node.role() == NodeInfo.Role.GATEWAY) {
        gatewaysByAddress.merge(
            node.ref().address(), node, (first, second) -> first.live() ? first : second);
      }
    }
    List<NodeInfo> gateways = new ArrayList<>(gatewaysByAddress.values());
    gateways.sort(Comparator.comparing(NodeInfo::zone).thenComparing(node -> node.ref().address()));
    return gateways;
  }

  private static List<GroupPlacement> sortByCell(List<GroupPlacement> groups) {
    return groups.stream()
        .sorted(
            Comparator.comparing(PoolLayout::listReplicaIds, Arrays::compare)
                .thenComparingInt(GroupPlacement::id))
        .toList();
  }

  private static int[] listReplicaIds(GroupPlacement group) {
    return group.replicas().stream().mapToInt(NodeRef::id).sorted().toArray();
  }

  /** Returns 0 if the gateway is in no pool. */
  int getMemberCount() {
    return members.size();
  }

  NodeRef getMember(int memberIndex) {
    return members.get(memberIndex).ref();
  }

  boolean containsMember(NodeRef node) {
    return members.stream().anyMatch(member -> member.ref().equals(node));
  }

  boolean isSelf(int memberIndex) {
    return memberIndex == selfIndex;
  }

  /** Returns whether the coordinator has recently heard from the member. */
  boolean isLive(int memberIndex) {
    return members.get(memberIndex).live();
  }

  /** Returns the index of the member that owns {@code key} of {@code groupId}. */
  int findOwnerIndex(int groupId, ObjectKey key) {
    Integer groupIndex = indexesByGroupId.get(groupId);
    if (groupIndex == null) {
      return selfIndex;
    }
    long position = (long) groupIndex << HASH_BITS | KeyHashes.hashParent(key);
    return (int) ((position * members.size() / indexesByGroupId.size()) >> HASH_BITS);
  }

  /**
   * Returns the member that serves {@code key} while its owner is avoided. All members select the
   * same one, so the key's storage nodes get one more caller and not a whole pool.
   */
  int findSubstituteIndex(int ownerIndex, ObjectKey key) {
    return (ownerIndex + 1 + KeyHashes.hashParent(key) % SUBSTITUTE_COUNT) % members.size();
  }
}
