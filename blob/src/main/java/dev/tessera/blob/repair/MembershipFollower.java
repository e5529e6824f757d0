package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the coordinator's map to this node's volumes. Runs on one background thread. */
final class MembershipFollower {
  private static final int BATCHES_PER_PAGE = 1024;
  private static final Logger LOG = LoggerFactory.getLogger(MembershipFollower.class);

  private final Peers peers;
  private final BlobIndex index;
  private final SyncSchedule schedule;
  private final MissedWrites missedWrites;
  private long mapVersion = -1;

  MembershipFollower(
      Peers peers, BlobIndex index, SyncSchedule schedule, MissedWrites missedWrites) {
    this.peers = peers;
    this.index = index;
    this.schedule = schedule;
    this.missedWrites = missedWrites;
  }

  void followMap() {
    ClusterMap map = peers.getMap();
    if (map.version() != mapVersion) {
      mapVersion = map.version();
      map.volumes().forEach(this::applyVolume);
      missedWrites.retainPeers(schedule.collectPeers().keySet());
    }
    for (VolumeState volume : index.listVolumes()) {
      if (volume.removed() && schedule.removeVolume(volume.id()) && volume.blobCount() > 0) {
        discardVolume(volume);
      }
    }
  }

  private void applyVolume(Volume volume) {
    int knownVersion = index.getVolume(volume.id()).membershipVersion();
    if (!peers.isReplica(volume)) {
      // A rebuilt index has blobs, but no membership version.
      if (knownVersion > 0
          || (volume.membershipVersion() > 1 && index.getVolume(volume.id()).blobCount() > 0)) {
        index.fenceVolume(volume.id(), volume.membershipVersion(), true);
      }
    } else if (volume.membershipVersion() >= knownVersion) {
      index.fenceVolume(volume.id(), volume.membershipVersion(), false);
      if (schedule.updateVolume(volume)) {
        peers.listPeers(volume).forEach(peer -> missedWrites.addWrite(peer.id(), volume.id(), 0));
      }
    }
  }

  /** The coordinator removes a replica only after the remaining ones have copied its blobs. */
  private void discardVolume(VolumeState volume) {
    LOG.info("Discarding volume={}, of which this node is no longer a replica", volume);
    BatchKey start = new BatchKey(volume.id(), 0, 0);
    while (true) {
      List<BatchKey> keys =
          index.listBatches(start, BATCHES_PER_PAGE).stream().map(BatchSummary::key).toList();
      if (keys.isEmpty()) {
        return;
      }
      index.discardBatches(keys);
      start = keys.getLast().getSuccessor();
    }
  }
}
