package dev.tessera.metadata.leader.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.term.GroupCaller;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A range copy between two real state machines, whose commits take virtual time. */
class RangeCopyTest implements RpcClient {
  private static final int COMMIT_MILLIS = 100;
  private static final int MAX_ROUND_COUNT = 500;
  private static final int DESTINATION_ID = 2;
  private static final int OBJECT_BYTES = 64 << 10;
  private static final int OBJECTS_PER_MIB = (1 << 20) / OBJECT_BYTES;
  private static final NodeRef SELF = new NodeRef(1, "node");
  private static final KeyRange RANGE = KeyRange.ofBucket(TestGroup.BUCKET_ID);

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup source = new TestGroup();
  private final TestGroup destination = new TestGroup(new KeyRange[0]);
  private int wireVersion = MoveRpc.SEGMENT_EXPORT_VERSION;
  private final LeaderTerm term = createTerm();
  private IntSupplier drawChunkMillis = () -> COMMIT_MILLIS;
  private RangeCopy copy;
  private int pendingCallCount;
  private int maxPendingCallCount;
  private int rejectedChunkCount;
  private int roundCount;
  private boolean isDestinationDown;

  @Test
  void copiesSeveralMebibytesForEachCommit() {
    writeObjects("old/", 40 * OBJECTS_PER_MIB);

    assertThat(runCopy(/* isUrgent= */ true, _ -> {})).isCompleted();

    assertThat(roundCount).isLessThan(15);
    assertRowsMove();
  }

  @Test
  void sendsOneChunkAtATimeUnlessItIsUrgent() {
    writeObjects("old/", 8 * OBJECTS_PER_MIB);

    assertThat(runCopy(/* isUrgent= */ false, _ -> {})).isCompleted();

    assertThat(maxPendingCallCount).isOne();
    assertRowsMove();
  }

  @Test
  void queuesFewChunksAtADestinationThatAppliesThemSlowly() {
    drawChunkMillis = () -> 3 * COMMIT_MILLIS * pendingCallCount;
    writeObjects("old/", 8 * OBJECTS_PER_MIB);

    assertThat(runCopy(/* isUrgent= */ true, _ -> {})).isCompleted();

    assertThat(maxPendingCallCount).isLessThan(3);
  }

  @Test
  void sendsAChunkAgainThatHasOvertakenAnother() {
    Random random = new Random(1);
    drawChunkMillis = () -> random.nextInt(1, COMMIT_MILLIS);
    writeObjects("old/", 12 * OBJECTS_PER_MIB);

    assertThat(runCopy(/* isUrgent= */ true, _ -> {})).isCompleted();

    assertThat(rejectedChunkCount).isPositive();
    assertRowsMove();
  }

