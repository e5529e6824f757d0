package dev.tessera.blob.repair;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks with which peers each volume of this node still has to be compared, and hands that work to
 * threads: one at a time for each volume, so that no blob is copied twice. Thread-safe.
 */
final class SyncSchedule {
  /** One comparison of a volume's blobs, from {@code fromGeneration} on, with those of a peer. */
  record Pass(Volume volume, NodeRef peer, int fromGeneration) {}

  /** How a pass ended, and how long its repetition waits. */
  enum Outcome {
    COMPLETE(0),
    PEER_UNAVAILABLE(500),
    /** Some blobs could not be copied, because they are corrupt or the disk is full. */
    INCOMPLETE(10_000);

    private final long retryDelayMillis;

    Outcome(long retryDelayMillis) {
      this.retryDelayMillis = retryDelayMillis;
    }
  }

  /** Keeps a paused peer from occupying all threads. */
  private static final int MAX_PASSES_PER_PEER = 2;

  /** With {@code repeatsCopy}, a pass has seen all batches, but could not copy some blobs. */
  private record Pending(int fromGeneration, long notBeforeMillis, boolean repeatsCopy) {}

  private record PeerKey(int volumeId, int nodeId) {}

  private final Peers peers;
  private final Map<Integer, Volume> volumes = new HashMap<>();

  /** In the order of insertion, so that a failed pass goes to the end. */
  private final Map<PeerKey, Pending> pending = new LinkedHashMap<>();

  private final Map<Integer, Pass> runningByVolume = new HashMap<>();
  private final Map<Integer, Long> unavailableUntilMillis = new HashMap<>();

  SyncSchedule(Peers peers) {
    this.peers = peers;
  }

  /** Adopts a volume, and returns whether its membership is new and so needs full comparisons. */
  synchronized boolean updateVolume(Volume volume) {
    Volume previous = volumes.put(volume.id(), volume);
    if (previous != null && previous.membershipVersion() == volume.membershipVersion()) {
      return false;
    }
    if (previous != null && endsMove(previous, volume)) {
      pending.keySet().removeIf(key -> findPeer(key.volumeId(), key.nodeId()) == null);
      return false;
    }
    pending.keySet().removeIf(key -> key.volumeId() == volume.id());
    // Different volumes start with different peers, so that a repair draws on all of them.
    List<NodeRef> order = new ArrayList<>(peers.listPeers(volume));
    Collections.rotate(order, volume.id());
    order.forEach(peer -> addPending(volume.id(), peer.id(), 0, Outcome.COMPLETE));
    return true;
  }

  /**
   * Returns whether {@code next} only drops one of four replicas. Gateways do not write to a volume
   * with four, so the comparisons that were made under {@code previous} remain valid.
   */
  private static boolean endsMove(Volume previous, Volume next) {
    return next.membershipVersion() == previous.membershipVersion() + 1
        && previous.replicas().size() == 4
        && next.replicas().size() == 3
        && previous.replicas().containsAll(next.replicas());
  }

  /** Forgets a volume, and returns whether no pass is still copying into it. */
  synchronized boolean removeVolume(int volumeId) {
    volumes.remove(volumeId);
    pending.keySet().removeIf(key -> key.volumeId() == volumeId);
    return !runningByVolume.containsKey(volumeId);
  }

  /** Requests a pass. One for an unknown volume or peer follows when the map has them. */
  synchronized void requestPass(int volumeId, int nodeId, int fromGeneration) {
    unavailableUntilMillis.remove(nodeId);

    addPending(volumeId, nodeId, fromGeneration, Outcome.COMPLETE);
  }

  private void addPending(int volumeId, int nodeId, int fromGeneration, Outcome previous) {
    if (findPeer(volumeId, nodeId) != null) {
      pending.merge(
          new PeerKey(volumeId, nodeId),
          new Pending(
              fromGeneration,
              peers.getMillis() + previous.retryDelayMillis,
              previous == Outcome.INCOMPLETE),
          (old, added) ->
              new Pending(
                  Math.min(old.fromGeneration(), added.fromGeneration()),
                  Math.max(old.notBeforeMillis(), added.notBeforeMillis()),
                  old.repeatsCopy() && added.repeatsCopy()));
    }
  }

