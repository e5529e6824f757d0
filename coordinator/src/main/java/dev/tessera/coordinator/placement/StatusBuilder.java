package dev.tessera.coordinator.placement;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.ClusterStatus.VolumeSummary;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Summarizes a {@link ClusterView} for operators. */
public final class StatusBuilder {
  private StatusBuilder() {}

  public static ClusterStatus buildStatus(
      ClusterView view,
      ClusterState state,
      NodeRef leader,
      boolean replacementSuspended,
      IntPredicate wasRecentlyOpen,
      List<ClusterStatus.ClockSkew> clockSkews,
      @Nullable String waitReason) {
    List<GroupStatus> groups = new ArrayList<>();
    List<Integer> stalledGroupIds = new ArrayList<>();
    int degradedGroupCount = 0;
    long propagatedVersion = state.version();
    for (GroupPlacement group : view.getMap().groups()) {
      GroupStatus status = view.findLeaderReport(group.id());
      // In a handover, the old leader's next heartbeat can precede the new leader's.
      GroupStatus newest =
          status == null && wasRecentlyOpen.test(group.id())
              ? findNewestReport(view, group)
              : status;
      if (newest != null) {
        groups.add(newest);
        EpochRecord record = newest.record();
        if ((record.sealed() && !wasRecentlyOpen.test(group.id()))
            || countConfirming(view, group.id(), record.fenceSet()) < record.getMajority()) {
          stalledGroupIds.add(group.id());
        }
      }
      if (status == null
          || countConfirming(view, group.id(), status.voters()) < ClusterView.REPLICA_COUNT
          || view.hasPartition(status.voters())
          || view.lacksZones(status.voters())
          || !status.record().fenceSet().stream().allMatch(view::isLive)) {
        degradedGroupCount++;
      }
      long[] versions =
          view.getNodes(group.replicas()).stream()
              .mapToLong(ObservedNode::stateVersion)
              .sorted()
              .toArray();
      propagatedVersion = Math.min(propagatedVersion, versions[(versions.length - 1) / 2]);
    }
    ReplicaCounts counts = new ReplicaCounts(view);
    return new ClusterStatus(
        state.clusterId(),
        propagatedVersion,
        view.getMap(),
        leader,
        view.getCoordinators(),
        view.getNodes().stream().map(node -> buildNodeStatus(node, counts)).toList(),
        groups,
        degradedGroupCount,
        summarizeVolumes(view),
        replacementSuspended,
        stalledGroupIds,
        clockSkews,
        waitReason,
        new ImpairedNodes(view).findNodes(),
        /* erasure= */ null);
  }

  private static @Nullable GroupStatus findNewestReport(ClusterView view, GroupPlacement group) {
    return view.getNodes(group.replicas()).stream()
        .filter(ObservedNode::isLive)
        .flatMap(node -> node.getGroupReports().stream())
        .filter(report -> report.groupId() == group.id())
        .max(Comparator.comparingInt(report -> report.record().epoch()))
        .orElse(null);
  }

  private static long countConfirming(ClusterView view, int groupId, List<NodeRef> replicas) {
    return replicas.stream()
        .map(replica -> view.findNode(replica.id()))
        .filter(node ->
            node != null
                && node.isLive()
                && node.getGroupReports().stream()
                    .anyMatch(report -> report.groupId() == groupId && report.confirming()))
        .count();
  }

  private static NodeStatus buildNodeStatus(ObservedNode node, ReplicaCounts counts) {
    BlobReport blobs = node.report().blobs();
    return new NodeStatus(
        node.info(),
        node.health(),
        counts.getGroupCount(node),
        counts.getVolumeCount(node),
        node.getCapacityBytes(),
        node.getFreeBytes(),
        node.getLiveBytes(),
        blobs == null ? 0 : blobs.repairedBytes(),
        blobs == null ? 0 : blobs.corruptBlobCount(),
        node.getDiskReports());
  }

  private static VolumeSummary summarizeVolumes(ClusterView view) {
    List<VolumeView> volumes = view.getVolumes();
    List<VolumeView> changing = volumes.stream().filter(VolumeView::isChanging).toList();
    List<VolumeView> moving =
        changing.stream().filter(volume -> !volume.isTargetComplete()).toList();
    long degradedCount =
        volumes.stream()
            .filter(volume ->
                volume.isDegraded()
                    || view.hasPartition(volume.getVolume().replicas())
                    || view.lacksZones(volume.getVolume().replicas()))
            .count();
    return new VolumeSummary(
        (int) Math.min(volumes.size(), degradedCount + view.countLostVolumes()),
        moving.size(),
        (int)
            volumes.stream()
                .filter(volume -> volume.isBlocked() || volume.isEveryMemberGone())
                .count(),
        moving.stream().mapToLong(VolumeView::getBytesToCopy).sum(),
        volumes.stream().mapToLong(VolumeView::getLostBlobCount).sum());
  }
}
