package dev.tessera.blob.repair;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairRpc.SyncRequest;
import dev.tessera.blob.repair.RepairRpc.VolumeSuffix;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Remembers which replicas were left out of writes that this node stored, until each has been told
 * to fetch them. A restart loses this, so after a start every peer is told to compare everything.
 */
public final class MissedWrites {
  private final Peers peers;

  /** For each node ID and volume ID, the lowest generation of a missed write. Guarded by this. */
  private final Map<Integer, Map<Integer, Integer>> generations = new HashMap<>();

  private final Set<Integer> nodesInFlight = ConcurrentHashMap.newKeySet();

  public MissedWrites(Peers peers) {
    this.peers = peers;
  }

  public synchronized void addWrite(int nodeId, int volumeId, int generation) {
    generations
        .computeIfAbsent(nodeId, _ -> new HashMap<>())
        .merge(volumeId, generation, Math::min);
  }

  /**
   * Forgets the writes that other nodes missed. A node that a later map adds is told to compare
   * everything.
   */
  synchronized void retainPeers(Set<Integer> nodeIds) {
    generations.keySet().retainAll(nodeIds);
  }

  /** Notifies each of {@code currentPeers} that has missed writes. */
  synchronized void notifyPeers(Map<Integer, NodeRef> currentPeers) {
    for (int nodeId : List.copyOf(generations.keySet())) {
      NodeRef peer = currentPeers.get(nodeId);
      if (peer != null && nodesInFlight.add(nodeId)) {
        notifyPeer(peer, requireNonNull(generations.remove(nodeId)));
      }
    }
  }

  private void notifyPeer(NodeRef node, Map<Integer, Integer> generationsByVolume) {
    List<VolumeSuffix> volumes = new ArrayList<>();
    generationsByVolume.forEach((id, generation) -> volumes.add(new VolumeSuffix(id, generation)));
    SyncRequest request = new SyncRequest(node.id(), peers.self().id(), volumes);
    Futures.onComplete(
        peers.callNodeAsync(node, RepairRpc.REQUEST_SYNC, request),
        _ -> nodesInFlight.remove(node.id()),
        _ -> {
          generationsByVolume.forEach((id, generation) -> addWrite(node.id(), id, generation));
          nodesInFlight.remove(node.id());
        });
  }
}