  private @Nullable NodeRef findPeer(int volumeId, int nodeId) {
    Volume volume = volumes.get(volumeId);
    return volume == null
        ? null
        : volume.replicas().stream().filter(node -> node.id() == nodeId).findAny().orElse(null);
  }

  /** Returns a pass that the caller must run and finish, or null if none is due. */
  synchronized @Nullable Pass startPass() {
    if (pending.isEmpty()) {
      return null;
    }

    long nowMillis = peers.getMillis();
    unavailableUntilMillis.values().removeIf(deadline -> deadline <= nowMillis);
    for (Map.Entry<PeerKey, Pending> entry : pending.entrySet()) {
      PeerKey key = entry.getKey();
      NodeRef peer = requireNonNull(findPeer(key.volumeId(), key.nodeId()));
      if (entry.getValue().notBeforeMillis() <= nowMillis
          && !runningByVolume.containsKey(key.volumeId())
          && !unavailableUntilMillis.containsKey(key.nodeId())
          && !peers.client().getFailureDetector().isSuspected(peer.address())
          && countRunning(key.nodeId()) < MAX_PASSES_PER_PEER) {
        Pass pass =
            new Pass(
                requireNonNull(volumes.get(key.volumeId())),
                peer,
                entry.getValue().fromGeneration());
        pending.remove(key);
        runningByVolume.put(key.volumeId(), pass);
        return pass;
      }
    }
    return null;
  }

  private long countRunning(int nodeId) {
    return runningByVolume.values().stream().filter(pass -> pass.peer().id() == nodeId).count();
  }

  synchronized void finishPass(Pass pass, Outcome outcome) {
    runningByVolume.remove(pass.volume().id());
    if (outcome != Outcome.COMPLETE) {
      addPending(pass.volume().id(), pass.peer().id(), pass.fromGeneration(), outcome);
    }
    if (outcome == Outcome.PEER_UNAVAILABLE) {

      unavailableUntilMillis.put(pass.peer().id(), peers.getMillis() + outcome.retryDelayMillis);
    }
  }

  synchronized @Nullable Volume findVolume(int volumeId) {
    return volumes.get(volumeId);
  }

  /** Returns the other replicas of all volumes of this node, by their IDs. */
  synchronized Map<Integer, NodeRef> collectPeers() {
    Map<Integer, NodeRef> nodes = new HashMap<>();
    volumes
        .values()
        .forEach(volume -> peers.listPeers(volume).forEach(node -> nodes.put(node.id(), node)));
    return nodes;
  }

  /** Returns the volumes that have been compared with every peer. A lost blob never gets copied. */
  synchronized Set<Integer> collectSyncedVolumeIds() {
    Set<Integer> ids = new HashSet<>(volumes.keySet());
    ids.removeAll(runningByVolume.keySet());
    pending.forEach((key, pass) -> {
      if (!pass.repeatsCopy()) {
        ids.remove(key.volumeId());
      }
    });
    return ids;
  }

  synchronized int getPassCount() {
    return pending.size() + runningByVolume.size();
  }

  synchronized List<VolumeReport> describeVolumes(BlobIndex index, int unverifiedSegmentCount) {
    List<VolumeReport> reports = new ArrayList<>();
    for (Volume volume : volumes.values()) {
      Pass running = runningByVolume.get(volume.id());
      List<Integer> unsyncedPeers =
          peers.listPeers(volume).stream()
              .map(NodeRef::id)
              .filter(id ->
                  pending.containsKey(new PeerKey(volume.id(), id))
                      || (running != null && running.peer().id() == id))
              .toList();
      VolumeState state = index.getVolume(volume.id());
      reports.add(
          new VolumeReport(
              volume.id(),
              volume.membershipVersion(),
              state.liveBytes(),
              unsyncedPeers,
              state.corruptCount() + unverifiedSegmentCount,
              state.lostCount()));
    }
    return reports;
  }
}
