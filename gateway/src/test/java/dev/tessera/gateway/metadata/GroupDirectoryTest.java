package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.VirtualScheduler;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupDirectoryTest implements RpcClient {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Map<String, Integer> pollCounts = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"3, 40", "6, 40", "12, 20", "24, 10", "96, 10"})
  void pollsLargerClustersLessOftenButEveryNodeEachSecond(int nodeCount, int expectedPollCount) {
    List<GroupPlacement> groups = new ArrayList<>();
    for (int firstId = 1; firstId <= nodeCount; firstId += 3) {
      List<NodeRef> replicas =
          IntStream.range(firstId, firstId + 3)
              .mapToObj(id -> new NodeRef(id, "node" + id))
              .toList();
      groups.add(new GroupPlacement(firstId, replicas, List.of(), replicas, 0));
    }
    ClusterMap map = new ClusterMap(1, List.of(), groups, List.of());
    new GroupDirectory(scheduler, this, () -> map, () -> completedFuture(Empty.INSTANCE)).start();
    scheduler.advanceClock(100);
    assertThat(pollCounts).hasSize(nodeCount);

    pollCounts.clear();
    scheduler.advanceClock(10_000);

    assertThat(pollCounts).hasSize(nodeCount);
    assertThat(pollCounts.values()).containsOnly(expectedPollCount);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    pollCounts.merge(address, 1, Integer::sum);
    CompletableFuture<R> result = new CompletableFuture<>();
    scheduler.execute(() ->
        result.completeExceptionally(new RpcException(RpcException.Code.UNAVAILABLE, "No groups")));
    return result;
  }
}
