package dev.tessera.gateway.blob;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteTargetsTest implements RpcClient {
  private final List<NodeRef> nodes =
      IntStream.rangeClosed(1, 3).mapToObj(id -> new NodeRef(id, "node" + id)).toList();
  private String suspectedAddress = "";

  @Test
  void writesTwoCopiesOnceAFullNodeIsSuspected() {
    VirtualScheduler scheduler = new VirtualScheduler();
    ClusterMap map =
        new ClusterMap(1, List.of(), List.of(), List.of(new Volume(1, 1, nodes, true)));
    VolumeDirectory directory = new VolumeDirectory(() -> map);
    WriteTargets health = new WriteTargets(scheduler, this, directory);
    VolumeSelector selector =
        new VolumeSelector(scheduler, directory, health, new SplittableRandom(1));
    health.reportRejection(nodes.getLast(), PeerState.FULL);
    assertThat(selector.isFull()).isTrue();

    suspectedAddress = nodes.getLast().address();
    scheduler.advanceClock(2 * HedgePolicy.MAX_RETRY_DELAY_MILLIS);
    assertThat(selector.isFull()).isFalse();
    assertThat(selector.selectTarget().nodes()).isEqualTo(nodes.subList(0, 2));
  }

  @Override
  public FailureDetector getFailureDetector() {
    return address -> address.equals(suspectedAddress);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return new CompletableFuture<>();
  }
}
