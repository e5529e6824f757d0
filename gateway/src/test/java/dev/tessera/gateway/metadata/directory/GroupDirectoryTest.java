package dev.tessera.gateway.metadata.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupDirectoryTest implements RpcClient {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Map<String, List<Long>> pollTimes = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"3, 48", "6, 32", "12, 16", "24, 8", "96, 8"})
  void pollsLargerClustersLessOftenButEveryGroupEachSecond(int nodeCount, int expectedPollCount) {
    ClusterMap map = createMap(nodeCount);
    new GroupDirectory(scheduler, this, () -> map, () -> completedFuture(Empty.INSTANCE)).start();
    scheduler.advanceClock(100);
    assertThat(pollTimes).hasSize(nodeCount);

    pollTimes.clear();
    scheduler.advanceClock(12_000);

    assertThat(pollTimes.values())
        .hasSize(nodeCount)
        .allMatch(times -> times.size() == expectedPollCount);
    for (GroupPlacement group : map.groups()) {
      List<Long> times =
          group.replicas().stream()
              .flatMap(replica -> pollTimes.get(replica.address()).stream())
              .sorted()
              .toList();
      for (int index = 1; index < times.size(); index++) {
        assertThat(times.get(index) - times.get(index - 1)).isLessThanOrEqualTo(1_000);
      }
    }
  }

  /** A gap in the routes during a move makes every waiting request ask for all groups. */
  @Test
  void limitsThePollsOfAllGroupsButNotThoseOfOne() {
    ClusterMap map = createMap(24);
    GroupDirectory directory =
        new GroupDirectory(scheduler, this, () -> map, () -> completedFuture(Empty.INSTANCE));
    for (int count = 0; count < 100; count++) {
      directory.requestRefresh(GroupDirectory.ALL_GROUPS);
      directory.requestRefresh(1);
      scheduler.advanceClock(10);
    }

    assertThat(pollTimes.get("node0")).hasSizeBetween(99, 101);
    assertThat(pollTimes.get("node23")).hasSizeBetween(25, 26);
  }

  private static ClusterMap createMap(int nodeCount) {
    List<NodeInfo> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(id ->
                new NodeInfo(
                    new NodeRef(id, "node" + id),
                    "",
                    NodeInfo.Role.STORAGE,
                    "zone" + id % 3,
                    "",
                    true,
                    false))
            .toList();
    List<GroupPlacement> groups = new ArrayList<>();
    for (int firstId = 0; firstId < nodeCount; firstId += 3) {
      List<NodeRef> replicas =
          nodes.subList(firstId, firstId + 3).stream().map(NodeInfo::ref).toList();
      groups.add(new GroupPlacement(firstId + 1, replicas, List.of(), replicas, 0));
    }
    return new ClusterMap(1, nodes, groups, List.of());
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    pollTimes.computeIfAbsent(address, _ -> new ArrayList<>()).add(scheduler.getMillis());
    CompletableFuture<R> result = new CompletableFuture<>();
    scheduler.execute(() ->
        result.completeExceptionally(new RpcException(RpcException.Code.UNAVAILABLE, "No groups")));
    return result;
  }
}
