package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessPlacementTest extends PlannerFixture {
  @Test
  void movesNoShardForLoadThatOneWitnessCarries() {
    formClusterWithTwoWitnesses();
    for (int step = 0; step < 1_000; step++) {
      cluster.witnessLoads.clear();
      cluster.witnessLoads.put(cluster.random.nextInt(1, 7), cluster.random.nextDouble(400_000));
      assertThat(cluster.runStep()).isEmpty();
    }
  }

  @Test
  void separatesBusyShardsAndIgnoresNoise() {
    formClusterWithTwoWitnesses();
    int witnessId = cluster.getMap().groups().getFirst().preferredWitness();
    List<Integer> busyIds =
        cluster.getMap().groups().stream()
            .filter(group -> group.preferredWitness() == witnessId)
            .map(GroupPlacement::id)
            .limit(2)
            .toList();
    busyIds.forEach(id -> cluster.witnessLoads.put(id, 300_000.0));
    assertThat(cluster.runStep()).hasSize(1);
    assertThat(cluster.getMap().groups())
        .filteredOn(group -> busyIds.contains(group.id()))
        .extracting(GroupPlacement::preferredWitness)
        .doesNotHaveDuplicates();
    for (int step = 0; step < 1_000; step++) {
      cluster.witnessLoads.replaceAll((_, _) -> cluster.random.nextDouble(260_000, 600_000));
      assertThat(cluster.runStep()).isEmpty();
    }

    cluster.witnessLoads.clear();
    cluster.runUntilSteady();
    assertThat(cluster.getAvailableNodes(Role.WITNESS))
        .extracting(NodeStatus::groupCount)
        .containsExactly(3, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsWitnessToWhichLeaderFailedOver(int groupIndex) {
    IntStream.range(0, 3).forEach(_ -> cluster.addNode(Role.WITNESS, ""));
    formCluster(3, 3);
    List<GroupPlacement> groups = cluster.getMap().groups();
    int substituteId = groups.get(groupIndex).preferredWitness();
    cluster.setHealth(groups.getFirst().preferredWitness(), NodeHealth.DOWN);
    cluster.storage.witnessIds.put(1, substituteId);
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups().getFirst().preferredWitness()).isEqualTo(substituteId);
  }

  @Test
  void givesTheFirstOfSeveralReturningWitnessesOneShardPerRound() {
    formCluster(24, 3);
    cluster
        .getMap()
        .groups()
        .forEach(
            group -> cluster.storage.witnessIds.put(group.id(), group.replicas().getFirst().id()));
    cluster.runUntilSteady();
    int firstId = cluster.addNode(Role.WITNESS, "");
    cluster.runStep();
    cluster.runStep();
    assertThat(cluster.getMap().groups())
        .filteredOn(group -> group.preferredWitness() == firstId)
        .hasSize(2);

    IntStream.range(0, 3).forEach(_ -> cluster.addNode(Role.WITNESS, ""));
    cluster.runUntilSteady();
    assertThat(cluster.getAvailableNodes(Role.WITNESS))
        .extracting(NodeStatus::groupCount)
        .containsExactly(6, 6, 6, 6);
  }

  @Test
  void reassignsShardsOfDeadWitnessAndForgetsIt() {
    formCluster(3, 3);
    int witnessId = cluster.addNode(Role.WITNESS, "");
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups()).allMatch(group -> group.preferredWitness() == witnessId);
    cluster.setHealth(witnessId, NodeHealth.FAILED);
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups()).allMatch(group -> group.preferredWitness() == 0);
    assertThat(cluster.getMap().nodes()).hasSize(3);
  }
}
