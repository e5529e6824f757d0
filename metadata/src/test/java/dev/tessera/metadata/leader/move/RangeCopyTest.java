package dev.tessera.metadata.leader.move;

import static java.util.concurrent.CompletableFuture.completedFuture;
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
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A range copy from the real state machine, while SDK calls add rows behind its scan. */
class RangeCopyTest implements RpcClient {
  private static final int CALLS_PER_CHUNK = 1_000;
  private static final int LOADED_CHUNK_COUNT = 20;
  private static final int HOT_KEY_COUNT = 2_049;
  private static final int MAX_ROUND_COUNT = 500;
  private static final int DESTINATION_ID = 2;
  private static final KeyRange RANGE = KeyRange.ofBucket(TestGroup.BUCKET_ID);

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private final RangeCopy copy = createCopy(this);

  /** The rows that were written during the copy, and that the destination lacks. */
  private final Set<ByteBuffer> unsentRows = new HashSet<>();

  private int maxUnsentCount;
  private int chunkCount;
  private long nextCallHash = 1;

  @Test
  void boundsTheDirtyRowsDuringTheScanOfCalls() {
    for (int batchCount = 0; batchCount < 10; batchCount++) {
      writeCalls("z".repeat(500));
    }

    CompletableFuture<Empty> copied = copy.copyInBackground();
    scheduler.advanceClock(1);

    assertThat(copied).isCompleted();
    assertThat(chunkCount).isEqualTo(LOADED_CHUNK_COUNT);
    assertThat(maxUnsentCount).isLessThan(5 * CALLS_PER_CHUNK);
  }

  @Test
  void finishesWhileEachRoundHasMoreWritesThanAChunk() {
    HotKeyLoad load = new HotKeyLoad();
    RangeCopy loadedCopy = createCopy(load);

    CompletableFuture<Empty> copied = loadedCopy.copyInBackground();
    load.runRounds(copied, loadedCopy::trackWrites);

    assertThat(copied).isCompleted();
  }

  @Test
  void moveThatCannotFinishDoesNotBlockOtherMoves() {
    HotKeyLoad load = new HotKeyLoad();
    RangeMover mover = new RangeMover(createTerm(load), null);
    load.runRounds(mover.moveRange(RANGE, DESTINATION_ID), mover::trackWrites);

    CompletableFuture<Empty> nextMove =
        mover.moveRange(KeyRange.ofBucket(TestGroup.BUCKET_ID + 1), DESTINATION_ID);

    assertThat(nextMove).isNotCompletedExceptionally();
  }

  @Test
  void throttlesWritesThatOutrunTheCopy() {
    DelayedDestination destination = new DelayedDestination();

    CompletableFuture<Empty> copied =
        destination.runCopy(round -> {
          if (!destination.copy.isPausingWrites()) {
            destination.trackDeletions(round + "/", 5_000);
          }
        });

    assertThat(copied).isCompleted();
  }

  @Test
  void failsAndResumesTheWritesIfTheirPauseDoesNotSuffice() {
    DelayedDestination destination = new DelayedDestination();

    CompletableFuture<Empty> copied =
        destination.runCopy(_ -> destination.trackDeletions("hot/", 30_000));

    assertThat(copied).isCompletedExceptionally();
    assertThat(destination.copy.isPausingWrites()).isFalse();
  }

  @Test
  void doesNotThrottleWritesThatTheCopyOutruns() {
    DelayedDestination destination = new DelayedDestination();

    CompletableFuture<Empty> copied =
        destination.runCopy(round -> {
          destination.trackDeletions(round + "/", round == 1 ? 100_000 : 1_000);
          assertThat(destination.copy.isPausingWrites()).isFalse();
        });

    assertThat(copied).isCompleted();
  }

  @Test
  void endsTheScanOfCallsWhileEachRoundAppendsOne() {
    DelayedDestination destination = new DelayedDestination();

    CompletableFuture<Empty> copied =
        destination.runCopy(round ->
            destination.copy.trackWrites(List.of(), writeCalls("log/" + (1_000 + round), 1)));

    assertThat(copied).isCompleted();
  }

  @Test
  void sendsTheKeysAndRowsOfTheTailInOneChunk() {
    DelayedDestination destination = new DelayedDestination();
    assertThat(destination.runCopy(_ -> {})).isCompleted();
    destination.trackDeletions("key", 1);
    destination.copy.trackWrites(List.of(), writeCalls("key", 1));

    CompletableFuture<Empty> copied = destination.copy.copyTail();
    destination.runRounds(copied, round -> assertThat(round).isZero());

    assertThat(copied).isCompleted();
  }

  /** A destination that answers each call after 100 ms. */
  private final class DelayedDestination implements RpcClient {
    final RangeCopy copy = createCopy(this);

    @Override
    @SuppressWarnings("unchecked") // The copy calls only the import method.
    public <Q, R> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      CompletableFuture<R> response = new CompletableFuture<>();
      scheduler.schedule(100, () -> response.complete((R) Empty.INSTANCE));
      return response;
    }

