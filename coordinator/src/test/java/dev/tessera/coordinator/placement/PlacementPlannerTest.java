package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.Volume;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlacementPlannerTest extends PlannerFixture {
  @Test
  void formsOnlyWithThreeZones() {
    cluster.addStorageNodes(4, 2);
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups()).isEmpty();
    assertThat(cluster.getMap().volumes()).isEmpty();

    cluster.addNode(Role.STORAGE, "zone2");
    cluster.runStep();
    assertThat(cluster.getMap().groups()).extracting(GroupPlacement::id).containsExactly(1, 2, 3);
    assertThat(cluster.getMap().volumes()).hasSize(VolumePlanner.WRITABLE_VOLUMES_PER_REPLICA_SET);
  }

  @Test
  void tilesKeySpaceAndSpreadsLeadersAndWitnesses() {
    cluster.addStorageNodes(3, 3);
    IntStream.range(0, 3).forEach(_ -> cluster.addNode(Role.WITNESS, ""));
    cluster.runStep();

    List<GroupPlacement> groups = cluster.getMap().groups();
    ObjectKey position = ObjectKey.MIN;
    for (GroupPlacement group : groups) {
      KeyRange range = group.initialRanges().getFirst();
      assertThat(range.start()).isEqualTo(position);
      assertThat(range.isEmpty()).isFalse();
      position = range.end();
    }
    assertThat(position).isEqualTo(ObjectKey.MAX);
    assertThat(groups).extracting(group -> group.replicas().getFirst()).doesNotHaveDuplicates();
    assertThat(groups)
        .extracting(GroupPlacement::preferredWitness)
        .containsExactlyInAnyOrder(4, 5, 6);
    assertThat(cluster.runUntilSteady()).isZero();
  }

  @Test
  void formsCellsWithOneWitnessAndOwnVolumes() {
    cluster.addStorageNodes(48, 3);
    IntStream.range(0, 16).forEach(_ -> cluster.addNode(Role.WITNESS, ""));

    assertThat(cluster.runUntilSteady()).isOne();

    assertCells(cluster, 16);
    assertThat(countVolumesOfGroup(cluster, cluster.getMap().groups().getFirst()))
        .isBetween(CellVolumes.VOLUMES_PER_CELL, CellVolumes.VOLUMES_PER_CELL + 1);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void restoresCellsAfterNodesJoinAndFail(int seed) {
    PlannedCluster cluster = new PlannedCluster(seed);
    int zoneCount = seed % 2 == 0 ? 3 : 100;
    for (int count = 0; count < 15; count++) {
      cluster.addStorageNodes(1, zoneCount);
      IntStream.range(0, cluster.random.nextInt(8)).forEach(_ -> cluster.runStep());
    }
    for (int count = 0; count < 5; count++) {
      cluster.addNode(Role.WITNESS, "");
      cluster.runUntilSteady();
    }
    assertCells(cluster, 5);

    NodeInfo failed = cluster.getMap().nodes().get(cluster.random.nextInt(15));
    cluster.setHealth(failed.ref().id(), NodeHealth.FAILED);
    cluster.runUntilSteady();
    cluster.addNode(Role.STORAGE, failed.zone());
    cluster.runUntilSteady();

    assertCells(cluster, 5);
  }

  @Test
  void growsFromThreeToNineAndShrinksToFour() {
    formCluster(3, 3);
    for (int count = 0; count < 6; count++) {
      cluster.addStorageNodes(1, 3);
      cluster.runUntilSteady();
    }
    assertThat(cluster.getMap().groups()).hasSize(9);
    assertThat(cluster.getMap().groups().subList(3, 9))
        .allMatch(group -> group.initialRanges().isEmpty());
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .allSatisfy(node -> {
          assertThat(node.groupCount()).isEqualTo(3);
          assertThat(node.liveBytes()).isBetween(3 * GIGABYTE, 5 * GIGABYTE);
        });

    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      assertThat(cluster.findRejectionReason(nodeId)).isEmpty();
      cluster.startDraining(nodeId);
      cluster.runUntilSteady();
    }
    assertThat(cluster.getStatus().nodes().subList(0, 5)).allMatch(NodeStatus::isDrained);
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .extracting(NodeStatus::liveBytes)
        .containsExactly(6 * GIGABYTE, 12 * GIGABYTE, 12 * GIGABYTE, 6 * GIGABYTE);
    assertThat(cluster.findRejectionReason(7)).get().asString().contains("fewer than 3 zones");
  }

  @Test
  void rejectsDecommissionWithoutSpace() {
    formCluster(3, 3);
    cluster.storage.capacities.put(cluster.addNode(Role.STORAGE, "zone0"), 5 * GIGABYTE);
    cluster.runUntilSteady();
    assertThat(cluster.findRejectionReason(1)).get().asString().contains("has space");
  }

  @Test
  void balancesNoGroupOntoAFullNode() {
    formCluster(3, 3);
    int fullId = cluster.addNode(Role.STORAGE, "zone0");
    cluster.storage.capacities.put(fullId, 0L);
    cluster.runUntilSteady();

    assertThat(cluster.getMap().groups())
        .flatExtracting(GroupPlacement::replicas)
        .noneMatch(replica -> replica.id() == fullId);
  }

  @Test
  void balancesInProportionToCapacity() {
    formCluster(3, 3);
    cluster.storage.capacities.put(
        cluster.addNode(Role.STORAGE, "zone0"), 3 * StorageModel.CAPACITY_BYTES);
    cluster.runUntilSteady();
    assertThat(cluster.getStatus().nodes().getLast().liveBytes())
        .isBetween(8 * GIGABYTE, 9 * GIGABYTE);
  }

  @Test
  void keepsReplicasOfNodeThatIsOnlyDown() {
    formCluster(6, 3);
    cluster.setHealth(1, NodeHealth.DOWN);
    assertThat(cluster.runUntilSteady()).isZero();
    assertThat(cluster.getStatus().volumes().degradedCount()).isEqualTo(12);
  }

  @Test
  void repairsWipedNodeWithBoundedCopiesAndKeepsVolumesWritable() {
    formCluster(3, 3);
    cluster.setHealth(1, NodeHealth.SUPERSEDED);
    cluster.addNode(Role.STORAGE, "zone0");
    for (int step = 0; step < 20; step++) {
      cluster.runStep();
      assertThat(cluster.getMap().volumes().stream().filter(volume -> !volume.writable()))
          .hasSizeLessThanOrEqualTo(VolumePlanner.MAX_COPIES_PER_NODE);
    }
    assertThat(cluster.getMap().nodes())
        .extracting(node -> node.ref().id())
        .containsExactly(2, 3, 4);
    assertRedundant(cluster);
  }

  @Test
  void keepsTwoFailedReplicasUntilOperatorGivesOneUp() {
    formCluster(3, 3);
    cluster.setHealth(1, NodeHealth.SUPERSEDED);
    cluster.setHealth(2, NodeHealth.SUPERSEDED);
    cluster.addStorageNodes(2, 3);
    cluster.runUntilSteady();

    assertThat(cluster.getStatus().volumes())
        .isEqualTo(new ClusterStatus.VolumeSummary(0, 0, 12, 0, 0));
    assertThat(cluster.getMap().volumes().stream().filter(Volume::writable)).hasSize(12);
    assertThat(cluster.getMap().groups())
        .allMatch(group -> group.replicas().equals(group.initialVoters()));

    cluster.startDraining(1);
    cluster.runUntilSteady();
    assertThat(cluster.getMap().volumes()).allMatch(volume -> volume.replicas().size() == 3);
  }

  @Test
  void returnsMoveToSourceWhenDestinationFails() {
    formCluster(3, 3);
    int destinationId = cluster.addNode(Role.STORAGE, "zone0");
    assertThat(cluster.runStep()).hasAtLeastOneElementOfType(StateChange.PutVolume.class);
    cluster.setHealth(destinationId, NodeHealth.FAILED);
    cluster.runUntilSteady();
    assertThat(cluster.getMap().nodes()).hasSize(3);
    assertRedundant(cluster);
  }

  @Test
  void returnsMoveToSourceWhenDestinationFillsUp() {
    formCluster(3, 3);
    int destinationId = cluster.addNode(Role.STORAGE, "zone0");
    assertThat(cluster.runStep()).hasAtLeastOneElementOfType(StateChange.PutVolume.class);
    cluster.storage.capacities.put(destinationId, 0L);
    cluster.runUntilSteady();
    assertThat(cluster.getStatus().nodes().getLast().volumeCount()).isZero();
    assertRedundant(cluster);
  }

  @Test
  void balancesWhenEveryNodeIsItsOwnZone() {
    formCluster(3, 100);
    cluster.addStorageNodes(6, 100);
    cluster.runUntilSteady();
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .extracting(NodeStatus::liveBytes)
        .containsOnly(4 * GIGABYTE);

    IntStream.rangeClosed(1, 5).forEach(cluster::startDraining);
    cluster.runUntilSteady();
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .allSatisfy(node -> assertThat(node.liveBytes()).isBetween(8 * GIGABYTE, 10 * GIGABYTE))
        .allSatisfy(node -> assertThat(node.groupCount()).isBetween(6, 7));
  }

  @Test
  void reportsFullRedundancyDuringPlannedMoves() {
    formCluster(3, 3);
    cluster.addStorageNodes(3, 3);
    for (int step = 0; step < 30; step++) {
      cluster.runStep();
      assertThat(cluster.getStatus().volumes().degradedCount()).isZero();
    }
    assertThat(cluster.getMap().volumes()).hasSize(24);
  }

  @Test
  void keepsWritableVolumesEvenWhenDataCannotBe() {
    formCluster(3, 100);
    cluster.addStorageNodes(5, 100);
    cluster.runUntilSteady();
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .allSatisfy(node -> assertThat(node.volumeCount()).isBetween(8, 10));
  }

  @Test
  void movesNoVolumeForTheNoiseOfWrites() {
    cluster.addStorageNodes(96, 3);
    cluster.runUntilSteady();
    int volumeCount = cluster.getMap().volumes().size();
    for (int step = 0; step < 200; step++) {
      for (int write = 0; write < 16; write++) {
        cluster.storage.volumeBytes.merge(
            cluster.random.nextInt(1, volumeCount + 1), 20_000_000L, Long::sum);
      }
      assertThat(cluster.runStep()).isEmpty();
    }
  }

  @Test
  void movesVolumesWhenUtilizationsDifferAndCountsDoNot() {
    formCluster(6, 3);
    cluster.getMap().volumes().stream()
        .filter(volume -> volume.replicas().stream().anyMatch(node -> node.id() == 1))
        .forEach(volume -> cluster.storage.volumeBytes.put(volume.id(), 400 * GIGABYTE));
    cluster.runUntilSteady();
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .allSatisfy(
            node -> assertThat(node.liveBytes()).isBetween(2_000 * GIGABYTE, 2_900 * GIGABYTE));
  }

  @Test
  void replacesFullVolumes() {
    formCluster(3, 3);
    cluster.storage.volumeBytes.put(1, VolumePlanner.MAX_VOLUME_BYTES);
    cluster.runUntilSteady();
    assertThat(cluster.getMap().volumes()).hasSize(13);
    assertThat(cluster.getMap().volumes().getFirst().writable()).isFalse();
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void restoresRedundancyAfterRandomChanges(int seed) {
    PlannedCluster cluster = new PlannedCluster(seed);
    Random random = cluster.random;
    int zoneCount = random.nextInt(3, 6);
    cluster.addStorageNodes(zoneCount, zoneCount);
    cluster.runUntilSteady();
    for (int round = 0; round < 30; round++) {
      cluster.fillVolumes(() -> random.nextLong(GIGABYTE));
      List<NodeStatus> nodes = cluster.getAvailableNodes(Role.STORAGE);
      NodeInfo node = nodes.get(random.nextInt(nodes.size())).info();
      int nodeId = node.ref().id();
      switch (random.nextInt(4)) {
        case 0 -> cluster.addStorageNodes(1, zoneCount);
        case 1 -> {
          if (cluster.findRejectionReason(nodeId).isEmpty()) {
            cluster.startDraining(nodeId);
          }
        }
        case 2 -> {
          cluster.setHealth(nodeId, NodeHealth.DOWN);
          IntStream.range(0, random.nextInt(5)).forEach(_ -> cluster.runStep());
          cluster.setHealth(nodeId, NodeHealth.LIVE);
        }
        default -> {
          cluster.setHealth(nodeId, NodeHealth.SUPERSEDED);
          cluster.addNode(Role.STORAGE, node.zone());
          cluster.runUntilSteady();
        }
      }
      IntStream.range(0, random.nextInt(4)).forEach(_ -> cluster.runStep());
    }
    cluster.runUntilSteady();
    assertRedundant(cluster);
    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.health() == NodeHealth.LIVE);
    assertThat(cluster.getStatus().nodes())
        .allMatch(node -> node.isDrained() == node.info().draining());
  }

  @Test
  void repairsFromManySourcesWithThousandNodesAndThirtyThousandVolumes() {
    cluster.addStorageNodes(1_000, 10);
    while (cluster.getMap().volumes().size() < 30_000) {
      cluster.fillVolumes(() -> VolumePlanner.MAX_VOLUME_BYTES);
      cluster.runStep();
    }
    cluster.runUntilSteady();
    assertThat(cluster.getMap().groups()).hasSize(GroupPlanner.MAX_GROUP_COUNT);
    assertThat(cluster.getStatus().nodes())
        .allMatch(node -> node.volumeCount() >= 85 && node.volumeCount() <= 120);

    int volumeCount = cluster.getStatus().nodes().getFirst().volumeCount();
    cluster.setHealth(1, NodeHealth.FAILED);
    cluster.runStep();
    List<Volume> repairs =
        cluster.getMap().volumes().stream().filter(volume -> volume.replicas().size() > 3).toList();
    assertThat(repairs).hasSizeGreaterThan(volumeCount * 9 / 10);
    assertThat(repairs.stream().flatMap(volume -> volume.replicas().stream()).distinct())
        .hasSizeGreaterThan(2 * volumeCount);

    cluster.runUntilSteady();
    assertThat(cluster.getMap().nodes()).hasSize(999);
    assertRedundant(cluster);
  }

  private static void assertCells(PlannedCluster cluster, int cellCount) {
    List<GroupPlacement> groups = cluster.getMap().groups();
    assertThat(
            groups.stream()
                .collect(Collectors.groupingBy(group -> Set.copyOf(group.replicas())))
                .values())
        .hasSize(cellCount)
        .allSatisfy(cell ->
            assertThat(cell)
                .hasSize(3)
                .allMatch(group -> group.preferredWitness() == cell.getFirst().preferredWitness()));
    assertThat(groups).extracting(group -> group.replicas().getFirst()).doesNotHaveDuplicates();
    assertThat(groups.stream().map(GroupPlacement::preferredWitness).distinct()).hasSize(cellCount);
    assertThat(groups).allMatch(group -> countVolumesOfGroup(cluster, group) > 0);
  }

  private static int countVolumesOfGroup(PlannedCluster cluster, GroupPlacement group) {
    return (int)
        cluster.getMap().volumes().stream()
            .filter(volume -> volume.writable() && volume.replicas().containsAll(group.replicas()))
            .count();
  }

  private static void assertRedundant(PlannedCluster cluster) {
    ClusterStatus status = cluster.getStatus();
    assertThat(status.degradedGroupCount()).isZero();
    assertThat(status.volumes()).isEqualTo(new ClusterStatus.VolumeSummary(0, 0, 0, 0, 0));
    assertThat(status.map().volumes()).allMatch(volume -> volume.replicas().size() == 3);
  }
}
