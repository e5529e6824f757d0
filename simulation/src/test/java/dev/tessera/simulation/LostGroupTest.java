package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.metadata.GroupStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LostGroupTest {
  private final Simulator simulator = new Simulator(1, false);
  private final Cluster cluster =
      new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));

  @Test
  void closesAndKeepsTheReplicaOfAGroupThatAResumeHasLost() {
    cluster.start();
    simulator.runFor(8_000);
    StorageNode node = cluster.getGroups().getFirst().getLeader().getNode();
    List<Integer> groupIds = listOpenGroupIds(node);
    Set<String> storedNames = Set.copyOf(node.listGroups());
    int lostId = groupIds.getFirst();
    ClusterMap map = node.getMap();
    node.getUnverifiedGroupNames().addAll(storedNames);

    node.receiveMap(
        new ClusterMap(
            map.version() + ResumedVersions.RESUME_VERSION_GAP,
            map.nodes(),
            map.groups().stream().filter(group -> group.id() != lostId).toList(),
            map.volumes(),
            map.wireVersion()));
    simulator.runFor(3_000);

    assertThat(listOpenGroupIds(node)).isEqualTo(groupIds.subList(1, groupIds.size()));
    assertThat(node.listGroups()).containsAll(storedNames);
    assertThat(node.getGroupHost().getLostGroupIds()).containsExactly(lostId);
    assertThat(node.getUnverifiedGroupNames())
        .hasSize(storedNames.size() - 1)
        .doesNotContain("metadata-" + lostId);
  }

  private static List<Integer> listOpenGroupIds(StorageNode node) {
    return node.getMetadataService().describeGroups().stream()
        .map(GroupStatus::groupId)
        .sorted()
        .toList();
  }
}
