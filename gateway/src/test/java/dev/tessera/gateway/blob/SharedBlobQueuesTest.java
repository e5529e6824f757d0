package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedBlobQueuesTest {
  private static final List<NodeRef> NODES =
      List.of(new NodeRef(1, "a"), new NodeRef(2, "b"), new NodeRef(3, "c"));
  private static final ClusterMap MAP =
      new ClusterMap(1, List.of(), List.of(), List.of(new Volume(1, 1, NODES, true)));

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final AtomicInteger uploadGeneration = new AtomicInteger();
  private final List<String> callingLoops = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 32768, shared", "1, 32769, local", "1, 1000000, local", "0, 2000, local"})
  void sharesConnectionsOnlyForShortBlobsOfADelayedGateway(
      long delayMillis, int length, String expectedLoop) {
    BatchPolicy policy = new FixedBatchPolicy(delayMillis * 1_000_000, /* areCallsCheap= */ false);
    BlobClient client =
        new ReplicatedBlobClient(
            createQueues("local", BatchLoop.createLocal(scheduler, policy, metrics)),
            createQueues("shared", BatchLoop.createShared(scheduler, policy, metrics)),
            new BlobCache(0),
            metrics);

    client.writeBlob(Unpooled.wrappedBuffer(new byte[length]));
    client.readBlob(new BlobRef(1, 1, 1, length), 0, length);
    scheduler.advanceClock(5);

    assertThat(callingLoops).hasSize(NODES.size() + 1).containsOnly(expectedLoop);
  }

  private BlobQueues createQueues(String name, BatchLoop loop) {
    RpcClient client =
        new RpcClient() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
            callingLoops.add(name);
            return new CompletableFuture<>();
          }
        };
    return new BlobQueues(
        loop,
        client,
        new SplittableRandom(1),
        new VolumeDirectory(() -> MAP),
        () -> completedFuture(Empty.INSTANCE),
        uploadGeneration,
        metrics);
  }
}
