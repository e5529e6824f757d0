package dev.tessera.coordinator.placement;

import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How many groups and volumes depend on each node, or may do so for lack of a report. */
final class ReplicaCounts {
  private final Map<Integer, Integer> groupCounts = new HashMap<>();
  private final Map<Integer, Set<Integer>> volumeIdsByNodeId = new HashMap<>();

  ReplicaCounts(ClusterView view) {
    List<Integer> leavingHostIds =
        view.getNodes(node -> node.isLeaving() && canBeGroupMember(node)).stream()
            .map(ObservedNode::getId)
            .toList();
    Map<Integer, List<ObservedNode>> hostsByGroupId = new HashMap<>();
    for (ObservedNode node : view.getNodes()) {
      for (GroupStatus report : node.getGroupReports()) {
        hostsByGroupId.computeIfAbsent(report.groupId(), _ -> new ArrayList<>()).add(node);
      }
    }
    for (GroupPlacement group : view.getMap().groups()) {
      Set<Integer> memberIds = new HashSet<>(Set.of(group.preferredWitness()));
      group.replicas().forEach(replica -> memberIds.add(replica.id()));
      GroupStatus status = view.findLeaderReport(group.id());
      if (status != null) {
        status.voters().forEach(voter -> memberIds.add(voter.id()));
        status.record().fenceSet().forEach(member -> memberIds.add(member.id()));
        ObservedNode witness = view.findNode(status.record().witness().node().id());
        if (witness != null && witness.info().role() == NodeInfo.Role.WITNESS) {
          memberIds.add(witness.getId());
        }
      } else {
        // Without the leader's report, no evidence shows that a leaving node is not a member.
        memberIds.addAll(leavingHostIds);
      }
      // A replica exists until the leader has confirmed its removal, which a report does not prove.
      for (ObservedNode host : hostsByGroupId.getOrDefault(group.id(), List.of())) {
        if (status == null || host.isLive()) {
          memberIds.add(host.getId());
        }
      }
      memberIds.forEach(nodeId -> groupCounts.merge(nodeId, 1, Integer::sum));
    }
    view.getCoordinators().forEach(voter -> groupCounts.merge(voter.id(), 1, Integer::sum));
    for (Volume volume : view.getMap().volumes()) {
      volume.replicas().forEach(replica -> addVolume(replica.id(), volume.id()));
    }
    for (ObservedNode node : view.getNodes()) {
      node.getVolumeReports().stream()
          .filter(report -> node.isLive() || hasFailedInHandover(node, report))
          .forEach(report -> addVolume(node.getId(), report.volumeId()));
    }
  }

  /** Such a node may have blobs that no replica has, until an operator gives them up. */
  private static boolean hasFailedInHandover(ObservedNode node, VolumeReport lastReport) {
    return lastReport.membershipVersion() == 0
        && node.info().draining()
        && !node.info().abandoned()
        && node.health() != NodeHealth.SUPERSEDED;
  }

  private static boolean canBeGroupMember(ObservedNode node) {
    return switch (node.info().role()) {
      case STORAGE -> !node.isLive() || node.report().groups() != null;
      case WITNESS -> node.info().draining();
      case COORDINATOR, GATEWAY -> false;
    };
  }

  private void addVolume(int nodeId, int volumeId) {
    volumeIdsByNodeId.computeIfAbsent(nodeId, _ -> new HashSet<>()).add(volumeId);
  }

  int getGroupCount(ObservedNode node) {
    return groupCounts.getOrDefault(node.getId(), 0);
  }

  int getVolumeCount(ObservedNode node) {
    return volumeIdsByNodeId.getOrDefault(node.getId(), Set.of()).size();
  }
}
