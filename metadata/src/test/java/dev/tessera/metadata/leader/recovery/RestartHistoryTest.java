package dev.tessera.metadata.leader.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.MoveState.MoveId;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Real state machines make random moves, lose the ends of their logs, and restart together. */
class RestartHistoryTest {
  private static final int SEED_COUNT = 3_000;
  private static final int GROUP_COUNT = 4;
  private static final int FIRST_RESTART_EPOCH = 1_000;
  private static final NodeRef NODE = new NodeRef(1, "node");
  private static final List<KeyRange> RANGES =
      List.of(
          new KeyRange(ObjectKey.MIN, ObjectKey.of(1, "")),
          new KeyRange(ObjectKey.of(1, ""), ObjectKey.of(2, "")),
          new KeyRange(ObjectKey.of(2, ""), ObjectKey.MAX));

  private final ObjectRowCache rowCache = new ObjectRowCache(64 << 10, Arena.ofAuto());
  private Random random;
  private List<Group> groups;
  private int stepCount;
  private boolean hasSequences = true;
  private boolean hasOperator;
  private boolean hasAcceptedDisks;
  private int choiceCount;

  @Test
  void givesEachRangeToItsLatestSurvivingOwner() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(runHistory(seed, GROUP_COUNT)).as("seed=%d", seed).isTrue();
    }
  }

  @Test
  void givesEachRangeToItsLatestSurvivingOwnerAfterAcceptedDisks() {
    hasAcceptedDisks = true;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(runHistory(seed, GROUP_COUNT)).as("seed=%d", seed).isTrue();
    }
  }

  @Test
  void ordersAllClaimsOfTwoGroupsBeforeWireVersion3() {
    hasSequences = false;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(runHistory(seed, 2)).as("seed=%d", seed).isTrue();
    }
  }

  @Test
  void neverErasesTheLatestOwnerBeforeWireVersion3() {
    hasSequences = false;
    long finishedCount =
        IntStream.range(0, SEED_COUNT).filter(seed -> runHistory(seed, GROUP_COUNT)).count();
    assertThat(finishedCount).isGreaterThan(SEED_COUNT / 2);
  }

  /** The operator chooses the latest owner if it is offered, and otherwise at random. */
  @Test
  void finishesEveryRestartBeforeWireVersion3WithAnOperator() {
    hasSequences = false;
    hasOperator = true;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(runHistory(seed, GROUP_COUNT)).as("seed=%d", seed).isTrue();
    }
    assertThat(choiceCount).isPositive();
  }

  /** Returns false if the restart waits because the order of two claims is unknown. */
  private boolean runHistory(int seed, int groupCount) {
    random = new Random(seed);
    groups = IntStream.rangeClosed(1, groupCount).mapToObj(Group::new).toList();
    int firstOwnerId = drawGroup().id;
    groups.forEach(group ->
        group.changeEpoch(
            new RangeChange.Initialize(group.id == firstOwnerId ? RANGES : List.of())));
    for (int count = random.nextInt(150); count > 0; count--) {
      advanceMove(drawGroup());
    }
    groups.stream().filter(_ -> random.nextInt(3) > 0).forEach(Group::loseEndOfLog);
    List<Integer> expectedOwnerIds = RANGES.stream().map(this::findLatestOwnerId).toList();

    if (!restartGroups(expectedOwnerIds)) {
      for (int index = 0; index < RANGES.size(); index++) {
        int ownerId = expectedOwnerIds.get(index);
        assertThat(ownerId == 0 || groups.get(ownerId - 1).ownsRange(RANGES.get(index)))
            .as("seed=%d index=%d", seed, index)
            .isTrue();
      }
      return false;
    }
    for (int count = 0; count < 2; count++) {
      groups.stream()
          .filter(group -> group.getMoves().outgoing() != null)
          .forEach(this::finishMove);
    }

    for (int index = 0; index < RANGES.size(); index++) {
      KeyRange range = RANGES.get(index);
      List<Integer> ownerIds =
          groups.stream().filter(group -> group.ownsRange(range)).map(group -> group.id).toList();
      assertThat(ownerIds).as("seed=%d index=%d", seed, index).hasSize(1);
      if (expectedOwnerIds.get(index) != 0) {
        assertThat(ownerIds.getFirst())
            .as("seed=%d index=%d", seed, index)
            .isEqualTo(expectedOwnerIds.get(index));
      }
    }
    for (Group group : groups) {
      if (group.restarts && hasSequences) {
        assertNewMoveNumberIsUnused(group);
      }
    }
    return true;
  }

  private void assertNewMoveNumberIsUnused(Group source) {
    for (KeyRange range : RANGES) {
      if (source.apply(new GroupCommand.StartMove(0, range))) {
        MoveId id = new MoveId(source.id, source.getMoves().outgoing().number());
        assertThat(groups).noneMatch(group -> group.getMoves().hasSeen(id));
      }
    }
  }

  /** Returns 0 if no group owns {@code range}, or if an unfinished handoff may be later. */
  private int findLatestOwnerId(KeyRange range) {
    Group latest =
        groups.stream()
            .filter(group -> group.ownsRange(range) || group.hasHandedOff(range))
            .max(Comparator.comparingInt(group -> group.entries.getLast().step))
            .orElse(null);
    return latest == null || groups.stream().anyMatch(group -> group.hasHandedOff(range))
        ? 0
        : latest.id;
  }

  /** Takes the next step of the outgoing move of {@code source}. */
  private void advanceMove(Group source) {
    MoveState.Outgoing move = source.getMoves().outgoing();
    if (move == null) {
      int destinationId = drawGroup().id;
      if (destinationId != source.id) {
        source.apply(
            new GroupCommand.StartMove(destinationId, RANGES.get(random.nextInt(RANGES.size()))));
      }
      return;
    }
    Group destination = groups.get(move.destinationGroupId() - 1);
    MoveId id = new MoveId(source.id, move.number());
    if (move.phase() != MoveState.Phase.COPYING) {
      finishMove(source);
    } else if (destination.getMoves().isImporting(id)) {
      source.changeEpoch(new RangeChange.HandOff(move.number()));
    } else if (!destination.apply(new GroupCommand.BeginImport(id, move.range()))) {
      source.apply(new GroupCommand.AbortMove(move.number()));
    }
  }

  private void finishMove(Group source) {
    MoveState.Outgoing move = source.getMoves().outgoing();
    Group destination = groups.get(move.destinationGroupId() - 1);
    MoveId id = new MoveId(source.id, move.number());
    if (!destination.getMoves().isImporting(id)) {
      destination.apply(new GroupCommand.AbortImport(id));
      source.apply(new GroupCommand.FinishMove(move.number()));
    } else if (move.phase() == MoveState.Phase.HANDED_OFF) {
      destination.changeEpoch(
          new RangeChange.Adopt(
              id, 0, List.of(), hasSequences ? source.getMoves().sequence() + 1 : 0));
    } else {
      destination.apply(new GroupCommand.AbortImport(id));
    }
  }

  /** Each group decides on its own survey, and opens its epoch at any later time. */
  private boolean restartGroups(List<Integer> expectedOwnerIds) {
    List<Group> pending = new ArrayList<>(groups.stream().filter(group -> group.restarts).toList());
    boolean isOrderUnknown = false;
    for (int attemptCount = 0; !pending.isEmpty(); attemptCount++) {
      if (attemptCount == 1_000) {
        assertThat(isOrderUnknown).isTrue();
        return false;
      }
      Group group = pending.get(random.nextInt(pending.size()));
      if (group.decision != null) {
        group.openEpoch(FIRST_RESTART_EPOCH, group.decision);
        pending.remove(group);
        continue;
      }
      List<GroupPlacement> placements = groups.stream().map(Group::toPlacement).toList();
      group.acknowledgeChoices(RestartRanges.countChoices(placements));
      List<ReplicaState> survey = groups.stream().map(Group::toReport).toList();
      GroupState state = group.machine.getState();
      try {
        RangeChange.Replace change =
            RestartRanges.decideRanges(group.id, state, placements, survey, survey);
        group.decision =
            new RangeChange.Replace(
                change.ranges(),
                change.dropsIncoming(),
                hasSequences ? RestartRanges.computeNextSequence(state, survey) : 0);
      } catch (RpcException wait) {
        if (!hasSequences && wait.getMessage().contains("erases nothing")) {
          isOrderUnknown = true;
          if (hasOperator) {
            chooseKeeper(RestartRanges.findConflict(placements, survey), expectedOwnerIds);
          }
        } else {
          assertThat(wait).hasMessageFindingMatch("unclaimed range|has acknowledged choiceCount");
        }
      }
    }
    return true;
  }

  private void chooseKeeper(RestartRanges.Conflict conflict, List<Integer> expectedOwnerIds) {
    List<Integer> ownerIds =
        IntStream.range(0, RANGES.size())
            .filter(index -> RANGES.get(index).overlaps(conflict.range()))
            .mapToObj(expectedOwnerIds::get)
            .toList();
    GroupPlacement keeper =
        conflict.groups().stream()
            .filter(group -> ownerIds.contains(group.id()))
            .findAny()
            .orElseGet(() -> conflict.groups().get(random.nextInt(2)));
    groups.get(conflict.getOtherGroup(keeper).id() - 1).yieldedRanges.add(conflict.range());
    choiceCount++;
  }

  private Group drawGroup() {
    return groups.get(random.nextInt(groups.size()));
  }

  private record Entry(int step, GroupCommand command) {}

  private final class Group implements GroupStateMachine.Listener {
    final int id;
    final List<Entry> entries = new ArrayList<>();
    final List<KeyRange> yieldedRanges = new ArrayList<>();
    GroupStateMachine machine;
    boolean restarts;
    int survivingEntryCount;
    RangeChange.Replace decision;

    Group(int id) {
      this.id = id;
      replayLog();
    }

    boolean apply(GroupCommand command) {
      entries.add(new Entry(++stepCount, command));
      return machine.apply(entries.size(), 1, GroupCommand.CODEC.encode(command)).accepted();
    }

    void acknowledgeChoices(int count) {
      if (count > getMoves().choiceCount()) {
        apply(new GroupCommand.AcknowledgeChoices(count));
      }
    }

    void changeEpoch(RangeChange change) {
      openEpoch(machine.getState().record().epoch() + 1, change);
    }

    void openEpoch(int epoch, RangeChange change) {
      apply(new GroupCommand.Seal());
      WitnessIdentity witness = new WitnessIdentity(NODE, 1);
      assertThat(apply(new GroupCommand.Open(epoch, NODE, witness, List.of(NODE), change)))
          .isTrue();
    }

    /** Keeps at least the two entries of the first epoch. */
    void loseEndOfLog() {
      entries.subList(random.nextInt(2, entries.size() + 1), entries.size()).clear();
      restarts = true;
      survivingEntryCount = entries.size();
      replayLog();
    }

    private void replayLog() {
      machine = new GroupStateMachine(this, rowCache);
      machine.restore(new InMemoryKeyValueStore());
      for (int index = 0; index < entries.size(); index++) {
        machine.apply(index + 1, 1, GroupCommand.CODEC.encode(entries.get(index).command));
      }
    }

    MoveState getMoves() {
      return machine.getState().moves();
    }

    boolean ownsRange(KeyRange range) {
      return machine.getState().record().ownsRange(range);
    }

    boolean hasHandedOff(KeyRange range) {
      MoveState.Outgoing move = getMoves().outgoing();
      return move != null
          && move.phase() == MoveState.Phase.HANDED_OFF
          && move.range().equals(range);
    }

    GroupPlacement toPlacement() {
      GroupRestart restart =
          restarts && !hasAcceptedDisks
              ? new GroupRestart(
                  FIRST_RESTART_EPOCH, 1, List.of(NODE), List.of(), List.copyOf(yieldedRanges))
              : null;
      return new GroupPlacement(id, List.of(), List.of(), List.of(NODE), 0, restart);
    }

    ReplicaState toReport() {
      return new ReplicaState(
          NODE,
          id,
          true,
          machine.getState().record(),
          getMoves().outgoing(),
          new LogSummary(1, entries.size(), List.of(), false, 0),
          getMoves(),
          survivingEntryCount + 1,
          restarts
              && hasAcceptedDisks
              && machine.getState().record().epoch() < FIRST_RESTART_EPOCH);
    }

    @Override
    public void onApplied(GroupState state) {}

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}
  }
}
