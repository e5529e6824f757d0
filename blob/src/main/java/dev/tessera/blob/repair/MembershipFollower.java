package dev.tessera.blob.repair;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.node.VolumeOwnership.Owner;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;

/** Applies the coordinator's map to the volumes of one disk. Runs on one background thread. */
final class MembershipFollower {
  private final Peers peers;
  private final BlobIndex index;
  private final Leases leases;
  private final SyncSchedule schedule;
  private final MissedWrites missedWrites;
  private long mapVersion = -1;
  private long ownershipVersion;
  private volatile boolean hasAppliedVolumes;

  MembershipFollower(
      Peers peers,
      BlobIndex index,
      Leases leases,
      SyncSchedule schedule,
      MissedWrites missedWrites) {
    this.peers = peers;
    this.index = index;
    this.leases = leases;
    this.schedule = schedule;
    this.missedWrites = missedWrites;
  }

  /** Returns whether the schedule and the index reflect the volumes of some map. Thread-safe. */
  boolean hasAppliedVolumes() {
    return hasAppliedVolumes;
  }

  void followMap() {
    ClusterMap map = peers.getMap();
    long currentOwnershipVersion = peers.ownership().getVersion();
    if (map.version() != mapVersion || currentOwnershipVersion != ownershipVersion) {
      ownershipVersion = currentOwnershipVersion;
      mapVersion = map.version();
      map.volumes().forEach(this::applyVolume);
      if (!map.volumes().isEmpty()) {
        hasAppliedVolumes = true;
      }
      missedWrites.retainPeers(schedule.collectPeers().keySet());
    }
    for (VolumeState volume : index.listVolumes()) {
      if (volume.removed()) {
        schedule.removeVolume(volume.id());
      }
    }
  }

  private void applyVolume(Volume volume) {
    int knownVersion = index.getVolume(volume.id()).membershipVersion();
    boolean isMember = peers.isMember(volume);
    Owner owner = isMember ? peers.ownership().findOwner(volume.id()) : Owner.OTHER_DISK;
    if (owner == Owner.NO_DISK) {
      // The volume may yet return to this disk.
      schedule.removeVolume(volume.id());
    } else if (owner == Owner.OTHER_DISK) {
      // A rebuilt index has blobs, but no membership version.
      if (knownVersion > 0
          || ((isMember || volume.membershipVersion() > 1)
              && index.getVolume(volume.id()).blobCount() > 0)) {
        index.fenceVolume(volume.id(), volume.membershipVersion(), true);
      }
    } else if (volume.membershipVersion() >= knownVersion) {
      if ((!volume.listOutgoing().isEmpty() || !volume.incomingIds().isEmpty())
          && schedule.findVolume(volume.id()) == null) {
        leases.startGracePeriod(volume.id());
      }
      index.fenceVolume(volume.id(), volume.membershipVersion(), false);
      if (schedule.updateVolume(volume)) {
        peers.listPeers(volume).forEach(peer -> missedWrites.addWrite(peer.id(), volume.id(), 0));
      }
    }
  }
}