    CompletableFuture<Empty> runCopy(IntConsumer load) {
      CompletableFuture<Empty> copied = copy.copyInBackground();
      runRounds(copied, load);
      return copied;
    }

    /** Runs {@code load} once during each call, for at most {@code MAX_ROUND_COUNT} calls. */
    void runRounds(CompletableFuture<?> operation, IntConsumer load) {
      scheduler.advanceClock(1);
      for (int round = 0; round < MAX_ROUND_COUNT && !operation.isDone(); round++) {
        load.accept(round);
        scheduler.advanceClock(100);
      }
    }

    void trackDeletions(String prefix, int keyCount) {
      copy.trackWrites(
          List.of(
              new WriteRequest(1, new WriteRequest.Id(1, 1), 0, createDeletions(prefix, keyCount))),
          group.apply(new GroupCommand.Tick(0, 0)));
    }
  }

  private static List<Mutation> createDeletions(String prefix, int keyCount) {
    return IntStream.range(0, keyCount)
        .<Mutation>mapToObj(
            index -> new Mutation.DeleteObject(TestGroup.createKey(prefix + index), Condition.NONE))
        .toList();
  }

  /** A destination that answers each call after one write to each hot key of the source. */
  private final class HotKeyLoad implements RpcClient {
    private final Queue<Runnable> pendingResponses = new ArrayDeque<>();

    @Override
    @SuppressWarnings("unchecked") // The copy calls only the import method.
    public <Q, R> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      CompletableFuture<R> response = new CompletableFuture<>();
      pendingResponses.add(() -> response.complete((R) Empty.INSTANCE));
      return response;
    }

    /** Returns when {@code operation} is done, or after {@code MAX_ROUND_COUNT} rounds. */
    void runRounds(
        CompletableFuture<?> operation, BiConsumer<List<WriteRequest>, ApplyResult> writeTracker) {
      List<Mutation> mutations = createDeletions("k", HOT_KEY_COUNT);
      WriteRequest request = new WriteRequest(1, new WriteRequest.Id(1, 1), 0, mutations);
      ApplyResult result = group.writeCalls(mutations, List.of());
      scheduler.advanceClock(1);
      for (int round = 0; round < MAX_ROUND_COUNT && !operation.isDone(); round++) {
        writeTracker.accept(List.of(request), result);
        pendingResponses.remove().run();
        scheduler.advanceClock(100);
      }
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The copy calls only the import method.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (((MoveRpc.ImportRequest) request).command() instanceof GroupCommand.ImportChunk chunk
        && chunkCount < LOADED_CHUNK_COUNT) {
      chunk.chunk().rows().forEach(row -> unsentRows.remove(ByteBuffer.wrap(row.key())));
      chunkCount++;
      ApplyResult result = writeCalls("a");
      copy.trackWrites(List.of(), result);
      result.versionRows().forEach(row -> unsentRows.add(ByteBuffer.wrap(row)));
      maxUnsentCount = Math.max(maxUnsentCount, unsentRows.size());
    }
    return completedFuture((R) Empty.INSTANCE);
  }

  private ApplyResult writeCalls(String prefix) {
    return writeCalls(prefix, CALLS_PER_CHUNK);
  }

  private ApplyResult writeCalls(String prefix, int callCount) {
    List<Mutation> mutations = new ArrayList<>();
    List<WriteRequest.Origin> origins = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      long hash = nextCallHash++;
      mutations.add(new Mutation.DeleteObject(TestGroup.createKey(prefix + index), Condition.NONE));
      origins.add(
          new WriteRequest.Origin(0, new Invocation(hash, 1, hash, Invocation.Kind.WRITE), 0));
    }
    return group.writeCalls(mutations, origins);
  }

  private RangeCopy createCopy(RpcClient client) {
    LeaderTerm term = createTerm(client);
    return new RangeCopy(
        term,
        new GroupCaller(term, DESTINATION_ID),
        new MoveState.Outgoing(1, DESTINATION_ID, RANGE, MoveState.Phase.COPYING));
  }

  /** Returns a log that supports only {@code propose}, and applies each entry at once. */
  @SuppressWarnings("unchecked")
  private ReplicatedLog<ApplyResult> createLog() {
    return (ReplicatedLog<ApplyResult>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("propose")) {
                throw new UnsupportedOperationException("method=" + method.getName());
              }
              return completedFuture(group.apply(GroupCommand.CODEC.decode((byte[]) arguments[0])));
            });
  }

  /** Before wire version 3, a copy reads snapshots and needs no log. */
  private LeaderTerm createTerm(RpcClient client) {
    NodeRef self = new NodeRef(1, "node");
    GroupPlacement destination =
        new GroupPlacement(DESTINATION_ID, List.of(), List.of(), List.of(self), 0);
    NodeContext node =
        new NodeContext(
            self,
            scheduler,
            client,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.NONE,
            () ->
                new ClusterMap(
                    1, List.of(), List.of(destination), List.of(), WireVersions.VERSION_3 - 1),
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    return new LeaderTerm(1, 1, node, createLog(), group.getMachine());
  }
}
