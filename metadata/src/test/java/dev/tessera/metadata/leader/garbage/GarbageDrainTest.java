package dev.tessera.metadata.leader.garbage;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.blob.BlobRpc.DeleteBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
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
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's deletion of blobs in virtual time. */
class GarbageDrainTest implements RpcClient {
  private static final List<NodeRef> REPLICAS = List.of(new NodeRef(1, "node"));
  private static final int TICK_MILLIS = 100;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private long clockMillis;
  private long deletionMillis;
  private CompletableFuture<Empty> readIndex = completedFuture(Empty.INSTANCE);
  private GroupRestart restart;
  private long acceptanceNumber;
  private DeleteBlobs deletion;
  private long mapVersion = 1;
  private int volumeId = 1;
  private boolean isTrimProposed;

  @ParameterizedTest
  @ValueSource(ints = {3, 256})
  void deletesABlobTenSecondsAfterItsObject(int groupCount) {
    new GarbageDrain(createTerm(groupCount)).start();
    deleteObject();

    advanceClocks(30_000);

    assertThat(deletionMillis - 1_000).isBetween(10_000L, 10_500L);
  }

  @Test
  void deletesNothingWithoutARecentConfirmationOfLeadership() {
    readIndex = new CompletableFuture<>();
    new GarbageDrain(createTerm(3)).start();
    deleteObject();
    advanceClocks(30_000);
    assertThat(deletionMillis).isZero();

    // The responses waited in the sockets of a paused process.
    CompletableFuture<Empty> outdatedReadIndex = readIndex;
    readIndex = new CompletableFuture<>();
    outdatedReadIndex.complete(Empty.INSTANCE);
    advanceClocks(1_000);
    assertThat(deletionMillis).isZero();

    readIndex.complete(Empty.INSTANCE);
    advanceClocks(1_000);
    assertThat(deletionMillis).isPositive();
  }

  @Test
  void deletesNothingInAnEpochThatARestartReplaces() {
    restart = new GroupRestart(GroupRestart.SKIPPED_EPOCH_COUNT, 1, REPLICAS, List.of());
    new GarbageDrain(createTerm(3)).start();
    deleteObject();

    advanceClocks(30_000);

    assertThat(deletionMillis).isZero();
  }

  @Test
  void sendsTheAcceptanceNumberFromBeforeTheConfirmation() {
    readIndex = new CompletableFuture<>();
    acceptanceNumber = 7;
    new GarbageDrain(createTerm(3)).start();
    deleteObject();
    advanceClocks(12_000);

    acceptanceNumber = 8;
    readIndex.complete(Empty.INSTANCE);
    advanceClocks(TICK_MILLIS);

    assertThat(deletion.acceptanceNumber()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsAVolumeThatTheMapLacksOnlyAfterAResume(boolean resumed) {
    mapVersion += resumed ? ResumedVersions.RESUME_VERSION_GAP : 0;
    volumeId = 2;
    new GarbageDrain(createTerm(3)).start();
    deleteObject();

    advanceClocks(12_000);

    assertThat(isTrimProposed).isEqualTo(resumed);
  }

  private void deleteObject() {
    advanceClocks(1_000);
    group.write(new Mutation.PutObject(createKey("key"), createObject("etag", 1), Condition.NONE));
    group.write(new Mutation.DeleteObject(createKey("key"), Condition.NONE));
  }

  /** Never responds, so the drain sends one deletion. */
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    deletionMillis = clockMillis;
    deletion = (DeleteBlobs) request;
    return new CompletableFuture<>();
  }

  private void advanceClocks(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += TICK_MILLIS) {
      clockMillis += TICK_MILLIS;
      group.apply(new GroupCommand.Tick(clockMillis));
      scheduler.advanceClock(TICK_MILLIS);
    }
  }

  private ClusterMap createMap(int groupCount) {
    List<GroupPlacement> groups =
        IntStream.rangeClosed(1, groupCount)
            .mapToObj(id ->
                new GroupPlacement(
                    id, REPLICAS, List.of(), REPLICAS, 0, restart, acceptanceNumber, List.of()))
            .toList();
    return new ClusterMap(
        mapVersion,
        List.of(),
        groups,
        List.of(new Volume(volumeId, 1, REPLICAS, true)),
        WireVersions.VERSION_3);
  }

  private LeaderTerm createTerm(int groupCount) {
    NodeContext node =
        new NodeContext(
            REPLICAS.getFirst(),
            scheduler,
            this,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.DEFAULT,
            () -> createMap(groupCount),
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    return new LeaderTerm(1, 1, node, createLog(), group.getMachine());
  }

  @SuppressWarnings("unchecked")
  private ReplicatedLog<ApplyResult> createLog() {
    return (ReplicatedLog<ApplyResult>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "awaitReadIndex" -> readIndex;
                  case "propose" -> {
                    isTrimProposed = true;
                    yield new CompletableFuture<>();
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
