package dev.tessera.blob.reconcile;

import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobIndex.Property;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Which of this node's volumes must have all their references looked up in the index. Thread-safe.
 */
final class VolumeChecks {
  /** A volume starts in any state. Only a complete check makes it {@link #CHECKED}. */
  enum State {
    /**
     * A recovery may have revived objects whose blobs this node has deleted. The volume reports one
     * corrupt record, so {@code status} and its moves wait.
     */
    RECOVERY_CHECK_DUE,
    /** The index may lack blobs, because a segment was corrupt before it was indexed. */
    LOSS_CHECK_DUE,
    CHECKED
  }

  /** Differs from every result of {@link ClusterMap#computeRecoveryHash}. */
  private static final int NO_RECOVERY_HASH = -1;

  private final BlobIndex index;
  private final Map<Integer, State> states = new TreeMap<>();

  /** The recoveries to which {@link #states} refer. */
  private int recoveryHash = NO_RECOVERY_HASH;

  private int segmentFaultCount;

  VolumeChecks(BlobIndex index) {
    this.index = index;
  }

  /** Applies the events since the last call. {@code volumes} are this node's in {@code map}. */
  synchronized void updateStates(ClusterMap map, List<Volume> volumes, int faultCount) {
    int currentHash = map.computeRecoveryHash();
    boolean isStored = isStored(currentHash);
    if (currentHash != recoveryHash) {
      recoveryHash = currentHash;
      if (isStored) {
        volumes.forEach(volume -> states.putIfAbsent(volume.id(), State.CHECKED));
      } else {
        volumes.forEach(volume -> states.put(volume.id(), State.RECOVERY_CHECK_DUE));
      }
    }
    states.keySet().retainAll(volumes.stream().map(Volume::id).collect(Collectors.toSet()));
    volumes.forEach(volume ->
        states.putIfAbsent(volume.id(), getJoinedState(volume.membershipVersion(), currentHash)));
    if (faultCount != segmentFaultCount) {
      segmentFaultCount = faultCount;
      requestLossChecks();
    }
  }

  /** A replica that joins a volume may adopt the tombstones of an abandoned history. */
  private State getJoinedState(int membershipVersion, int currentHash) {
    if (!isStored(currentHash) || (currentHash != 0 && membershipVersion != 1)) {
      return State.RECOVERY_CHECK_DUE;
    }
    return currentHash == 0 ? State.CHECKED : State.LOSS_CHECK_DUE;
  }

  private boolean isStored(int hash) {
    return index.getProperty(Property.CHECKED_RESTART_HASH) == hash;
  }

  synchronized void requestLossChecks() {
    states.replaceAll((_, state) -> state == State.CHECKED ? State.LOSS_CHECK_DUE : state);
  }

  synchronized Set<Integer> collectDueVolumeIds() {
    Set<Integer> volumeIds = new TreeSet<>(states.keySet());
    volumeIds.removeIf(id -> states.get(id) == State.CHECKED);
    return volumeIds;
  }

  synchronized void markChecked(Set<Integer> volumeIds) {
    volumeIds.forEach(id -> states.replace(id, State.CHECKED));
  }

  /**
   * Stores whether the next process can skip its checks. It cannot while there are dangling
   * references, because those are only in memory. Call it from one thread; it blocks.
   */
  void saveProgress(boolean hasDanglingReferences) {
    int hash;
    synchronized (this) {
      if (!hasDanglingReferences && states.containsValue(State.RECOVERY_CHECK_DUE)) {
        return;
      }
      hash = hasDanglingReferences ? NO_RECOVERY_HASH : recoveryHash;
    }
    if (!isStored(hash)) {
      index.setProperty(Property.CHECKED_RESTART_HASH, hash);
    }
  }

  /** Returns whether the volume has been checked since the recoveries of {@code currentHash}. */
  synchronized boolean isCheckedSinceRecovery(
      int volumeId, int membershipVersion, int currentHash) {
    if (currentHash != recoveryHash) {
      return isStored(currentHash);
    }
    State state = states.get(volumeId);
    return (state != null ? state : getJoinedState(membershipVersion, currentHash))
        != State.RECOVERY_CHECK_DUE;
  }
}
