package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced resume has lost the groups and volumes that three added storage nodes still hold. */
class ResumedPlacementTest extends PlannerFixture {
  private ClusterMap backup;
  private ClusterMap lostMap;

  @BeforeEach
  void addStorageNodesAfterBackup() {
    formCluster(3, 3);
    backup = cluster.getMap();
    cluster.addStorageNodes(3, 3);
    cluster.runUntilSteady();
    lostMap = cluster.getMap();
  }

  @Test
  void newGroupsHaveNoLostId() {
    cluster.resumeWithMap(backup);
    cluster.runUntilSteady();

    assertThat(listAddedGroupIds(cluster.getMap()))
        .hasSize(3)
        .doesNotContainAnyElementsOf(listAddedGroupIds(lostMap));
  }

  @Test
  void createsNoGroupWhileTheOwnersOfRangesAreUnknown() {
    cluster.resumeWithMap(backup);
    List.of(1, 2).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.DOWN));
    cluster.addStorageNodes(3, 3);
    cluster.runStep();

    assertThat(listAddedGroupIds(cluster.getMap())).isEmpty();
  }

  @Test
  void reopensLostGroupsIfARangeHasNoOwner() {
    resumeWithUnownedRange();
    cluster.runUntilSteady();

    assertThat(listAddedGroupIds(cluster.getMap())).isEqualTo(listAddedGroupIds(lostMap));
  }

  @Test
  @ExpectedFailure("The planner does not know which nodes have the replicas of a lost group")
  void reopensLostGroupsOnlyOnTheirReplicas() {
    resumeWithUnownedRange();
    List.of(4, 5, 6).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.DOWN));
    cluster.addStorageNodes(3, 3);
    cluster.runStep();

    assertThat(listAddedGroupIds(cluster.getMap()))
        .doesNotContainAnyElementsOf(listAddedGroupIds(lostMap));
  }

  @Test
  void newVolumesOutrankTheLostMembershipVersions() {
    int lostVersion =
        lostMap.volumes().stream().mapToInt(Volume::membershipVersion).max().orElseThrow();
    cluster.resumeWithMap(backup);
    cluster.runUntilSteady();

    assertThat(cluster.getMap().volumes())
        .hasSizeGreaterThan(backup.volumes().size())
        .allMatch(volume -> volume.membershipVersion() > lostVersion);
  }

  /** The first group has given its range to a lost one. */
  private void resumeWithUnownedRange() {
    List<GroupPlacement> groups = new ArrayList<>(backup.groups());
    GroupPlacement first = groups.getFirst();
    groups.set(
        0, new GroupPlacement(first.id(), first.initialVoters(), List.of(), first.replicas(), 0));
    cluster.resumeWithMap(new ClusterMap(0, backup.nodes(), groups, backup.volumes()));
  }

  private List<Integer> listAddedGroupIds(ClusterMap map) {
    return map.groups().stream().skip(backup.groups().size()).map(GroupPlacement::id).toList();
  }
}
