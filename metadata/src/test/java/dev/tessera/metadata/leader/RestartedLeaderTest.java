package dev.tessera.metadata.leader;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.metadata.leader.epoch.EpochChange;
import dev.tessera.metadata.leader.epoch.RestartEpoch;
import dev.tessera.metadata.leader.move.LostMoves;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.metadata.leader.move.RangeMover;
import dev.tessera.metadata.leader.recovery.RangeRecovery;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.MajorityClock;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.leader.term.RestartRpc;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.MoveState.MoveId;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc.FenceRequest;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 1 restarts on a real state machine. Group 2 is intact, and owns the later keys. */
class RestartedLeaderTest {
  private static final NodeRef NODE = new NodeRef(1, "node");
  private static final WitnessIdentity WITNESS = new WitnessIdentity(NODE, 1);
  private static final KeyRange OWN = new KeyRange(ObjectKey.MIN, TestGroup.createKey("m"));
  private static final KeyRange OTHER = new KeyRange(OWN.end(), ObjectKey.MAX);
  private static final long RESTART_MILLIS = 9_000_000;
  private static final String DOWN_ADDRESS = "down";
  private static final GroupRestart RESTART = new GroupRestart(100, 1, List.of(NODE), List.of());
  private static final GroupPlacement PLACEMENT =
      new GroupPlacement(1, List.of(), List.of(), List.of(NODE), 0, RESTART);
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          List.of(),
          List.of(PLACEMENT, new GroupPlacement(2, List.of(), List.of(), List.of(NODE), 0)),
          List.of(),
          WireVersions.VERSION_3);
  private static final ClusterMap MAP_WITHOUT_RESTART =
      new ClusterMap(
          1,
          List.of(),
          List.of(
              new GroupPlacement(1, List.of(), List.of(), List.of(NODE), 0),
              MAP.groups().getLast()),
          List.of(),
          WireVersions.VERSION_3);

  private final TestGroup otherGroup = new TestGroup();
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private final ObjectRowCache rowCache = new ObjectRowCache(64 << 10, Arena.ofAuto());
  private final GroupStateMachine machine = new GroupStateMachine(otherGroup, rowCache);
  private final List<GroupCommand> sentCommands = new ArrayList<>();
  private MoveState otherMoves = new MoveState(null, null, List.of());
  private KeyRange otherRange = OTHER;
  private ClusterMap map = MAP;
  private LeaderTerm term;
  private long logIndex;
  private long raftTerm = 1;
  private int fencedEpoch;
  private List<NodeRef> voters = List.of(NODE);
  private long secondClockOffsetMillis;

  @BeforeEach
  void startLeader() {
    machine.restore(store);
    NodeContext node =
        new NodeContext(
            NODE,
            new DirectScheduler(),
            new OtherGroupClient(),
            Runnable::run,
            rowCache,
            ReadLimits.DEFAULT,
            () -> map,
            InstantSource.system(),
            new Random(1),
            new SimpleMeterRegistry());
    term = new LeaderTerm(1, 1, node, createLog(), machine);
    term.propose(new GroupCommand.Seal()).join();
    term.propose(
            new GroupCommand.Open(
                1, NODE, WITNESS, List.of(NODE), new RangeChange.Initialize(List.of(OWN))))
        .join();
  }

  @Test
  void opensWithTheNewestSettingsOfOtherGroups() {
    // The rules of these buckets fill several pages.
    for (long bucketId = 1; bucketId <= BUCKET_ID; bucketId++) {
      BucketSettings settings =
          new BucketSettings(1, BucketSettings.Versioning.ENABLED, true, null, new byte[200 << 10]);
      otherGroup.write(new Mutation.ChangeSettings(ObjectKey.of(bucketId, ""), settings));
    }

    restartGroup();

    for (long bucketId = 1; bucketId <= BUCKET_ID; bucketId++) {
      assertThat(BucketFence.readOpenSettings(store, bucketId).lockEnabled()).isTrue();
    }
  }

  @Test
  void abortsAnImportWhoseStartItHasLost() {
    MoveId id = new MoveId(1, 50);
    otherMoves = new MoveState(null, new MoveState.Incoming(id, OWN, 0), List.of(id));
    restartGroup();

    new RangeMover(term, null, null).resumeMove().join();

    assertThat(sentCommands).containsExactly(new GroupCommand.AbortImport(id));
  }

  @Test
  void keepsTheImportOfItsCurrentMove() {
    restartGroup();
    long number =
        term.propose(new GroupCommand.StartMove(2, OWN)).join().state().moves().outgoing().number();
    MoveId id = new MoveId(1, number);
    otherMoves = new MoveState(null, new MoveState.Incoming(id, OWN, 0), List.of(id));

    new LostMoves(term).abortLostImports().join();

    assertThat(sentCommands).isEmpty();
  }

  @Test
  void acknowledgesAHandOffWhoseImportItHasLost() {
    restartGroup();

    assertThat(
            new RangeMover(term, null, null)
                .adoptRange(new RangeChange.Adopt(new MoveId(2, 50), 0, List.of())))
        .isCompleted();
  }

  @Test
  void recordsLostDatesFromTheEndOfTheSurvivingLog() {
    advanceDateLimit(1_000_000, 1_100_000);

    assertThat(new MajorityClock(term).getDateLimitMillis()).isZero();

    restartGroup();

    assertThat(getLostDates()).containsExactly(new LostDates(OWN, 1_040_000, RESTART_MILLIS));
    assertThat(term.getState().dateLimitMillis()).isEqualTo(RESTART_MILLIS);
  }

  @Test
  void ignoresTheTicksThatADeposedLeaderAppendedAfterItsPauses() {
    advanceDateLimit(1_000_000, 1_100_000);
    advanceDateLimit(5_000_000, 5_002_000);
    advanceDateLimit(8_000_000, 8_002_000);

    restartGroup();

    assertThat(getLostDates()).containsExactly(new LostDates(OWN, 1_040_000, RESTART_MILLIS));
  }

  @Test
  void recordsAllDatesAsLostIfTheClocksAreBehindTheDateLimit() {
    advanceDateLimit(RESTART_MILLIS, RESTART_MILLIS + 100_000);

    restartGroup();

    assertThat(getLostDates()).containsExactly(new LostDates(OWN, 0, RESTART_MILLIS + 100_000));
  }

  @Test
  void recordsLostDatesFromTheTimeOfClocksThatWereSetBack() {
    advanceDateLimit(1_000_000, 1_100_000);
    advanceDateLimit(900_000, 910_000);

    restartGroup();

    assertThat(getLostDates()).containsExactly(new LostDates(OWN, 850_000, RESTART_MILLIS));
  }

  @Test
  @ExpectedFailure(
      value = "Only the lost log shows that the clocks were set back",
      message = "the lost dates")
  void recordsTheDateOfAWriteAfterClocksWereSetBackInTheLostLog() {
    advanceDateLimit(1_000_000, 1_100_000);
    long lostWriteSeconds = 900;

    restartGroup();

    assertThat(getLostDates())
        .as("the lost dates")
        .anyMatch(dates -> dates.containsSecond(lostWriteSeconds));
  }

  @Test
  void recordsAllDatesAsLostForAnIncompleteCopyOfAHandedOffRange() {
    KeyRange moved = new KeyRange(ObjectKey.of(BUCKET_ID + 1, ""), ObjectKey.MAX);
    otherRange = new KeyRange(OTHER.start(), moved.start());
    otherMoves =
        new MoveState(
            new MoveState.Outgoing(50, 1, moved, MoveState.Phase.HANDED_OFF), null, List.of());
    term.propose(new GroupCommand.BeginImport(new MoveId(2, 50), moved)).join();
    advanceDateLimit(1_000_000, 1_100_000);

    restartGroup();

    assertThat(getLostDates()).contains(new LostDates(moved, 0, RESTART_MILLIS));
  }

  @Test
  void opensNoEpochWithADecisionFromBeforeAnOperatorsChoice() {
    term.propose(new GroupCommand.Seal()).join();
    CompletableFuture<WitnessIdentity> witness = new CompletableFuture<>();
    new RestartEpoch(term, PLACEMENT, RESTART).openEpoch(witness);

    GroupPlacement yielder = MAP.groups().getLast().withRestart(RESTART.withYieldedRange(OWN));
    map = new ClusterMap(2, List.of(), List.of(PLACEMENT, yielder), List.of(), MAP.wireVersion());
    witness.complete(WITNESS);

    assertThat(term.getState().record().epoch()).isEqualTo(1);
  }

  @Test
  void opensNoEpochAfterAnAcceptedDiskWithADecisionFromBeforeAnOperatorsChoice() {
    map = MAP_WITHOUT_RESTART;
    acceptDisk();
    CompletableFuture<WitnessIdentity> witness = new CompletableFuture<>();
    CompletableFuture<EpochRecord> opened =
        new EpochChange(term, () -> completedFuture(new RangeChange.Keep())).openNextEpoch(witness);

    GroupPlacement yielder = map.groups().getLast().withYieldedRanges(List.of(OWN));
    map =
        new ClusterMap(
            2, List.of(), List.of(map.groups().getFirst(), yielder), List.of(), map.wireVersion());
    witness.complete(WITNESS);

    assertThat(opened).isCompletedExceptionally();
    assertThat(changeEpoch().epoch()).isEqualTo(1 + EpochChange.ACCEPTANCE_EPOCH_GAP);
  }

  @Test
  void waitsAfterAnAcceptedDiskUntilTheClocksOfTwoRunningVotersAgree() {
    map = MAP_WITHOUT_RESTART;
    voters = List.of(NODE, new NodeRef(2, "second"), new NodeRef(3, DOWN_ADDRESS));
    acceptDisk();
    secondClockOffsetMillis = MajorityClock.MAX_DISAGREEMENT_MILLIS + 1;
    term.propose(new GroupCommand.Seal()).join();

    assertThat(new RangeRecovery(term).decideRanges()).isCompletedExceptionally();

    secondClockOffsetMillis = MajorityClock.MAX_DISAGREEMENT_MILLIS;

    assertThat(new RangeRecovery(term).decideRanges()).isCompleted();
  }

  private void advanceDateLimit(long startMillis, long endMillis) {
    for (long millis = startMillis; millis <= endMillis; millis += 1_000) {
      term.propose(new GroupCommand.Tick(0, millis)).join();
    }
  }

  private List<LostDates> getLostDates() {
    return term.getState().getDates().lostDates();
  }

  /** A returning replica and the gateways may know later epochs than the accepted disk. */
  @Test
  void skipsEpochsAndInvalidatesEntriesOnceAfterAnAcceptedDisk() {
    restartGroup();
    acceptDisk();

    EpochRecord first = changeEpoch();

    assertThat(first.epoch()).isEqualTo(RESTART.firstEpoch() + EpochChange.ACCEPTANCE_EPOCH_GAP);
    assertThat(fencedEpoch).isEqualTo(first.epoch() - 1);
    assertThat(first.ranges())
        .containsExactly(new OwnedRange(OWN, Versions.getOpenVersion(first.epoch())));
    assertThat(changeEpoch().epoch()).isEqualTo(first.epoch() + 1);
  }

  @Test
  void dropsARangeWhoseHandOffAnAcceptedDiskHasLost() {
    map = MAP_WITHOUT_RESTART;
    otherRange = new KeyRange(TestGroup.createKey("c"), ObjectKey.MAX);
    acceptDisk();

    assertThat(changeEpoch().ranges())
        .extracting(OwnedRange::range)
        .containsExactly(new KeyRange(OWN.start(), otherRange.start()));
  }

  @Test
  void takesARangeWhoseAdoptionAnAcceptedDiskHasLost() {
    map = MAP_WITHOUT_RESTART;
    otherRange = new KeyRange(TestGroup.createKey("x"), ObjectKey.MAX);
    acceptDisk();

    assertThat(changeEpoch().ranges())
        .extracting(OwnedRange::range)
        .containsExactly(OWN, new KeyRange(OWN.end(), otherRange.start()));
  }

  @Test
  void abortsAnImportWhoseStartAnAcceptedDiskHasLost() {
    map = MAP_WITHOUT_RESTART;
    MoveId id = new MoveId(1, 50);
    otherMoves = new MoveState(null, new MoveState.Incoming(id, OWN, 0), List.of(id));
    acceptDisk();
    changeEpoch();

    new RangeMover(term, null, null).resumeMove().join();

    assertThat(sentCommands).containsExactly(new GroupCommand.AbortImport(id));
  }

  @Test
  void recordsLostDatesAfterAnAcceptedDisk() {
    map = MAP_WITHOUT_RESTART;
    advanceDateLimit(1_000_000, 1_100_000);
    acceptDisk();

    assertThat(new MajorityClock(term).getDateLimitMillis()).isZero();

    changeEpoch();

    assertThat(getLostDates()).containsExactly(new LostDates(OWN, 1_040_000, RESTART_MILLIS));
  }

  private void acceptDisk() {
    raftTerm = AcceptanceTerms.computeNextTerm(raftTerm, 0);
    term = new LeaderTerm(1, raftTerm, term.getNode(), createLog(), machine);
  }

  private EpochRecord changeEpoch() {
    return new EpochChange(term, () -> completedFuture(new RangeChange.Keep()))
        .openNextEpoch(completedFuture(WITNESS))
        .join();
  }

  private void restartGroup() {
    term.propose(new GroupCommand.Seal()).join();
    assertThat(new RestartEpoch(term, PLACEMENT, RESTART).openEpoch(completedFuture(WITNESS)))
        .isCompletedWithValueMatching(record -> record.epoch() == RESTART.firstEpoch());
  }

  @SuppressWarnings("unchecked")
  private ReplicatedLog<ApplyResult> createLog() {
    return (ReplicatedLog<ApplyResult>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "propose" ->
                      completedFuture(machine.apply(++logIndex, raftTerm, (byte[]) arguments[0]));
                  case "awaitReadIndex" -> completedFuture(Empty.INSTANCE);
                  case "getVoters" -> voters;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private final class OtherGroupClient implements RpcClient {
    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      if (address.equals(DOWN_ADDRESS)) {
        return CompletableFuture.failedFuture(
            new IllegalStateException("address=" + address + " is down"));
      }
      Object response = Empty.INSTANCE;
      if (method.id() == RestartRpc.DESCRIBE_MOVE_HISTORIES.id()) {
        EpochRecord record =
            new EpochRecord(
                1, false, 1, NODE, List.of(new OwnedRange(otherRange, 0)), WITNESS, List.of(NODE));
        LogSummary log = new LogSummary(1, 1, List.of(NODE), false, 0);
        response =
            new RestartRpc.ReplicaStates(
                List.of(
                    new ReplicaState(
                        NODE,
                        1,
                        true,
                        machine.getState().record(),
                        null,
                        log,
                        machine.getState().moves(),
                        0),
                    new ReplicaState(
                        NODE, 2, true, record, otherMoves.outgoing(), log, otherMoves, 0)));
      } else if (method.id() == ReplicaRpc.READ_WALL_CLOCK.id()) {
        response =
            new ReplicaRpc.ClockReading(
                RESTART_MILLIS + (address.equals(NODE.address()) ? 0 : secondClockOffsetMillis));
      } else if (request instanceof RestartRpc.SettingsRequest read) {
        response = SettingsRows.readPage(otherGroup.store, read.range());
      } else if (request instanceof FenceRequest fence) {
        fencedEpoch = fence.epoch();
      } else if (request instanceof MoveRpc.ImportRequest importRequest) {
        sentCommands.add(importRequest.command());
      }
      return completedFuture((R) response);
    }
  }

  private static final class DirectScheduler implements Scheduler {
    @Override
    public long getMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      return () -> {};
    }
  }
}
