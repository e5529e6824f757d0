package dev.tessera.blob.repair;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.NodeInfo;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** The peers whose whole index this process has merged, by volume ID. */
  private final Map<Integer, Set<Integer>> mergedPeerIds = new HashMap<>();

  /** The volumes whose references this process has all looked up in the index. */
  private final Set<Integer> checkedVolumeIds = new HashSet<>();

  /** The membership under which the last such check began, by volume ID. */
  private final Map<Integer, Integer> checkedVersions = new HashMap<>();

  /** The volumes whose last comparison with some peer could not copy all blobs. */
  private final Set<PeerKey> incompleteKeys = new HashSet<>();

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

  synchronized void removeVolume(int volumeId) {
    volumes.remove(volumeId);
    mergedPeerIds.remove(volumeId);
    checkedVolumeIds.remove(volumeId);
    checkedVersions.remove(volumeId);
    incompleteKeys.removeIf(key -> key.volumeId() == volumeId);
    pending.keySet().removeIf(key -> key.volumeId() == volumeId);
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
    PeerKey key = new PeerKey(pass.volume().id(), pass.peer().id());
    if (outcome == Outcome.INCOMPLETE) {
      incompleteKeys.add(key);
    } else {
      incompleteKeys.remove(key);
    }
    if (outcome != Outcome.COMPLETE) {
      addPending(pass.volume().id(), pass.peer().id(), pass.fromGeneration(), outcome);
    } else if (pass.fromGeneration() == 0) {
      mergedPeerIds.computeIfAbsent(pass.volume().id(), _ -> new HashSet<>()).add(pass.peer().id());
    }
    if (outcome == Outcome.PEER_UNAVAILABLE) {

      unavailableUntilMillis.put(pass.peer().id(), peers.getMillis() + outcome.retryDelayMillis);
    }
  }

  synchronized boolean isRepeatingCopy(int volumeId) {
    incompleteKeys.removeIf(key -> findPeer(key.volumeId(), key.nodeId()) == null);
    return incompleteKeys.stream().anyMatch(key -> key.volumeId() == volumeId);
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

  /**
   * Returns the volumes that have been compared with every peer, except outgoing ones that are
   * down. A lost blob never gets copied.
   */
  synchronized Set<Integer> collectSyncedVolumeIds() {
    Set<Integer> liveIds = collectLiveNodeIds();
    Set<Integer> ids = new HashSet<>(volumes.keySet());
    Stream.concat(
            runningByVolume.values().stream()
                .map(pass -> new PeerKey(pass.volume().id(), pass.peer().id())),
            pending.entrySet().stream()
                .filter(entry -> !entry.getValue().repeatsCopy())
                .map(Map.Entry::getKey))
        .filter(key -> liveIds.contains(key.nodeId()) || !isOutgoing(key))
        .forEach(key -> ids.remove(key.volumeId()));
    return ids;
  }

  private Set<Integer> collectLiveNodeIds() {
    return peers.getMap().nodes().stream()
        .filter(NodeInfo::live)
        .map(node -> node.ref().id())
        .collect(Collectors.toSet());
  }

  private boolean isOutgoing(PeerKey key) {
    Volume volume = volumes.get(key.volumeId());
    return volume != null
        && volume.listOutgoing().stream().anyMatch(node -> node.id() == key.nodeId());
  }

  /** Returns the volumes for which {@link #needsReferenceCheck} holds. */
  synchronized Set<Integer> collectUncheckedVolumeIds() {
    return volumes.values().stream()
        .filter(this::needsReferenceCheck)
        .map(Volume::id)
        .collect(Collectors.toSet());
  }

  synchronized void markChecked(Set<Integer> volumeIds) {
    volumeIds.stream().filter(volumes::containsKey).forEach(checkedVolumeIds::add);
  }

  /** Records a complete check that began when the map had {@code volume}. */
  synchronized void markCheckedUnder(Volume volume) {
    if (volumes.containsKey(volume.id())) {
      checkedVersions.put(volume.id(), volume.membershipVersion());
    }
  }

  /**
   * Returns whether an outgoing replica may hold the only copy of a write that this node has
   * acknowledged too. While a node is stopped, its store can lose blobs without a trace: it may be
   * emptied, restored, or corrupt where it was not indexed. Only that replica's index or the
   * metadata's references show that it has not. A new replica checks only if no older one can.
   */
  private boolean needsReferenceCheck(Volume volume) {
    if (volume.requiresReferenceCheck(peers.self())
        && checkedVersions.getOrDefault(volume.id(), 0) < volume.membershipVersion()) {
      return true;
    }
    Set<Integer> mergedIds = mergedPeerIds.getOrDefault(volume.id(), Set.of());
    return !checkedVolumeIds.contains(volume.id())
        && (!volume.incomingIds().contains(peers.self().id()) || hasOnlyNewReplicas(volume))
        && volume.listOutgoing().stream()
            .map(NodeRef::id)
            .anyMatch(id ->
                id != peers.self().id()
                    && !volume.incomingIds().contains(id)
                    && !mergedIds.contains(id));
  }

  /** Returns whether every replica that may have acknowledged a write is outgoing and down. */
  private boolean hasOnlyNewReplicas(Volume volume) {
    if (!volume.listTarget().stream().allMatch(node -> volume.incomingIds().contains(node.id()))) {
      return false;
    }
    Set<Integer> liveIds = collectLiveNodeIds();
    liveIds.removeAll(volume.incomingIds());
    return volume.replicas().stream().noneMatch(node -> liveIds.contains(node.id()));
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
              state.corruptCount() + unverifiedSegmentCount + (needsReferenceCheck(volume) ? 1 : 0),
              state.lostCount()));
    }
    return reports;
  }
}
