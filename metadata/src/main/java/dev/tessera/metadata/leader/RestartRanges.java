package dev.tessera.metadata.leader;

import dev.tessera.metadata.leader.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives every key exactly one owner again, after a restarted group has lost range moves. The group
 * gives up what another owns, and takes what none owns. Among groups that restart together, the
 * lowest ID has priority in both cases.
 */
final class RestartRanges {
  private RestartRanges() {}

  /**
   * Returns the change for the group's first epoch, or throws if another group has no leader.
   *
   * @param earlierLeaders a survey that ended before that of {@code leaders} began. One survey is
   *     not atomic, so it can miss both owners of a range that moves during it.
   */
  static RangeChange.Replace decideRanges(
      int groupId,
      GroupState state,
      List<GroupPlacement> groups,
      List<ReplicaState> earlierLeaders,
      List<ReplicaState> leaders) {
    List<KeyRange> ranges = listRanges(state.record().ranges());
    MoveState.Outgoing outgoing = state.moves().outgoing();
    List<KeyRange> assigned = new ArrayList<>(ranges);
    if (outgoing != null) {
      assigned.add(outgoing.range());
    }
    MoveState.Incoming incoming = state.moves().incoming();
    boolean hasSource = false;
    boolean takesUnassigned = true;
    for (GroupPlacement group : groups) {
      if (group.id() == groupId) {
        continue;
      }
      for (List<ReplicaState> survey : List.of(earlierLeaders, leaders)) {
        ReplicaState leader = findLeader(group.id(), survey);
        List<KeyRange> foreign = new ArrayList<>(listRanges(leader.record().ranges()));
        MoveState.Outgoing move = leader.move();
        if (move != null && move.destinationGroupId() != groupId) {
          foreign.add(move.range());
        } else if (move != null) {
          assigned.add(move.range());
          hasSource |= incoming != null && incoming.id().sourceGroupId() == group.id();
        }
        assigned.addAll(foreign);
        boolean restarting = group.isRestarting(leader.record().epoch());
        if (!restarting || group.id() < groupId) {
          ranges = KeyRange.subtractAll(ranges, foreign);
          takesUnassigned &= !restarting;
        }
      }
    }
    List<KeyRange> unassigned =
        takesUnassigned ? KeyRange.subtractAll(List.of(KeyRange.ALL), assigned) : List.of();
    return new RangeChange.Replace(
        Stream.concat(ranges.stream(), unassigned.stream())
            .sorted(Comparator.comparing(KeyRange::start))
            .toList(),
        incoming != null && !hasSource);
  }

  private static ReplicaState findLeader(int groupId, List<ReplicaState> survey) {
    return survey.stream()
        .filter(leader -> leader.groupId() == groupId)
        .max(Comparator.comparingInt(leader -> leader.record().epoch()))
        .orElseThrow(() ->
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The restart waits for a leader of groupId=" + groupId + " to compare ranges"));
  }

  private static List<KeyRange> listRanges(List<OwnedRange> ranges) {
    return ranges.stream().map(OwnedRange::range).toList();
  }
}
