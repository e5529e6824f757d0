package dev.tessera.gateway.blob;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.Bodies;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One volume on three nodes, which respond when the test lets them. Virtual time. */
class LeaderBodyStoreTest implements RpcClient {
  private static final List<NodeRef> NODES =
      IntStream.rangeClosed(1, 3).mapToObj(id -> new NodeRef(id, "node" + id)).toList();
  private static final EpochRecord GROUP =
      new EpochRecord(
          1,
          false,
          1,
          NODES.getFirst(),
          List.of(),
          new WitnessIdentity(NODES.getFirst(), 1),
          NODES);
  private static final ClusterMap MAP =
      new ClusterMap(
          1, List.of(), List.of(), List.of(new Volume(1, 1, NODES, true)), Bodies.WIRE_VERSION);

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<CompletableFuture<Object>> responses = new ArrayList<>();
  private final LeaderBodyStore store =
      new LeaderBodyStore(
          scheduler, this, new SplittableRandom(1), () -> MAP, () -> 0, new SimpleMeterRegistry());

  @Test
  void sharesOneBatchAmongRequestsAndWaitsForAllReplicas() {
    CompletableFuture<List<BlobRef>> first = storeBodies(2, 2_000);
    CompletableFuture<List<BlobRef>> second = storeBodies(1, 3_000);
    scheduler.advanceClock(1);
    assertThat(responses).hasSize(3);

    acknowledgeWrite();
    acknowledgeWrite();
    assertThat(first).isNotDone();
    acknowledgeWrite();

    assertThat(first.resultNow()).extracting(BlobRef::length).containsExactly(2_000, 2_000);
    assertThat(second.resultNow()).extracting(BlobRef::length).containsExactly(3_000);
  }

  @Test
  void failsARequestWhoseNodesAreSlow() {
    CompletableFuture<List<BlobRef>> result = storeBodies(1, 2_000);

    scheduler.advanceClock(LeaderBodyStore.TIMEOUT_MILLIS + 1);

    assertThat(RpcException.hasCode(result.exceptionNow(), RpcException.Code.TIMEOUT)).isTrue();
  }

  @Test
  void refusesBodiesWhileTooManyBytesWait() {
    storeBodies(
        (int) (LeaderBodyStore.MAX_PENDING_BYTES / Bodies.MAX_LENGTH) + 1, Bodies.MAX_LENGTH);
    assertThat(storeBodies(1, 2_000)).isCompletedExceptionally();

    for (scheduler.advanceClock(1); !responses.isEmpty(); scheduler.advanceClock(1)) {
      acknowledgeWrite();
    }

    assertThat(storeBodies(1, 2_000)).isNotDone();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    responses.add(new CompletableFuture<>());
    return (CompletableFuture<R>) responses.getLast();
  }

  private CompletableFuture<List<BlobRef>> storeBodies(int count, int length) {
    return store.storeBodies(Collections.nCopies(count, new byte[length]), GROUP, false);
  }

  private void acknowledgeWrite() {
    responses.removeFirst().complete(new BlobRpc.WriteResult(BlobRpc.WriteStatus.STORED, 0));
  }
}
