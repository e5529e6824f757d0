package dev.tessera.coordinator.placement;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.List;

/**
 * A node and its last heartbeat.
 *
 * @param stateVersion the newest state version that the node has saved
 */
public record ObservedNode(NodeInfo info, NodeHealth health, NodeReport report, long stateVersion) {
  public int getId() {
    return info.ref().id();
  }

  public boolean isLive() {
    return health == NodeHealth.LIVE;
  }

  /** Returns whether the node may be given more work. */
  public boolean isAvailable() {
    return isLive() && !info.draining();
  }

  /** Returns whether the node's replicas must be replaced. */
  public boolean isLeaving() {
    return health.isGone() || info.draining();
  }

  boolean acceptsGroups() {
    return isAvailable() && report.groups() != null;
  }

  boolean acceptsVolumes() {
    return isAvailable() && report.blobs() != null && !isFull();
  }

  /** Returns whether the node has no room for new blobs. */
  boolean isFull() {
    return report.blobs() != null && report.blobs().freeBytes() == 0;
  }

  /** Returns whether the node has no room for new blobs, or none for metadata. */
  boolean hasFullDisk() {
    List<DiskReport> disks = getDiskReports();
    return (isFull()
            && (disks.isEmpty()
                || disks.stream().anyMatch(disk -> disk.state() == DiskReport.State.FULL)))
        || (report.metadataDisk() != null && report.metadataDisk().freeBytes() == 0);
  }

  int getIdleCorePercent() {
    return report.speed() == null ? 0 : report.speed().idleCorePercent();
  }

  long getFreeBytes() {
    return report.blobs() == null ? 0 : report.blobs().freeBytes();
  }

  /** Returns the room for one volume, which lives on one disk. */
  long getMaxVolumeBytes() {
    return getDiskReports().stream().mapToLong(DiskReport::freeBytes).max().orElse(getFreeBytes());
  }

  /** Returns the number of disks that take new volumes, without the first. */
  int countExtraDisks() {
    return (int) getDiskReports().stream().filter(disk -> disk.freeBytes() > 0).skip(1).count();
  }

  /** Returns whether one of several disks is ready for volumes, and has none. */
  boolean hasUnusedDisk() {
    return getDiskReports().size() > 1
        && getDiskReports().stream()
            .anyMatch(disk -> disk.state() == DiskReport.State.ONLINE && disk.volumeCount() == 0);
  }

  List<DiskReport> getDiskReports() {
    return report.blobs() == null ? List.of() : report.blobs().disks();
  }

  long getCapacityBytes() {
    return report.blobs() == null ? 0 : report.blobs().capacityBytes();
  }

  long getLiveBytes() {
    return getVolumeReports().stream().mapToLong(BlobReport.VolumeReport::liveBytes).sum();
  }

  List<BlobReport.VolumeReport> getVolumeReports() {
    return report.blobs() == null ? List.of() : report.blobs().volumes();
  }

  /** Returns the status of each replica on the node, as last reported. */
  public List<GroupStatus> getGroupReports() {
    return report.groups() == null ? List.of() : report.groups();
  }
}