  @ParameterizedTest
  @CsvSource({"10, true", "1000, false"})
  void outlastsOnlyABriefOutageOfTheDestination(int outageRoundCount, boolean completes) {
    writeObjects("old/", 20 * OBJECTS_PER_MIB);

    CompletableFuture<Empty> copied =
        runCopy(
            /* isUrgent= */ true,
            round -> isDestinationDown = round >= 2 && round < 2 + outageRoundCount);

    assertThat(copied).isDone();
    assertThat(copied.isCompletedExceptionally()).isNotEqualTo(completes);
    if (completes) {
      assertRowsMove();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void throttlesAppendsThatOutrunTheCopy(boolean isUrgent) {
    writeObjects("a/", 8 * OBJECTS_PER_MIB);
    List<Integer> pausedRounds = new ArrayList<>();

    CompletableFuture<Empty> copied =
        runCopy(
            isUrgent,
            round -> {
              if (copy.isPausingWrites()) {
                pausedRounds.add(round);
              } else {
                writeObjects("log/" + (1_000 + round), 6 * OBJECTS_PER_MIB);
              }
            });

    assertThat(copied).isCompleted();
    assertThat(pausedRounds).isNotEmpty();
    assertRowsMove();
  }

  @Test
  void failsAndResumesTheWritesIfTheirPauseDoesNotSuffice() {
    drawChunkMillis = () -> 4_000;
    writeObjects("a/", 1);

    CompletableFuture<Empty> copied =
        runCopy(
            /* isUrgent= */ true,
            _ -> {
              if (!copy.isPausingWrites()) {
                writeObjects("hot/", 4 * OBJECTS_PER_MIB);
              }
            });

    assertThat(copied).isCompletedExceptionally();
    assertThat(roundCount).isLessThan(20);
    assertThat(copy.isPausingWrites()).isFalse();
  }

  @Test
  void doesNotThrottleWritesThatTheCopyOutruns() {
    writeObjects("old/", 40 * OBJECTS_PER_MIB);

    CompletableFuture<Empty> copied =
        runCopy(
            /* isUrgent= */ true,
            round -> {
              writeObjects("new/" + round + "/", OBJECTS_PER_MIB / 2);
              assertThat(copy.isPausingWrites()).isFalse();
            });

    assertThat(copied).isCompleted();
    assertRowsMove();
  }

  @Test
  void copiesALongTailBeforeTheSeal() {
    drawChunkMillis = () -> 3 * COMMIT_MILLIS;
    writeObjects("old/", 1);

    CompletableFuture<Empty> copied =
        runCopy(
            /* isUrgent= */ true,
            round -> writeObjects("new/", round == 2 ? 3 * OBJECTS_PER_MIB : 0));

    assertThat(copied).isCompleted();
    assertThat(destination.listRows(RANGE)).hasSameSizeAs(source.listRows(RANGE));
  }

  @Test
  void sendsTheTailWithOneCommit() {
    assertThat(runCopy(/* isUrgent= */ false, _ -> {})).isCompleted();
    writeObjects("key", 3 * OBJECTS_PER_MIB);
    source.apply(new GroupCommand.Seal());

    CompletableFuture<?> copied = copy.copyTail();
    scheduler.advanceClock(COMMIT_MILLIS + 1);

    assertThat(copied).isCompleted();
    assertThat(destination.listRows(RANGE)).isEqualTo(source.listRows(RANGE));
  }

  @Test
  void moveThatCannotFinishDoesNotBlockOtherMoves() {
    drawChunkMillis = () -> 4_000;
    writeObjects("a/", 1);
    RangeMover mover = new RangeMover(term, null, null);
    runRounds(
        mover.moveRange(RANGE, DESTINATION_ID, /* isUrgent= */ true),
        _ -> {
          if (!mover.isPausingWrites()) {
            writeObjects("hot/", 4 * OBJECTS_PER_MIB);
          }
        });

    CompletableFuture<Empty> nextMove =
        mover.moveRange(
            KeyRange.ofBucket(TestGroup.BUCKET_ID + 1), DESTINATION_ID, /* isUrgent= */ true);

    assertThat(nextMove).isNotCompletedExceptionally();
  }

  @Test
  void startsNoMoveUntilAnUpgradeIsFinalized() {
    wireVersion--;

    assertThat(
            new RangeMover(term, null, null).moveRange(RANGE, DESTINATION_ID, /* isUrgent= */ true))
        .isCompletedExceptionally();
    scheduler.advanceClock(10 * COMMIT_MILLIS);
    assertThat(source.getState().moves().isMoving()).isFalse();
  }

  @Override
  @SuppressWarnings("unchecked") // The copy calls only the import methods.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    GroupCommand command =
        request instanceof MoveRpc.ImportChunkRequest chunk
            ? GroupCommand.CODEC.decode(chunk.entry())
            : ((MoveRpc.ImportRequest) request).command();
    CompletableFuture<R> response = new CompletableFuture<>();
    maxPendingCallCount = Math.max(maxPendingCallCount, ++pendingCallCount);
    scheduler.schedule(
        command instanceof GroupCommand.ImportChunk ? drawChunkMillis.getAsInt() : COMMIT_MILLIS,
        () -> {
          pendingCallCount--;
          if (isDestinationDown) {
            response.completeExceptionally(new RpcException(RpcException.Code.UNAVAILABLE, "down"));
          } else if (destination.apply(command).accepted()) {
            response.complete((R) Empty.INSTANCE);
          } else {
            rejectedChunkCount++;
            response.completeExceptionally(new RpcException(RpcException.Code.INVALID, "rejected"));
          }
        });
    return response;
  }

  private CompletableFuture<Empty> runCopy(boolean isUrgent, IntConsumer load) {
    MoveState.Outgoing move =
        source.apply(new GroupCommand.StartMove(DESTINATION_ID, RANGE)).state().moves().outgoing();
    copy = new RangeCopy(term, new GroupCaller(term, DESTINATION_ID), move, isUrgent);
    CompletableFuture<Empty> copied = copy.copyInBackground();
    runRounds(copied, load);
    return copied;
  }

  /** Runs {@code load} once for each commit, at most {@code MAX_ROUND_COUNT} times. */
  private void runRounds(CompletableFuture<?> operation, IntConsumer load) {
    scheduler.advanceClock(1);
    for (; roundCount < MAX_ROUND_COUNT && !operation.isDone(); roundCount++) {
      load.accept(roundCount);
      scheduler.advanceClock(COMMIT_MILLIS);
    }
  }

  private void assertRowsMove() {
    source.apply(new GroupCommand.Seal());
    CompletableFuture<?> copied = copy.copyTail();
    runRounds(copied, _ -> {});
    assertThat(copied).isCompleted();
    assertThat(destination.listRows(RANGE).equals(source.listRows(RANGE))).isTrue();
  }

  private void writeObjects(String prefix, int count) {
    String etag = roundCount + "e".repeat(OBJECT_BYTES);
    for (int index = 0; index < count; index++) {
      source.write(TestGroup.createPut(prefix + index, etag));
    }
  }

  /** Returns the log of a group with one voter. */
  @SuppressWarnings("unchecked")
  private ReplicatedLog<ApplyResult> createLog() {
    return (ReplicatedLog<ApplyResult>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "propose" -> commitEntry((byte[]) arguments[0]);
                  case "getVoters" -> List.of(SELF);
                  case "isUnverifiedCopy" -> false;
                  default -> throw new UnsupportedOperationException("method=" + method.getName());
                });
  }

  private CompletableFuture<ApplyResult> commitEntry(byte[] entry) {
    CompletableFuture<ApplyResult> result = new CompletableFuture<>();
    scheduler.schedule(
        COMMIT_MILLIS, () -> result.complete(source.apply(GroupCommand.CODEC.decode(entry))));
    return result;
  }

  private LeaderTerm createTerm() {
    GroupPlacement placement =
        new GroupPlacement(DESTINATION_ID, List.of(), List.of(), List.of(SELF), 0);
    NodeContext node =
        new NodeContext(
            SELF,
            scheduler,
            this,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.DEFAULT,
            () -> new ClusterMap(1, List.of(), List.of(placement), List.of(), wireVersion),
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    return new LeaderTerm(1, 1, node, createLog(), source.getMachine());
  }
}
