package dev.tessera.gateway.blob;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The volumes and nodes of one cluster map, for lookups. Immutable. */
final class VolumeIndex {
  static final int REPLICA_COUNT = 3;

  /** Bounds the connections for the blobs of one leader. */
  private static final int MAX_VOLUMES_PER_LEADER = 8;

  private final ClusterMap map;
  private final Map<Integer, Volume> volumes = new HashMap<>();
  private final Map<Integer, NodeRef> replicas = new HashMap<>();
  private final Set<Integer> deadNodeIds = new HashSet<>();
  private final Set<Integer> slowNodeIds = new HashSet<>();
  private final List<Volume> writableVolumes = new ArrayList<>();
  private final List<Volume> overflowVolumes = new ArrayList<>();
  private final Map<ReplicaSet, List<Volume>> writableByReplicaSet = new HashMap<>();
  private final Map<Integer, List<Volume>> writableByNodeId = new HashMap<>();

  /** Identifies three nodes in any order. */
  private record ReplicaSet(int lowestId, int highestId, long idSum) {
    static ReplicaSet of(List<NodeRef> nodes) {
      int first = nodes.get(0).id();
      int second = nodes.get(1).id();
      int third = nodes.get(2).id();
      return new ReplicaSet(
          Math.min(first, Math.min(second, third)),
          Math.max(first, Math.max(second, third)),
          (long) first + second + third);
    }
  }

  VolumeIndex(ClusterMap map) {
    this.map = map;
    for (Volume volume : map.volumes()) {
      volumes.put(volume.id(), volume);
      volume.replicas().forEach(replica -> replicas.put(replica.id(), replica));
      if (volume.writable() && volume.replicas().size() == REPLICA_COUNT) {
        addWritableVolume(volume);
      }
    }
    Set<Integer> metadataNodeIds = new HashSet<>();
    map.groups().forEach(group -> group.replicas().forEach(node -> metadataNodeIds.add(node.id())));
    writableVolumes.stream()
        .filter(volume ->
            volume.replicas().stream().map(NodeRef::id).allMatch(metadataNodeIds::contains))
        .forEach(overflowVolumes::add);
    if (overflowVolumes.size() == writableVolumes.size()) {
      overflowVolumes.clear();
    }
    (overflowVolumes.isEmpty() ? writableVolumes : overflowVolumes).forEach(this::indexByNode);
    for (NodeInfo node : map.nodes()) {
      if (!node.live()) {
        deadNodeIds.add(node.ref().id());
      } else if (node.slow()) {
        slowNodeIds.add(node.ref().id());
      }
    }
  }

  private void addWritableVolume(Volume volume) {
    writableVolumes.add(volume);
    writableByReplicaSet
        .computeIfAbsent(ReplicaSet.of(volume.replicas()), _ -> new ArrayList<>())
        .add(volume);
  }

  private void indexByNode(Volume volume) {
    for (NodeRef replica : volume.replicas()) {
      List<Volume> ofNode = writableByNodeId.computeIfAbsent(replica.id(), _ -> new ArrayList<>());
      if (ofNode.size() == MAX_VOLUMES_PER_LEADER) {
        ofNode.removeFirst(); // The newest volumes have the most room.
      }
      ofNode.add(volume);
    }
  }

  ClusterMap getMap() {
    return map;
  }

  /** Returns the replicas of a volume, or none if the map does not have it yet. */
  List<NodeRef> getReplicas(int volumeId) {
    Volume volume = volumes.get(volumeId);
    return volume == null ? List.of() : volume.replicas();
  }

  /** Returns the current address of a node, or null if it is not a replica of any volume. */
  @Nullable NodeRef findReplica(int nodeId) {
    return replicas.get(nodeId);
  }

  /** Returns the nodes that are a replica of some volume. */
  Collection<NodeRef> listReplicas() {
    return replicas.values();
  }

  /** Returns whether the coordinator has missed the node's heartbeats. This is only a hint. */
  boolean isReportedDead(NodeRef node) {
    return deadNodeIds.contains(node.id());
  }

  /** Returns whether the coordinator reports the node as dead or as {@link NodeInfo#slow}. */
  boolean isReportedDeadOrSlow(NodeRef node) {
    return isReportedDead(node) || slowNodeIds.contains(node.id());
  }

  List<Volume> listWritableVolumes() {
    return writableVolumes;
  }

  /** Returns the writable volumes on exactly {@code nodes}, always in the same list object. */
  List<Volume> listCellVolumes(List<NodeRef> nodes) {
    return nodes.size() == REPLICA_COUNT
        ? writableByReplicaSet.getOrDefault(ReplicaSet.of(nodes), List.of())
        : List.of();
  }

  /**
   * Returns the volumes for small blobs that their own cell cannot take: the writable ones on
   * metadata nodes alone, to which a gateway has open connections. Empty if no other volume is
   * writable, because there is then nothing to prefer.
   */
  List<Volume> listOverflowVolumes() {
    return overflowVolumes;
  }

  /**
   * Returns some writable volumes with a replica on {@code node}, always in the same list object.
   */
  List<Volume> listNodeVolumes(NodeRef node) {
    return writableByNodeId.getOrDefault(node.id(), List.of());
  }

  /** Returns the index of the replica that caches a batch and is therefore read first. */
  static int getPreferredIndex(long batchId, List<NodeRef> replicas) {
    return Math.floorMod(batchId, replicas.size());
  }
}
