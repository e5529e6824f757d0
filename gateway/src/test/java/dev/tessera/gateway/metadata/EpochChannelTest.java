package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.VirtualScheduler;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochChannelTest implements RpcClient {
  private static final NodeRef REPLICA = new NodeRef(1, "replica");
  private static final EpochRecord RECORD =
      new EpochRecord(
          0,
          false,
          1,
          REPLICA,
          List.of(),
          new WitnessIdentity(new NodeRef(2, "witness"), 1),
          List.of(REPLICA));

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final EpochChannel channel =
      new EpochChannel(
          1,
          RECORD,
          new GroupCalls(
              scheduler,
              this,
              new GroupDirectory(
                  scheduler, this, () -> ClusterMap.EMPTY, () -> completedFuture(Empty.INSTANCE))),
          new MetadataCache(1 << 20, Arena.ofAuto(), new SimpleMeterRegistry()));
  private long replicaLatencyMillis;
  private long lastTimeoutMillis;
  private int refillCount;

  @ParameterizedTest
  @ValueSource(ints = {500, 3_000})
  void getsResultsFromASlowReplicaAndThenReturnsToTheShortTimeout(int latencyMillis) {
    replicaLatencyMillis = latencyMillis;
    channel.requestRefill(new RepeatingReader());
    scheduler.advanceClock(30_000);
    assertThat(refillCount).isGreaterThanOrEqualTo(27_000 / latencyMillis);

    replicaLatencyMillis = 10;
    scheduler.advanceClock(5_000);
    assertThat(lastTimeoutMillis).isEqualTo(400);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new CompletableFuture<>();
    scheduler.schedule(
        timeoutMillis,
        () ->
            result.completeExceptionally(
                new RpcException(RpcException.Code.TIMEOUT, "No response")));
    if (request instanceof ReadRequest read) {
      assertThat(read.maxWaitMillis()).isLessThan(timeoutMillis);
      lastTimeoutMillis = timeoutMillis;
      byte[] response =
          MetadataRpc.READ
              .responseCodec()
              .encode(new MetadataRpc.ReadResponse(1, List.of(new QueryResult.Absent())));
      scheduler.schedule(
          replicaLatencyMillis, () -> result.complete(method.responseCodec().decode(response)));
    }
    return result;
  }

  /** Asks again after each result or failure. */
  private final class RepeatingReader implements EpochChannel.Reader {
    @Override
    public Query getQuery() {
      return new Query.GetObject(ObjectKey.of(1, "key"));
    }

    @Override
    public long getMinVersion() {
      return 0;
    }

    @Override
    public void onValidated(long marker, long through) {}

    @Override
    public void onRefilled(CacheEntry entry) {
      refillCount++;
      channel.requestRefill(this);
    }

    @Override
    public void onFailure() {
      channel.requestRefill(this);
    }
  }
}
