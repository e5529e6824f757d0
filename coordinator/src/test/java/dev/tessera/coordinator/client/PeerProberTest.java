package dev.tessera.coordinator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerProberTest {
  @ParameterizedTest
  @CsvSource({"100, 750, 35", "2, 750, 753", "48, 20, 23"})
  void dividesTheBlobNodesAmongTheGateways(int gatewayCount, int blobNodeCount, int peerCount) {
    int storageCount = 3 + blobNodeCount;
    List<NodeInfo> nodes =
        IntStream.range(0, storageCount + gatewayCount)
            .mapToObj(id -> createNode(id, id < storageCount ? Role.STORAGE : Role.GATEWAY))
            .toList();
    List<NodeRef> replicas = nodes.subList(0, 3).stream().map(NodeInfo::ref).toList();
    ClusterMap map =
        new ClusterMap(
            1, nodes, List.of(new GroupPlacement(1, replicas, List.of(), replicas, 0)), List.of());
    Map<String, Integer> proberCounts = new HashMap<>();

    for (NodeInfo gateway : nodes.subList(storageCount, nodes.size())) {
      List<String> addresses = new PeerProber(FailureDetector.NONE, gateway).listPeerAddresses(map);
      assertThat(addresses).hasSize(peerCount).contains("node0", "node1", "node2");
      addresses.forEach(address -> proberCounts.merge(address, 1, Integer::sum));
    }

    assertThat(proberCounts.values())
        .hasSize(storageCount)
        .allMatch(count -> count >= Math.min(3, gatewayCount));
  }

  private static NodeInfo createNode(int id, Role role) {
    return new NodeInfo(new NodeRef(id, "node" + id), "", role, "zone", "", true, false);
  }
}
