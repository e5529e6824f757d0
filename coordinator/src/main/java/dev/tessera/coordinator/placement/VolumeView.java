package dev.tessera.coordinator.placement;

import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.Volume;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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

  /** Returns whether a replica is joining, leaving, or replacing its lost store. */
  boolean isChanging() {
    return hasOutgoing() || !volume.incomingIds().isEmpty();
  }

  /** Returns the fault that the live member {@code node} reports under the current membership. */
  @Nullable StoreFault findFault(ObservedNode node) {
    VolumeReport report = reports[members.indexOf(node)];
    return report != null && report.membershipVersion() == volume.membershipVersion()
        ? report.fault()
        : null;
  }

  /**
   * Returns whether the disk of a target replica takes no blobs, although its node does. Gateways
   * handle a node without any room like one that is full or down.
   */
  boolean hasStoreFault() {
    return IntStream.range(getOutgoingCount(), reports.length)
        .anyMatch(index ->
            reports[index] != null
                && reports[index].fault() != null
                && reports[index].fault() != StoreFault.LOST
                && !members.get(index).isFull());
  }

  private boolean isFull(ObservedNode node) {
    return node.isFull() || findFault(node) == StoreFault.FULL;
  }

  /** Returns whether each target replica is live, and has merged every reachable member's index. */
  boolean isTargetSynced() {
    return IntStream.range(getOutgoingCount(), reports.length).allMatch(this::isSynced);
  }

  /** Returns whether a target replica is not synced, other than for lack of space. */
  boolean isCopying() {
    return IntStream.range(getOutgoingCount(), reports.length)
        .anyMatch(index -> !isSynced(index) && !isFullAndIncomplete(members.get(index)));
  }

  private boolean isSynced(int memberIndex) {
    VolumeReport report = reports[memberIndex];
    if (report == null || report.membershipVersion() != volume.membershipVersion()) {
      return false;
    }
    for (int peerId : report.unsyncedPeers()) {
      if (getOutgoing().stream().noneMatch(node -> node.getId() == peerId && !node.isLive())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the target is synced and intact. Before an unreachable replica is dropped, the
   * live outgoing ones must be intact too, because they may have lost the second copy of its blobs.
   */
  boolean isTargetComplete() {
    boolean dropsUnreachable = !getOutgoing().stream().allMatch(ObservedNode::isLive);
    return isTargetSynced()
        && IntStream.range(dropsUnreachable ? 0 : getOutgoingCount(), reports.length)
            .filter(index -> members.get(index).isLive())
            .mapToObj(index -> reports[index])
            .allMatch(report ->
                report != null
                    && report.membershipVersion() == volume.membershipVersion()
                    && report.corruptCount() == 0);
  }

  /**
   * Returns whether dropping the outgoing replicas could lose a blob. Every acknowledged blob was
   * written to two machines, so one unreachable machine holds nothing alone; two might. Replicas
   * that have acknowledged no write do not count. An abandoned one does, because the operator has
   * given up only its copies: the volume still waits for each other one that has its disk. A lost
   * store counts as unreachable.
   */
  boolean isBlocked() {
    List<ObservedNode> unreachable = getOutgoing().stream().filter(node -> !node.isLive()).toList();
    List<ObservedNode> holders =
        members.stream()
            .filter(node ->
                volume.lostStoreIds().contains(node.getId())
                    || (unreachable.contains(node) && !volume.incomingIds().contains(node.getId())))
            .toList();
    return !isLossAccepted(unreachable)
        && holders.stream().anyMatch(unreachable::contains)
        && holders.stream().map(node -> node.info().ref().address()).distinct().count() > 1;
  }

  /**
   * Returns whether no member can be copied from, and one is only down. Once all are gone, new
   * replicas join although they copy nothing, because they report the blobs as lost.
   */
  boolean awaitsAnyMember() {
    return members.stream().noneMatch(ObservedNode::isLive) && !isEveryMemberGone();
  }

  boolean isEveryMemberGone() {
    return members.stream().allMatch(node -> node.health().isGone());
  }

  private static boolean isLossAccepted(List<ObservedNode> unreachable) {
    return unreachable.stream().anyMatch(VolumeView::isAbandoned)
        && unreachable.stream()
            .allMatch(node -> isAbandoned(node) || node.health() == NodeHealth.SUPERSEDED);
  }

  private static boolean isAbandoned(ObservedNode node) {
    return node.info().abandoned() && node.health().isGone();
  }

  /** Returns whether fewer than three live replicas are known to hold every blob. */
  boolean isDegraded() {
    if (Arrays.stream(reports).anyMatch(report -> report != null && report.corruptCount() > 0)) {
      return true;
    }
    if (!volume.lostStoreIds().isEmpty()) {
      return true;
    }
    boolean allServing =
        members.stream().allMatch(node -> node.isLive() && node.report().blobs() != null);
    if (hasOutgoing()) {
      return !isTargetComplete() && !(allServing && showsCompleteCopiesDuringMove());
    }
    return !allServing || !IntStream.range(0, reports.length).allMatch(this::showsCompleteCopy);
  }

  /**
   * A planned move keeps three complete replicas while the fourth is being filled. They show that
   * by comparing their indexes under the new membership. An older report counts only while no
   * member has reported that membership, because a node that was cut off knows nothing of missed
   * writes.
   */
  private boolean showsCompleteCopiesDuringMove() {
    if (liveBytes == 0) {
      return true;
    }
    boolean hasCurrentReport =
        Arrays.stream(reports)
            .anyMatch(report ->
                report != null && report.membershipVersion() == volume.membershipVersion());
    return IntStream.range(0, reports.length)
            .filter(hasCurrentReport ? this::isSynced : this::showsCompleteCopy)
            .count()
        >= ClusterView.REPLICA_COUNT;
  }

  /**
   * A report lags a heartbeat behind the map: it lacks a new volume, or names a dropped replica. A
   * node that reports no volume at all has not read the map since its start, so it shows nothing.
   */
  private boolean showsCompleteCopy(int memberIndex) {
    VolumeReport report = reports[memberIndex];
    return report == null
        ? volume.membershipVersion() == 1 && !members.get(memberIndex).getVolumeReports().isEmpty()
        : report.membershipVersion() >= volume.membershipVersion() - 1
            && members.stream().noneMatch(node -> report.unsyncedPeers().contains(node.getId()));
  }

  /** Returns whether {@code node} is the newest replica, and has no space to finish its copy. */
  boolean isFullDestination(ObservedNode node) {
    return isFull(node)
        && hasOutgoing()
        && node.getId() == members.getLast().getId()
        && !isTargetComplete();
  }

  /**
   * Returns whether the member {@code node} is full, and lacks blobs that a live replica may have.
   * Every membership change makes peers unsynced, so those count only if {@code node} holds less.
   */
  boolean isFullAndIncomplete(ObservedNode node) {
    VolumeReport report = isFull(node) ? reports[members.indexOf(node)] : null;
    return report != null
        && (report.corruptCount() > report.lostCount()
            || (report.liveBytes() < liveBytes
                && members.stream()
                    .anyMatch(
                        peer -> peer.isLive() && report.unsyncedPeers().contains(peer.getId()))));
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
