package dev.tessera.metadata.leader.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeChange.Replace;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Group 2 restarts, and its survivor has missed a move of {@link #MIDDLE}. */
class RestartRangesTest {
  private static final KeyRange LOW = new KeyRange(ObjectKey.MIN, ObjectKey.of(1, ""));
  private static final KeyRange MIDDLE = new KeyRange(LOW.end(), ObjectKey.of(2, ""));
  private static final KeyRange HIGH = new KeyRange(MIDDLE.end(), ObjectKey.MAX);
  private static final NodeRef NODE = new NodeRef(1, "node");
  private static final int GROUP_ID = 2;
  private static final MoveState NO_MOVES = GroupState.INITIAL.moves();
  private static final MoveState IMPORTING =
      new MoveState(null, new MoveState.Incoming(new MoveState.MoveId(1, 9), MIDDLE, 0), List.of());
  private static final MoveState HAS_IMPORTED =
      new MoveState(null, null, List.of(new MoveState.MoveId(4, 7)));
  private static final GroupState ADOPTED =
      createState(new MoveState(null, null, List.of(new MoveState.MoveId(1, 9))), LOW, MIDDLE);
  private static final LogSummary LOG = new LogSummary(1, 1, List.of(), false, 0);

  @Test
  void dropsARangeThatAnotherGroupOwns() {
    assertThat(
            decideRanges(
                createState(NO_MOVES, LOW, MIDDLE), false, createLeader(3, null, MIDDLE, HIGH)))
        .isEqualTo(new Replace(List.of(LOW), false));
  }

  @Test
  void dropsARangeThatIsMovingBetweenOtherGroups() {
    assertThat(
            decideRanges(
                createState(NO_MOVES, LOW, MIDDLE), false, createLeader(3, createHandOff(4), HIGH)))
        .isEqualTo(new Replace(List.of(LOW), false));
  }

  @Test
  void takesARangeWhoseAdoptionWasLost() {
    assertThat(decideRanges(createState(IMPORTING, LOW), false, createLeader(1, null, HIGH)))
        .isEqualTo(new Replace(List.of(LOW, MIDDLE), true));
  }

  @Test
  void leavesAHandOffToItsSource() {
    assertThat(
            decideRanges(
                createState(IMPORTING, LOW), false, createLeader(1, createHandOff(GROUP_ID), HIGH)))
        .isEqualTo(new Replace(List.of(LOW), false));
  }

  @Test
  void takesAHandOffWhoseImportWasLost() {
    assertThat(
            decideRanges(
                createState(NO_MOVES, LOW), false, createLeader(1, createHandOff(GROUP_ID), HIGH)))
        .isEqualTo(new Replace(List.of(LOW, MIDDLE), false));
  }

  @Test
  void keepsARangeThatItHasAdoptedAfterTheOtherSurvivorsLastEntry() {
    GroupState adopted = createState(new MoveState(null, null, List.of(), 1, 0, 0), LOW, MIDDLE);

    assertThat(decideRanges(adopted, true, createLeader(1, null, MIDDLE, HIGH)).ranges())
        .containsExactly(LOW, MIDDLE);
  }

  @Test
  void keepsARangeThatItHasAdoptedBeforeWireVersion3() {
    MoveState moves = new MoveState(null, null, List.of(new MoveState.MoveId(1, 9)));

    assertThat(
            decideRanges(createState(moves, LOW, MIDDLE), true, createSurvivor(1, 9, HAS_IMPORTED))
                .ranges())
        .containsExactly(LOW, MIDDLE);
  }

  @Test
  void keepsARangeWhoseSourceHasLostOnlyTheHandOff() {
    MoveState.Outgoing copying =
        new MoveState.Outgoing(9, GROUP_ID, MIDDLE, MoveState.Phase.COPYING);
    MoveState sourceMoves = new MoveState(copying, null, HAS_IMPORTED.lastImports());

    assertThat(decideRanges(ADOPTED, true, createSurvivor(1, 20, sourceMoves)).ranges())
        .containsExactly(LOW, MIDDLE);
  }

  @Test
  void keepsARangeThatTheOtherGroupHasOwnedFromItsStart() {
    assertThat(
            decideRanges(
                    createState(HAS_IMPORTED, LOW, MIDDLE), true, createSurvivor(1, 20, NO_MOVES))
                .ranges())
        .containsExactly(LOW, MIDDLE);
  }

  /** Group 1 has the whole of move 9, so that move may be the earlier one. */
  @Test
  void erasesNothingIfTheOrderOfTwoClaimsIsUnknown() {
    for (ReplicaState other :
        List.of(
            createSurvivor(1, 10, HAS_IMPORTED),
            createSurvivor(3, 10, HAS_IMPORTED),
            createLeader(1, null, MIDDLE, HIGH))) {
      assertThatThrownBy(() -> decideRanges(ADOPTED, true, other))
          .hasMessageContaining("erases nothing");
    }
  }

  @Test
  void finishesIfARangeHasPassedThroughAThirdGroup() {
    GroupRestart restart = new GroupRestart(1_000, 1, List.of(NODE), List.of());
    GroupRestart yielding = restart.withYieldedRange(MIDDLE);
    BiFunction<GroupRestart, GroupRestart, Replace> decide =
        (other, own) ->
            decideWithChoices(
                other, own, other.yieldedRanges().size() + own.yieldedRanges().size());

    assertThatThrownBy(() -> decide.apply(restart, restart)).hasMessageContaining("erases nothing");
    assertThat(decide.apply(yielding, restart).ranges()).containsExactly(LOW, MIDDLE);
    assertThat(decide.apply(restart, yielding).ranges()).containsExactly(LOW);
  }

  /** Group 1 may have an {@code Open} in flight that drops or keeps the range. */
  @Test
  void waitsUntilEveryRestartingGroupHasAcknowledgedAChoice() {
    GroupRestart restart = new GroupRestart(1_000, 1, List.of(NODE), List.of());
    GroupRestart yielding = restart.withYieldedRange(MIDDLE);

    assertThatThrownBy(() -> decideWithChoices(restart, yielding, 0))
        .hasMessageContaining("groupId=1 has acknowledged choiceCount=0");
    assertThatThrownBy(() -> decideWithChoices(yielding, restart, 0))
        .hasMessageContaining("groupId=1 has acknowledged choiceCount=0");
  }

  @Test
  void needsAnotherChoiceIfBothRemainingGroupsHaveYielded() {
    GroupRestart once = new GroupRestart(1_000, 1, List.of(NODE), List.of(), List.of(MIDDLE));
    GroupRestart twice = once.withYieldedRange(MIDDLE);

    assertThatThrownBy(() -> decideWithChoices(once, once, 2))
        .hasMessageContaining("erases nothing");
    assertThat(decideWithChoices(twice, once, 3).ranges()).containsExactly(LOW, MIDDLE);
    assertThat(decideWithChoices(once, twice, 3).ranges()).containsExactly(LOW);
  }

  @Test
  void keepsAYieldedRangeThatTheChosenGroupHasDropped() {
    GroupState state = createState(new MoveState(null, null, List.of(), 0, 0, 1), LOW, MIDDLE);
    List<ReplicaState> survey = List.of(createLeader(1, null, HIGH));
    GroupRestart restart = new GroupRestart(1_000, 1, List.of(NODE), List.of(), List.of(MIDDLE));
    List<GroupPlacement> groups =
        List.of(createPlacement(1), createPlacement(GROUP_ID).withRestart(restart));

    assertThat(RestartRanges.decideRanges(GROUP_ID, state, groups, survey, survey).ranges())
        .containsExactly(LOW, MIDDLE);
  }

  /** Both disks were accepted. Only that of this group has the adoption. */
  @Test
  void keepsARangeThatAGroupWithAnAcceptedOldDiskStillClaims() {
    GroupState state = createState(new MoveState(null, null, List.of(), 1, 0, 0), LOW, MIDDLE);
    ReplicaState other =
        new ReplicaState(
            NODE, 1, true, createRecord(1, MIDDLE, HIGH), null, LOG, NO_MOVES, 0, true);

    assertThat(decideRanges(state, false, other).ranges()).containsExactly(LOW, MIDDLE);
  }

  /** Group 3 may have decided to take it before the acceptance reached this group. */
  @Test
  void takesAnUnclaimedRangeOnlyAfterOtherAcceptedGroupsHaveOpened() {
    GroupState state = createState(NO_MOVES, LOW);
    ReplicaState other =
        new ReplicaState(NODE, 3, true, createRecord(1, HIGH), null, LOG, NO_MOVES, 0, true);

    assertThatThrownBy(() -> decideRanges(state, false, other))
        .hasMessageContaining("groupId=3 to take an unclaimed range");
    assertThat(decideRanges(state, false, createLeader(3, null, HIGH)).ranges())
        .containsExactly(LOW, MIDDLE);
  }

  @Test
  void keepsAYieldedRangeThatItHasAdoptedAgain() {
    GroupState state = createState(new MoveState(null, null, List.of(), 1, 0, 1), LOW, MIDDLE);
    List<ReplicaState> survey = List.of(createLeader(1, null, HIGH));
    GroupRestart restart = new GroupRestart(1_000, 1, List.of(NODE), List.of(), List.of(MIDDLE));
    List<GroupPlacement> groups =
        List.of(createPlacement(1), createPlacement(GROUP_ID).withRestart(restart));

    assertThat(RestartRanges.decideRanges(GROUP_ID, state, groups, survey, survey).ranges())
        .containsExactly(LOW, MIDDLE);
  }

  /** Move 9 can be from the history that the earlier restart of group 1 has lost. */
  @Test
  void ignoresMoveNumbersThatAnEarlierRestartMayHaveRepeated() {
    EpochRecord record = createRecord(GroupRestart.SKIPPED_EPOCH_COUNT + 1, MIDDLE, HIGH);
    ReplicaState other = new ReplicaState(NODE, 1, true, record, null, LOG, HAS_IMPORTED, 5);

    assertThatThrownBy(() -> decideRanges(ADOPTED, true, other))
        .hasMessageContaining("erases nothing");
  }

  @Test
  void givesAnUnclaimedRangeToTheLowestRestartingGroup() {
    GroupState incomplete = createState(NO_MOVES, LOW);
    assertThat(decideRanges(incomplete, true, createLeader(1, null, HIGH)).ranges())
        .containsExactly(LOW);
    assertThat(decideRanges(incomplete, true, createLeader(3, null, HIGH)).ranges())
        .containsExactly(LOW, MIDDLE);
  }

  @Test
  void takesNoRangeThatOnlyOneSurveyMisses() {
    Replace change =
        RestartRanges.decideRanges(
            GROUP_ID,
            createState(NO_MOVES, LOW),
            List.of(createPlacement(1)),
            List.of(createLeader(1, null, MIDDLE, HIGH)),
            List.of(createLeader(1, null, HIGH)));
    assertThat(change.ranges()).containsExactly(LOW);
  }

  @Test
  void waitsForTheLeadersOfAllOtherGroups() {
    assertThatThrownBy(() ->
            RestartRanges.decideRanges(
                GROUP_ID,
                createState(NO_MOVES, LOW),
                List.of(createPlacement(1)),
                List.of(),
                List.of()))
        .hasMessageContaining("leader of groupId=1");
  }

  private static Replace decideRanges(GroupState state, boolean otherRestarts, ReplicaState other) {
    GroupPlacement placement = createPlacement(other.groupId());
    if (otherRestarts) {
      placement =
          placement.withRestart(
              new GroupRestart(3 * GroupRestart.SKIPPED_EPOCH_COUNT, 1, List.of(NODE), List.of()));
    }
    return RestartRanges.decideRanges(
        GROUP_ID,
        state,
        List.of(placement, createPlacement(GROUP_ID)),
        List.of(other),
        List.of(other));
  }

  /**
   * Both groups claim {@code MIDDLE} in an unknown order. This one has acknowledged all choices.
   */
  private static Replace decideWithChoices(
      GroupRestart other, GroupRestart own, int otherChoiceCount) {
    List<GroupPlacement> groups =
        List.of(createPlacement(1).withRestart(other), createPlacement(GROUP_ID).withRestart(own));
    IntFunction<MoveState> createMoves =
        choiceCount -> new MoveState(null, null, HAS_IMPORTED.lastImports(), 0, 0, choiceCount);
    GroupState state =
        createState(createMoves.apply(RestartRanges.countChoices(groups)), LOW, MIDDLE);
    List<ReplicaState> survey = List.of(createSurvivor(1, 20, createMoves.apply(otherChoiceCount)));
    return RestartRanges.decideRanges(GROUP_ID, state, groups, survey, survey);
  }

  private static GroupPlacement createPlacement(int groupId) {
    return new GroupPlacement(groupId, List.of(), List.of(), List.of(NODE), 0);
  }

  private static MoveState.Outgoing createHandOff(int destinationGroupId) {
    return new MoveState.Outgoing(9, destinationGroupId, MIDDLE, MoveState.Phase.HANDED_OFF);
  }

  private static ReplicaState createLeader(
      int groupId, MoveState.Outgoing move, KeyRange... ranges) {
    return new ReplicaState(NODE, groupId, true, createRecord(1, ranges), move, LOG);
  }

  private static ReplicaState createSurvivor(int groupId, long restartIndex, MoveState moves) {
    return new ReplicaState(
        NODE,
        groupId,
        true,
        createRecord(1, MIDDLE, HIGH),
        moves.outgoing(),
        LOG,
        moves,
        restartIndex);
  }

  private static GroupState createState(MoveState moves, KeyRange... ranges) {
    GroupState initial = GroupState.INITIAL;
    return new GroupState(
        initial.formatVersion(),
        createRecord(1, ranges),
        0,
        0,
        0,
        initial.changeLog(),
        initial.garbage(),
        moves,
        0,
        null,
        null,
        null);
  }

  private static EpochRecord createRecord(int epoch, KeyRange... ranges) {
    return new EpochRecord(
        epoch,
        false,
        1,
        NODE,
        Stream.of(ranges).map(range -> new OwnedRange(range, 0)).toList(),
        EpochRecord.INITIAL.witness(),
        List.of(NODE));
  }
}
