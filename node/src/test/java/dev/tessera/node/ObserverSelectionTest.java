package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ObserverSelectionTest {
  @Test
  void spreadsSixObserversPerNodeOverLiveWitnessesAndGateways() {
    List<NodeInfo> nodes = new ArrayList<>();
    for (NodeInfo.Role role : NodeInfo.Role.values()) {
      for (int index = 0; index < 20; index++) {
        boolean live = index < 10;
        NodeRef ref = new NodeRef(nodes.size() + 1, role + "-" + live + "-" + index);
        nodes.add(new NodeInfo(ref, ref.address(), role, "zone", "", live, false));
      }
    }
    Map<String, Integer> reportCounts = new HashMap<>();
    for (int index = 0; index < 1000; index++) {
      List<String> addresses = ObserverSelection.selectAddresses("storage-" + index, nodes);
      assertThat(addresses).hasSize(6).allMatch(each -> each.matches("(WITNESS|GATEWAY)-true-."));
      addresses.forEach(address -> reportCounts.merge(address, 1, Integer::sum));
    }
    assertThat(reportCounts.values()).hasSize(20).allMatch(count -> count > 200 && count < 400);
  }
}
