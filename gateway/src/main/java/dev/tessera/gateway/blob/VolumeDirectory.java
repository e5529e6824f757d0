package dev.tessera.gateway.blob;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks up volumes and nodes in the latest cluster map. Confined to one scheduler. */
final class VolumeDirectory {
  private final Supplier<ClusterMap> mapSupplier;
  private final Supplier<CompletableFuture<Empty>> mapRefresher;
  private final Map<Integer, Volume> volumes = new HashMap<>();
  private final Set<Integer> deadNodeIds = new HashSet<>();
  private final Map<Integer, NodeRef> replicas = new HashMap<>();
  private final Map<Integer, String> zones = new HashMap<>();
  private ClusterMap map = ClusterMap.EMPTY;

  VolumeDirectory(
      Supplier<ClusterMap> mapSupplier, Supplier<CompletableFuture<Empty>> mapRefresher) {
    this.mapRefresher = mapRefresher;
    this.mapSupplier = mapSupplier;
  }

  ClusterMap getMap() {
    ClusterMap latest = mapSupplier.get();
    if (latest.version() != map.version()) {
      map = latest;
      volumes.clear();
      replicas.clear();
      for (Volume volume : map.volumes()) {
        volumes.put(volume.id(), volume);
        volume.replicas().forEach(replica -> replicas.put(replica.id(), replica));
      }
      zones.clear();
      map.nodes().forEach(node -> zones.put(node.ref().id(), node.zone()));
      deadNodeIds.clear();
      map.nodes().stream()
          .filter(node -> !node.live())
          .forEach(node -> deadNodeIds.add(node.ref().id()));
    }
    return map;
  }

  /** Tries to fetch the latest map, and then runs {@code action}, also if that failed. */
  void refreshMap(Runnable action) {
    Futures.onComplete(mapRefresher.get(), _ -> action.run(), _ -> action.run());
  }

  /** Returns the replicas of a volume, or none if the map does not have it yet. */
  List<NodeRef> getReplicas(int volumeId) {
    getMap();
    Volume volume = volumes.get(volumeId);
    return volume == null ? List.of() : volume.replicas();
  }

  /** Returns the current address of a node, or null if it is not a replica of any volume. */
  @Nullable NodeRef findReplica(int nodeId) {
    getMap();
    return replicas.get(nodeId);
  }

  /** Returns the zone of {@code node}, or an empty string if the map does not have the node. */
  String getZone(NodeRef node) {
    return zones.getOrDefault(node.id(), "");
  }

  /** Returns the nodes that are a replica of some volume. */
  Collection<NodeRef> listReplicas() {
    getMap();
    return replicas.values();
  }

  /** Returns whether the coordinator has missed the node's heartbeats. This is only a hint. */
  boolean isReportedDead(NodeRef node) {
    return deadNodeIds.contains(node.id());
  }

  /** Returns the index of the replica that caches a batch and is therefore read first. */
  static int getPreferredIndex(long batchId, List<NodeRef> replicas) {
    return Math.floorMod(batchId, replicas.size());
  }
}
