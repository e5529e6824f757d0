package dev.tessera.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PoolLayoutTest {
  private static final int GROUP_COUNT = 24;
  private static final int CELL_COUNT = 8;
  private static final int PREFIX_COUNT = 500;

  @Test
  void givesEachMemberOneCellWithinItsZone() {
    ClusterMap map = createMap(createGateways(32, 4));
    Map<Integer, Set<String>> ownersByCell = new HashMap<>();
    for (NodeInfo gateway : map.nodes()) {
      PoolLayout layout = PoolLayout.create(map, gateway.ref().address(), 8);
      for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
        for (int prefix = 0; prefix < 20; prefix++) {
          String owner = findOwner(layout, groupId, prefix);
          assertThat(owner).startsWith(gateway.zone());
          ownersByCell.computeIfAbsent(groupId % CELL_COUNT, _ -> new HashSet<>()).add(owner);
        }
      }
    }

    assertThat(ownersByCell.values()).hasSize(CELL_COUNT).allMatch(owners -> owners.size() == 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 9, 11})
  void dividesTheKeysEvenly(int gatewayCount) {
    ClusterMap map = createMap(createGateways(gatewayCount, 1));
    NodeInfo self = map.nodes().getFirst();
    PoolLayout layout = PoolLayout.create(map, self.ref().address(), 8);
    Map<String, Integer> prefixCounts = new HashMap<>();
    for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
      for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
        prefixCounts.merge(findOwner(layout, groupId, prefix), 1, Integer::sum);
      }
    }

    int meanCount = GROUP_COUNT * PREFIX_COUNT / gatewayCount;
    assertThat(prefixCounts.values())
        .hasSize(gatewayCount)
        .allMatch(count -> Math.abs(count - meanCount) < meanCount / 10);
  }

  @Test
  void keepsTheOtherSharesWhileAMemberIsDeadOrRestarts() {
    List<NodeInfo> gateways = new ArrayList<>(createGateways(8, 1));
    NodeInfo self = gateways.getFirst();
    String address = gateways.get(3).ref().address();
    PoolLayout before = PoolLayout.create(createMap(gateways), self.ref().address(), 8);
    gateways.set(3, gateways.get(3).withState(false, gateways.get(3)));
    PoolLayout dead = PoolLayout.create(createMap(gateways), self.ref().address(), 8);
    gateways.add(createGateway(99, "zone0", address));
    PoolLayout restarted = PoolLayout.create(createMap(gateways), self.ref().address(), 8);

    assertThat(dead.isLive(3)).isFalse();
    assertThat(restarted.isLive(3)).isTrue();
    assertThat(restarted.getMember(3).id()).isEqualTo(99);
    for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
      String owner = findOwner(before, groupId, 0);
      assertThat(findOwner(dead, groupId, 0)).isEqualTo(owner);
      assertThat(findOwner(restarted, groupId, 0)).isEqualTo(owner);
    }
  }

  @Test
  void formsNoPoolWhileItIsOffOrTheUpgradeIsNotFinalized() {
    ClusterMap map = createMap(createGateways(8, 1));
    ClusterMap old =
        new ClusterMap(1, map.nodes(), map.groups(), List.of(), PoolRpc.WIRE_VERSION - 1);
    String address = map.nodes().getFirst().ref().address();

    assertThat(PoolLayout.create(map, address, 8).getMemberCount()).isEqualTo(8);
    assertThat(PoolLayout.create(map, address, 0).getMemberCount()).isZero();
    assertThat(PoolLayout.create(old, address, 8).getMemberCount()).isZero();
    assertThat(PoolLayout.create(map, "unregistered:1", 8).getMemberCount()).isZero();
  }

  @Test
  void followsTheNumberOfGatewaysUnlessPoolsAreOff() {
    AtomicReference<ClusterMap> map = new AtomicReference<>();
    PoolMembership enabled = new PoolMembership(map::get, "zone0-00:1", 16);
    PoolMembership disabled = new PoolMembership(map::get, "zone0-00:1", 0);
    List<Integer> memberCounts = new ArrayList<>();
    for (int gatewayCount : new int[] {1, 8, 64, 96, 56}) {
      map.set(
          new ClusterMap(
              memberCounts.size() + 1,
              createGateways(gatewayCount, 1),
              createMap(List.of()).groups(),
              List.of(),
              PoolRpc.WIRE_VERSION));
      memberCounts.add(enabled.countMembers());
      assertThat(disabled.countMembers()).isZero();
    }

    assertThat(memberCounts).containsExactly(0, 8, 16, 16, 14);
  }

  private static String findOwner(PoolLayout layout, int groupId, int prefix) {
    return layout
        .getMember(layout.findOwnerIndex(groupId, ObjectKey.of(1, "u/" + prefix + "/key")))
        .address();
  }

  static List<NodeInfo> createGateways(int gatewayCount, int zoneCount) {
    return IntStream.range(0, gatewayCount)
        .mapToObj(index -> {
          String zone = "zone" + index % zoneCount;
          return createGateway(index + 1, zone, "%s-%02d:1".formatted(zone, index));
        })
        .toList();
  }

  private static NodeInfo createGateway(int id, String zone, String address) {
    return new NodeInfo(
        new NodeRef(id, address), address, NodeInfo.Role.GATEWAY, zone, "", true, false);
  }

  /** Consecutive groups are in different cells, and each has another preferred leader. */
  static ClusterMap createMap(List<NodeInfo> gateways) {
    List<GroupPlacement> groups = new ArrayList<>();
    for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
      List<NodeRef> replicas = new ArrayList<>();
      for (int step = 0; step < 3; step++) {
        int nodeId = 1_000 + 3 * (groupId % CELL_COUNT) + (groupId / CELL_COUNT + step) % 3;
        replicas.add(new NodeRef(nodeId, "storage" + nodeId));
      }
      groups.add(new GroupPlacement(groupId, replicas, List.of(), replicas, 0));
    }
    return new ClusterMap(1, List.copyOf(gateways), groups, List.of(), PoolRpc.WIRE_VERSION);
  }
}
