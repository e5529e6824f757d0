package dev.tessera.launcher;

import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.node.NodeState;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Why a local cluster cannot serve and what to do, from the nodes' responses and no coordinator.
 */
final class LocalDiagnosis {
  private static final String NEXT_STEP =
      " Run 'tessera cluster start'. If two storage disks are lost, then run 'tessera group restart'.";

  private LocalDiagnosis() {}

  static List<String> describeWaitingNodes(ClusterLayout layout, Map<Member, NodeState> states) {
    List<String> advice = new ArrayList<>();
    for (Member member : layout.members()) {
      NodeState state = states.get(member);
      if (state != null && !state.awaitedAddresses().isEmpty()) {
        advice.add(
            NodeState.formatWait(
                member.name(),
                member.role(),
                layout.members().stream()
                    .filter(peer -> state.awaitedAddresses().contains(peer.formatRpcAddress()))
                    .map(Member::name)
                    .toList()));
      }
    }
    if (states.entrySet().stream()
        .noneMatch(node -> node.getKey().role() == Role.GATEWAY && node.getValue().ready())) {
      advice.add("No gateway is ready. Run 'tessera cluster start'.");
    }
    return advice;
  }

  /** {@code groups} has the reports of each group's replicas, by group ID. */
  static List<String> describeUnavailableGroups(Map<Integer, List<GroupStatus>> groups) {
    List<String> advice = new ArrayList<>();
    List<KeyRange> ownedRanges = new ArrayList<>();
    groups.forEach((groupId, replicas) -> {
      EpochRecord record = ClusterProbe.findNewestRecord(replicas);
      record.ranges().forEach(owned -> ownedRanges.add(owned.range()));
      if (replicas.stream().noneMatch(GroupStatus::leading)) {
        advice.add("Group " + groupId + " has no leader." + NEXT_STEP);
      } else if (record.sealed()
          || replicas.stream().filter(GroupStatus::confirming).count() < record.getMajority()) {
        advice.add("Group " + groupId + " has no open epoch that a majority confirms." + NEXT_STEP);
      }
    });
    if (advice.isEmpty() && !KeyRange.subtractAll(List.of(KeyRange.ALL), ownedRanges).isEmpty()) {
      advice.add("No running replica holds some or all of the keys." + NEXT_STEP);
    }
    return advice;
  }
}
