package dev.tessera.coordinator.placement;

import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.Volume;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A volume and its replicas' reports. The last three replicas are the <i>target</i>; any before
 * them are <i>outgoing</i>, and are dropped once the target holds their blobs.
 */
final class VolumeView {
  private final Volume volume;
  private final List<ObservedNode> members;
  private final @Nullable VolumeReport[] reports;
  private long liveBytes;
  private long lostBlobCount;

  VolumeView(Volume volume, List<ObservedNode> members) {
    this.volume = volume;
    this.members = members;
    this.reports = new VolumeReport[members.size()];
  }

  void addReport(ObservedNode node, VolumeReport report) {
    for (int index = 0; index < reports.length; index++) {
      if (members.get(index).getId() == node.getId()) {
        liveBytes = Math.max(liveBytes, report.liveBytes());
        if (node.isLive()) {
          reports[index] = report;
          lostBlobCount = Math.max(lostBlobCount, report.lostCount());
        }
      }
    }
  }

  Volume getVolume() {
    return volume;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  long getLostBlobCount() {
    return lostBlobCount;
  }

  List<ObservedNode> getMembers() {
    return members;
  }

  List<ObservedNode> getTarget() {
    return members.subList(getOutgoingCount(), members.size());
  }

  List<ObservedNode> getOutgoing() {
    return members.subList(0, getOutgoingCount());
  }

  boolean hasOutgoing() {
    return getOutgoingCount() > 0;
  }

  /**
   * Returns whether each target replica is live, and has every blob of every reachable member
   * intact.
   */
  boolean isTargetComplete() {
    for (int index = getOutgoingCount(); index < reports.length; index++) {
      VolumeReport report = reports[index];
      if (report == null
          || report.membershipVersion() != volume.membershipVersion()
          || report.corruptCount() > 0) {
        return false;
      }
      for (int peerId : report.unsyncedPeers()) {
        if (getOutgoing().stream().noneMatch(node -> node.getId() == peerId && !node.isLive())) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns whether dropping the outgoing replicas could lose a blob. Every acknowledged blob was
   * written to two machines, so one unreachable machine holds nothing alone; two might. Replicas
   * that have acknowledged no write do not count, nor those that an operator has abandoned.
   */
  boolean isBlocked() {
    return getOutgoing().stream()
            .filter(node -> !node.isLive() && !volume.incomingIds().contains(node.getId()))
            .filter(node -> !(node.info().abandoned() && node.health().isGone()))
            .map(node -> node.info().ref().address())
            .distinct()
            .count()
        > 1;
  }

  /** Returns whether fewer than three live replicas are known to hold every blob. */
  boolean isDegraded() {
    if (Arrays.stream(reports).anyMatch(report -> report != null && report.corruptCount() > 0)) {
      return true;
    }
    boolean allLive = members.stream().allMatch(ObservedNode::isLive);
    if (hasOutgoing()) {
      // A planned move keeps three complete replicas while the fourth is being filled.
      return !allLive && !isTargetComplete();
    }
    return !allLive || !Arrays.stream(reports).allMatch(this::showsCompleteCopy);
  }

  /**
   * A report lags a heartbeat behind the map: it lacks a new volume, or names a dropped replica.
   */
  private boolean showsCompleteCopy(@Nullable VolumeReport report) {
    return report == null
        ? volume.membershipVersion() == 1
        : report.membershipVersion() >= volume.membershipVersion() - 1
            && members.stream().noneMatch(node -> report.unsyncedPeers().contains(node.getId()));
  }

  /** Returns whether {@code node} is the newest replica, and has no space to finish its copy. */
  boolean isFullDestination(ObservedNode node) {
    return node.isFull()
        && hasOutgoing()
        && node.getId() == members.getLast().getId()
        && !isTargetComplete();
  }

  long getBytesToCopy() {
    long missingBytes = 0;
    for (int index = getOutgoingCount(); index < reports.length; index++) {
      VolumeReport report = reports[index];
      missingBytes += liveBytes - (report == null ? 0 : report.liveBytes());
    }
    return missingBytes;
  }

  private int getOutgoingCount() {
    return members.size() - ClusterView.REPLICA_COUNT;
  }
}
