package dev.tessera.metadata.leader.recovery;

import dev.tessera.metadata.leader.term.MajorityClock;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.object.LostDates;
import java.util.ArrayList;
import java.util.List;

/** Bounds the dates of the writes that a group's restart may have lost. */
final class RestartDates {
  private RestartDates() {}

  /**
   * @param state the surviving state, whose date limit the restart has not raised
   * @param ranges the ranges of the restart's first epoch
   * @param nowMillis a time that a majority of the new replicas' clocks has reached
   */
  static List<LostDates> computeLostDates(
      int groupId,
      GroupState state,
      List<KeyRange> ranges,
      List<ReplicaState> leaders,
      long nowMillis) {
    long limitMillis = state.dateLimitMillis();
    long endMillis = Math.max(nowMillis, limitMillis);
    // After the clocks were set back, the limit does not show when the surviving log ended.
    long startMillis =
        limitMillis > nowMillis + MajorityClock.MAX_DISAGREEMENT_MILLIS
            ? 0
            : state.getDates().computeLossStartMillis(limitMillis);
    // The rows of any other range are from an unfinished copy, which may lack writes of any age.
    List<KeyRange> copiedRanges =
        new ArrayList<>(
            KeyRange.subtractAll(
                ranges, state.record().ranges().stream().map(OwnedRange::range).toList()));
    List<LostDates> lostDates = new ArrayList<>();
    KeyRange.subtractAll(ranges, copiedRanges)
        .forEach(range -> lostDates.add(new LostDates(range, startMillis, endMillis)));
    for (ReplicaState leader : leaders) {
      MoveState.Outgoing move = leader.move();
      if (move != null
          && move.phase() == MoveState.Phase.HANDED_OFF
          && move.destinationGroupId() == groupId
          && state.moves().isImporting(new MoveState.MoveId(leader.groupId(), move.number()))) {
        copiedRanges.add(move.range());
      }
    }
    copiedRanges.forEach(range -> lostDates.add(new LostDates(range, 0, endMillis)));
    return lostDates;
  }
}
