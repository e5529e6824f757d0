package dev.tessera.metadata.leader;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.ObjectRowCache;
import dev.tessera.metadata.state.ReadLimits;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @ValueSource(ints = {3, 256})
  void deletesABlobTenSecondsAfterItsObject(int groupCount) {
    new GarbageDrain(createTerm(groupCount)).start();
    advanceClocks(1_000);
    group.write(new Mutation.PutObject(createKey("key"), createObject("etag", 1), Condition.NONE));
    group.write(new Mutation.DeleteObject(createKey("key"), Condition.NONE));

    advanceClocks(30_000);

    assertThat(deletionMillis - 1_000).isBetween(10_000L, 10_500L);
  }

  /** Never responds, so the drain sends one deletion. */
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    deletionMillis = clockMillis;
    return new CompletableFuture<>();
  }

  private void advanceClocks(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += TICK_MILLIS) {
      clockMillis += TICK_MILLIS;
      group.apply(new GroupCommand.Tick(clockMillis));
      scheduler.advanceClock(TICK_MILLIS);
    }
  }

  private LeaderTerm createTerm(int groupCount) {
    List<GroupPlacement> groups =
        IntStream.rangeClosed(1, groupCount)
            .mapToObj(id -> new GroupPlacement(id, REPLICAS, List.of(), REPLICAS, 0, null))
            .toList();
    ClusterMap map =
        new ClusterMap(1, List.of(), groups, List.of(new Volume(1, 1, REPLICAS, true)));
    NodeContext node =
        new NodeContext(
            REPLICAS.getFirst(),
            scheduler,
            this,
            Runnable::run,
            new ObjectRowCache(64 << 10, Arena.ofAuto()),
            ReadLimits.NONE,
            () -> map,
            () -> Instant.EPOCH,
            new SplittableRandom(1),
            new SimpleMeterRegistry());
    return new LeaderTerm(1, 1, node, null, group.getMachine());
  }
}
