package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica with a full disk makes its group refuse writes, so it moves to a node with room. */
class FullGroupHostTest extends PlannerFixture {
  @ParameterizedTest
  @CsvSource({"4,4", "5,5", "6,3", "6,6", "7,3", "9,3", "12,4"})
  void movesGroupsOffAFullNodeAndBackOnceItHasRoom(int nodeCount, int zoneCount) {
    formCluster(nodeCount, zoneCount);
    cluster.storage.capacities.put(2, 0L);
    cluster.runUntilSteady();
    assertThat(countGroups(2)).isZero();

    cluster.storage.capacities.remove(2);
    cluster.runUntilSteady();
    assertThat(countGroups(2)).isPositive();
  }

  @Test
  void movesNoGroupBackToANodeWithoutRoomForItsLog() {
    formCluster(4, 4);
    cluster.storage.capacities.put(2, 0L);
    cluster.runUntilSteady();

    cluster.storage.capacities.remove(2);
    cluster.storage.freeBytes.put(2, 40L << 20);
    cluster.runUntilSteady();
    assertThat(countGroups(2)).isZero();
  }

  @Test
  void movesNoGroupBetweenFullNodes() {
    formCluster(5, 5);
    IntStream.rangeClosed(1, 5).forEach(nodeId -> cluster.storage.capacities.put(nodeId, 0L));
    var groups = cluster.getMap().groups();
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups()).isEqualTo(groups);
  }

  @Test
  void exchangesFullDestinationOfADrain() {
    formCluster(3, 3);
    cluster.storage.keepsVoters = true;
    int fullId = cluster.addNode(Role.STORAGE, "zone0");
    cluster.storage.capacities.put(fullId, 0L);
    cluster.startDraining(1);
    cluster.runUntilSteady();
    assertThat(countGroups(fullId)).isPositive();

    int emptyId = cluster.addNode(Role.STORAGE, "zone0");
    cluster.runUntilSteady();
    assertThat(countGroups(fullId)).isZero();
    assertThat(countGroups(emptyId)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesGroupsOffAFullMetadataDiskAndBackOnceItHasRoom(boolean isMetadataOnly) {
    formCluster(3, 3);
    int nodeId = cluster.addNode(Role.STORAGE, "zone3");
    if (isMetadataOnly) {
      cluster.storage.metadataOnlyNodeIds.add(nodeId);
    }
    cluster.runUntilSteady();
    assertThat(countGroups(nodeId)).isPositive();

    cluster.storage.metadataFreeBytes.put(nodeId, 0L);
    cluster.runUntilSteady();
    assertThat(countGroups(nodeId)).isZero();

    cluster.storage.metadataFreeBytes.put(nodeId, 40L << 20);
    cluster.runUntilSteady();
    assertThat(countGroups(nodeId)).isZero();

    cluster.storage.metadataFreeBytes.remove(nodeId);
    cluster.runUntilSteady();
    assertThat(countGroups(nodeId)).isPositive();
  }

  private long countGroups(int nodeId) {
    return cluster.getMap().groups().stream()
        .filter(group -> group.replicas().stream().anyMatch(replica -> replica.id() == nodeId))
        .count();
  }
}
