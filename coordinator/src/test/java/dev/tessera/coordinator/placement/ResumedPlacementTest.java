package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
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
    for (GroupPlacement group : listAddedGroups(lostMap)) {
      group.replicas().forEach(replica -> addLostReplica(replica.id(), group.id()));
    }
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
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).isEqualTo(listAddedGroupIds(lostMap));
  }

  @Test
  void reopensLostGroupsAlthoughTheClusterHasShrunk() {
    resumeWithUnownedRange();
    cluster.setHealth(6, NodeHealth.DOWN);
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).isEqualTo(listAddedGroupIds(lostMap));
  }

  @Test
  void shrunkClusterReopensNoGroupOnceEveryRangeHasHadAnotherOwner() {
    cluster.resumeWithMap(backup);
    cluster.setHealth(6, NodeHealth.DOWN);
    cluster.runUntilSteady();
    cluster.storage.groupIdsWithoutRanges.add(1);
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap()))
        .hasSize(1)
        .doesNotContainAnyElementsOf(listAddedGroupIds(lostMap));
  }

  @Test
  void extraGroupHasNoInitialVoterWithALostReplica() {
    cluster.resumeWithMap(backup);
    List.of(4, 5, 6).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.DOWN));
    int addedNodeId = cluster.addNode(Role.STORAGE, "zone3");
    cluster.runUntilSteady();
    addLostReplica(1, listAddedGroupIds(lostMap).getFirst());
    cluster.runStep();

    assertThat(listAddedGroups(cluster.getMap()))
        .singleElement()
        .satisfies(group ->
            assertThat(group.initialVoters())
                .extracting(NodeRef::id)
                .containsExactlyInAnyOrder(2, 3, addedNodeId));
  }

  @Test
  @ExpectedFailure(
      value = "An unverified disk waits for all initial voters, and only a leader replaces one",
      message = "the added groups have leaders")
  void newGroupOnAnUnverifiedDiskGetsALeaderAfterTheLossOfAnInitialVoter() {
    cluster.resumeWithMap(backup);
    cluster.storage.unverifiedNodeIds.add(4);
    cluster.runStep();
    cluster.setHealth(6, NodeHealth.SUPERSEDED);
    cluster.addNode(Role.STORAGE, "zone2");
    cluster.runUntilSteady();

    ClusterView view = cluster.buildView();
    assertThat(listAddedGroupIds(cluster.getMap()))
        .as("the added groups have leaders")
        .allMatch(groupId -> view.findLeaderReport(groupId) != null);
  }

  @Test
  void reopensLostGroupsOnlyOnTheirReplicas() {
    resumeWithUnownedRange();
    List.of(4, 5, 6).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.DOWN));
    cluster.addStorageNodes(3, 3);
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap()))
        .doesNotContainAnyElementsOf(listAddedGroupIds(lostMap));

    List.of(4, 5).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.LIVE));
    cluster.runStep();

    assertThat(listAddedGroupIds(cluster.getMap())).isEqualTo(listAddedGroupIds(lostMap));
    assertThat(listAddedGroups(cluster.getMap()))
        .allSatisfy(group -> {
          assertThat(group.initialVoters()).extracting(NodeRef::id).containsExactly(4, 5);
          assertThat(group.replicas()).hasSize(3).containsAll(group.initialVoters());
        });
  }

  @Test
  void reopensLostGroupsWhoseIdsFollowAGap() {
    cluster.storage.lostGroupIdsByNodeId.clear();
    cluster.storage.savedMapsByNodeId.clear();
    List.of(4, 5, 6).forEach(nodeId -> addLostReplica(nodeId, 9_000));
    resumeWithUnownedRange();
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).containsExactly(9_000);
  }

  @Test
  void reopensNoGroupsThatMayBeFromDifferentResumes() {
    List.of(4, 5, 6).forEach(nodeId -> addLostReplica(nodeId, 9_000));
    resumeWithUnownedRange();
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).isEmpty();
  }

  @Test
  void reopensNoGroupThatAnEarlierResumeHasLost() {
    resumeTwice();
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).isEmpty();
  }

  @Test
  void reopensTheGroupsOfTheLatestLostHistory() {
    List<GroupPlacement> laterGroups = resumeTwice();
    runUntilRangeCountsAsLost();

    cluster.storage.lostGroupIdsByNodeId.clear();
    for (GroupPlacement group : laterGroups) {
      List.of(4, 5, 6).forEach(nodeId -> addLostReplica(nodeId, group.id()));
    }
    cluster.runStep();

    assertThat(listAddedGroupIds(cluster.getMap()))
        .isNotEmpty()
        .isEqualTo(laterGroups.stream().map(GroupPlacement::id).toList());
  }

  @Test
  @ExpectedFailure(
      value = "Without a copy of the first resume's state, the reports equal those of one resume",
      message = "the reopened groups")
  void reopensNoGroupThatAnEarlierResumeHasLostWithoutACopyOfItsState() {
    resumeTwice();
    cluster.storage.savedMapsByNodeId.clear();
    cluster.storage.lostHistoriesByNodeId.clear();
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).as("the reopened groups").isEmpty();
  }

  @Test
  void reopensNoGroupThatWasLostBeforeAGapInTheMap() {
    cluster.resumeWithMap(backup);
    cluster.runUntilSteady();
    backup = cluster.getMap();
    resumeWithUnownedRange();
    cluster.addStorageNodes(3, 3);
    runUntilRangeCountsAsLost();

    assertThat(listAddedGroupIds(cluster.getMap())).isEmpty();
  }

  @Test
  void reopensNoGroupForRangesThatTheReportsLackDuringTheirMoves() {
    cluster.resumeWithMap(backup);
    for (int step = 0; step < 3 * UnownedRanges.MIN_VIEW_COUNT; step++) {
      cluster.storage.groupIdsWithoutRanges.clear();
      cluster.storage.groupIdsWithoutRanges.add(1 + step / (UnownedRanges.MIN_VIEW_COUNT - 1) % 2);
      cluster.runStep();
    }
    cluster.storage.groupIdsWithoutRanges.clear();
    cluster.runUntilSteady();

    assertThat(listAddedGroupIds(cluster.getMap()))
        .hasSize(3)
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

  /**
   * The groups of the first resume owned every range. Returns those of them that the second one has
   * lost, whose nodes are down.
   */
  private List<GroupPlacement> resumeTwice() {
    List.of(4, 5, 6).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.DOWN));
    cluster.resumeWithMap(backup);
    cluster.addStorageNodes(3, 3);
    cluster.runStep();
    cluster.storage.followMap(cluster.getMap(), nodeId -> nodeId <= 3);
    List<GroupPlacement> laterGroups = listAddedGroups(cluster.getMap());
    resumeWithUnownedRange();
    laterGroups.stream()
        .flatMap(group -> group.replicas().stream())
        .forEach(replica -> cluster.setHealth(replica.id(), NodeHealth.DOWN));
    List.of(4, 5, 6).forEach(nodeId -> cluster.setHealth(nodeId, NodeHealth.LIVE));
    return laterGroups;
  }

  /** The first group has given its range to a lost one. */
  private void resumeWithUnownedRange() {
    List<GroupPlacement> groups = new ArrayList<>(backup.groups());
    GroupPlacement first = groups.getFirst();
    groups.set(
        0, new GroupPlacement(first.id(), first.initialVoters(), List.of(), first.replicas(), 0));
    cluster.resumeWithMap(new ClusterMap(0, backup.nodes(), groups, backup.volumes()));
  }

  private void runUntilRangeCountsAsLost() {
    for (int step = 0; step < UnownedRanges.MIN_VIEW_COUNT; step++) {
      cluster.runStep();
    }
    cluster.runUntilSteady();
  }

  private List<Integer> listAddedGroupIds(ClusterMap map) {
    return listAddedGroups(map).stream().map(GroupPlacement::id).toList();
  }

  private List<GroupPlacement> listAddedGroups(ClusterMap map) {
    return map.groups().stream().skip(backup.groups().size()).toList();
  }

  private void addLostReplica(int nodeId, int groupId) {
    cluster
        .storage
        .lostGroupIdsByNodeId
        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
        .add(groupId);
  }
}
