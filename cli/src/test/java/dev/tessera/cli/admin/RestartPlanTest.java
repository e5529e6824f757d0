package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.metadata.leader.recovery.RestartRanges;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestartPlanTest {
  private static final NodeRef FIRST = new NodeRef(1, "first");
  private static final NodeRef SECOND = new NodeRef(2, "second");
  private static final NodeRef THIRD = new NodeRef(3, "third");
  private static final List<NodeRef> VOTERS = List.of(FIRST, SECOND, THIRD);
  private static final GroupPlacement GROUP = new GroupPlacement(1, VOTERS, List.of(), VOTERS, 0);
  private static final LogSummary INTACT = new LogSummary(5, 100, VOTERS, false, -1);
  private static final ReplicaState SURVIVOR = createFollower(FIRST, INTACT);

  @Test
  void leavesAGroupThatCanElectALeader() {
    assertThat(createPlan(Set.of(FIRST, SECOND), SURVIVOR, createFollower(SECOND, INTACT)).groups())
        .isEmpty();
  }

  @Test
  void keepsANodeThatHasDiscardedACorruptReplica() {
    RestartPlan plan =
        createPlan(
            Set.of(FIRST, SECOND),
            SURVIVOR,
            createFollower(SECOND, new LogSummary(0, 0, List.of(), true, -1)));

    assertThat(plan.listLostNodes()).containsExactly(THIRD);
    assertThat(plan.groups().getFirst().restart().survivors()).containsExactly(FIRST);
    assertThat(plan.computeId()).isNotEqualTo(createPlan(Set.of(FIRST), SURVIVOR).computeId());
  }

  @Test
  void rejectsAReplicaWhoseLogIsUnknownOrPartial() {
    Set<NodeRef> liveNodes = Set.of(FIRST, SECOND);
    assertThatThrownBy(() -> createPlan(liveNodes, SURVIVOR))
        .hasMessageContaining("second has not opened");
    assertThatThrownBy(() ->
            createPlan(
                liveNodes,
                SURVIVOR,
                createFollower(SECOND, new LogSummary(4, 50, VOTERS, true, 0))))
        .hasMessageContaining("second has a partly rebuilt replica");
  }

  @Test
  void rejectsAGroupWithoutAReplica() {
    assertThatThrownBy(() -> createPlan(Set.of())).hasMessageContaining("no running replica");
  }

  @Test
  void restartsAGroupBesideOneThatLostTwoReplicasBeforeItsFirstElection() {
    List<GroupPlacement> placements =
        List.of(GROUP, new GroupPlacement(2, VOTERS, List.of(), VOTERS, 0));
    LogSummary empty = new LogSummary(0, 0, VOTERS, false, -1);
    List<ReplicaState> replicas =
        List.of(SURVIVOR, new ReplicaState(FIRST, 2, false, EpochRecord.INITIAL, null, empty));

    RestartPlan plan = RestartPlan.of(placements, Set.of(FIRST), replicas);

    assertThat(plan.groups()).extracting(RestartPlan.GroupPlan::groupId).containsExactly(1, 2);
    assertThat(plan.groups().getLast().restart())
        .isEqualTo(
            new GroupRestart(
                GroupRestart.SKIPPED_EPOCH_COUNT, 0, List.of(FIRST), List.of(SECOND, THIRD)));
  }

  @Test
  void rejectsAnEmptyReplicaThatIsAReplacementOrHasDiscardedItsLog() {
    NodeRef replacement = new NodeRef(4, "replacement");
    List<GroupPlacement> moved = List.of(GROUP.withReplicas(List.of(replacement, SECOND, THIRD)));
    for (NodeRef node : List.of(FIRST, replacement)) {
      List<ReplicaState> replicas =
          List.of(createFollower(node, new LogSummary(0, 0, VOTERS, false, -1)));
      assertThatThrownBy(() -> RestartPlan.of(moved, Set.of(node), replicas))
          .hasMessageContaining("no running replica");
    }
    assertThatThrownBy(() ->
            createPlan(
                Set.of(FIRST), createFollower(FIRST, new LogSummary(0, 0, VOTERS, true, -1))))
        .hasMessageContaining("no running replica");
  }

  @Test
  void offersEitherGroupAsTheKeeperOfARangeWithUnorderedClaims() {
    GroupRestart restart = new GroupRestart(1_000, 4, List.of(FIRST), List.of());
    GroupPlacement first = GROUP.withRestart(restart);
    GroupPlacement second = new GroupPlacement(2, VOTERS, List.of(), VOTERS, 0, restart);
    EpochRecord record = createRecordWithAllKeys();
    List<ReplicaState> leaders =
        List.of(
            new ReplicaState(FIRST, 1, true, record, null, INTACT),
            new ReplicaState(FIRST, 2, true, record, null, INTACT));

    List<RangeChoice> choices = RangeChoice.listChoices(List.of(first, second), leaders);

    assertThat(choices)
        .containsExactly(
            new RangeChoice(KeyRange.ALL, first, second),
            new RangeChoice(KeyRange.ALL, second, first));
    assertThat(choices).extracting(RangeChoice::computeId).doesNotHaveDuplicates();
    GroupPlacement yielded =
        second.withRestart(choices.getFirst().toCommand().requests().getLast().restart());
    assertThat(RangeChoice.listChoices(List.of(first, yielded), leaders)).isEmpty();
    assertThat(RangeChoice.listChoices(List.of(first, second), leaders.subList(0, 1))).isEmpty();
  }

  /** Neither log has a move sequence, because both are from before wire version 3. */
  @Test
  void offersAChoiceBetweenTwoAcceptedGroupsWithUnorderedClaims() {
    List<GroupPlacement> groups =
        List.of(GROUP, new GroupPlacement(2, VOTERS, List.of(), VOTERS, 0));
    List<ReplicaState> leaders =
        Stream.of(1, 2)
            .map(groupId ->
                new ReplicaState(
                    FIRST,
                    groupId,
                    true,
                    createRecordWithAllKeys(),
                    null,
                    INTACT,
                    GroupState.INITIAL.moves(),
                    0,
                    true))
            .toList();
    RestartRanges.Conflict conflict = requireNonNull(RestartRanges.findConflict(groups, leaders));

    assertThat(RangeChoice.listChoices(groups, leaders))
        .as("the choices for the conflict of groupIds=%s", conflict.restartingGroupIds())
        .extracting(choice -> choice.keeper().id())
        .containsExactly(1, 2);
    assertThat(RangeChoice.listChoices(groups, leaders))
        .extracting(RangeChoice::computeId)
        .doesNotHaveDuplicates();
    List<GroupPlacement> chosen =
        List.of(groups.getFirst().withYieldedRanges(List.of(KeyRange.ALL)), groups.getLast());
    assertThat(RestartRanges.findConflict(chosen, leaders)).isNull();
  }

  private static EpochRecord createRecordWithAllKeys() {
    return new EpochRecord(
        1,
        true,
        1,
        FIRST,
        List.of(new OwnedRange(KeyRange.ALL, 0)),
        EpochRecord.INITIAL.witness(),
        VOTERS);
  }

  @Test
  void repeatsARestartWhoseReplacementHasFailed() {
    NodeRef lostEarlier = new NodeRef(9, "lost");
    List<GroupPlacement> restarting =
        List.of(
            GROUP.withRestart(new GroupRestart(1_000, 4, List.of(FIRST), List.of(lostEarlier))));
    List<ReplicaState> leader =
        List.of(
            new ReplicaState(
                FIRST,
                1,
                true,
                EpochRecord.INITIAL,
                null,
                new LogSummary(5, 100, List.of(FIRST), false, 0)));
    assertThat(RestartPlan.of(restarting, Set.copyOf(VOTERS), leader).groups()).isEmpty();

    GroupRestart next =
        RestartPlan.of(restarting, Set.of(FIRST, THIRD), leader).groups().getFirst().restart();

    assertThat(next.lostNodes()).containsExactly(lostEarlier, SECOND);
    assertThat(next.firstEpoch()).isGreaterThan(1_000);
  }

  private static RestartPlan createPlan(Set<NodeRef> liveNodes, ReplicaState... replicas) {
    return RestartPlan.of(List.of(GROUP), liveNodes, List.of(replicas));
  }

  private static ReplicaState createFollower(NodeRef node, LogSummary log) {
    return new ReplicaState(node, 1, false, EpochRecord.INITIAL, null, log);
  }
}
