package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** How many groups and volumes still depend on each node. */
final class ReplicaCounts {
  private final Map<Integer, Integer> groupCounts = new HashMap<>();
  private final Map<Integer, Integer> volumeCounts = new HashMap<>();

  ReplicaCounts(ClusterView view) {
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
        // Without the leader's report, any node that hosts the group may still be a voter.
        for (ObservedNode node : view.getNodes()) {
          if (node.getGroupReports().stream().anyMatch(report -> report.groupId() == group.id())) {
            memberIds.add(node.getId());
          }
        }
      }
      memberIds.forEach(nodeId -> groupCounts.merge(nodeId, 1, Integer::sum));
    }
    view.getCoordinators().forEach(voter -> groupCounts.merge(voter.id(), 1, Integer::sum));
    for (Volume volume : view.getMap().volumes()) {
      volume.replicas().forEach(replica -> volumeCounts.merge(replica.id(), 1, Integer::sum));
    }
  }

  int getGroupCount(ObservedNode node) {
    return groupCounts.getOrDefault(node.getId(), 0);
  }

  int getVolumeCount(ObservedNode node) {
    return volumeCounts.getOrDefault(node.getId(), 0);
  }
}
