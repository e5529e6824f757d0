package dev.tessera.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainProgressTest {
  private static final long CLUSTER_ID = 7;
  private static final NodeInfo TARGET = createInfo(1, true);
  private static final ClusterMap FORMED_MAP =
      new ClusterMap(
          1,
          List.of(),
          List.of(new GroupPlacement(1, List.of(), List.of(), List.of(), 0)),
          List.of());
  private static final List<GroupStatus> LEADER_REPORTS =
      List.of(Codec.of(GroupStatus.class).decode(new byte[1]));

  @Test
  void advisesTheDeletionOfALiveNodeWithoutReplicas() {
    assertThat(getProgress(FORMED_MAP, LEADER_REPORTS, createNode(TARGET, NodeHealth.LIVE, 0)))
        .isEqualTo(
            new DrainProgress(
                true, "storage-1 is drained. Stop it, and delete its data directory."));
  }

  @Test
  void waitsWhileTheCoordinatorsHaveNoState() {
    assertThat(getProgress(ClusterMap.EMPTY, List.of()).finished()).isFalse();
  }

  @Test
  void waitsForTheReportsOfTheNodeAndOfEveryGroup() {
    assertThat(
            getProgress(FORMED_MAP, LEADER_REPORTS, createNode(TARGET, NodeHealth.UNKNOWN, 0))
                .finished())
        .isFalse();
    assertThat(
            getProgress(FORMED_MAP, List.of(), createNode(TARGET, NodeHealth.LIVE, 0)).finished())
        .isFalse();
  }

  @Test
  void advisesNoDeletionIfASuccessorHasTheName() {
    NodeStatus successor = createNode(createInfo(2, false), NodeHealth.LIVE, 12);
    NodeStatus superseded = createNode(TARGET, NodeHealth.SUPERSEDED, 0);

    assertThat(
            List.of(
                getProgress(FORMED_MAP, LEADER_REPORTS, superseded, successor),
                getProgress(FORMED_MAP, LEADER_REPORTS, successor)))
        .allMatch(DrainProgress::finished)
        .allSatisfy(progress ->
            assertThat(progress.message()).contains("keep that node").doesNotContain("delete"));
  }

  @Test
  void advisesToKeepTheDirectoryOfANodeThatIsDown() {
    assertThat(
            getProgress(FORMED_MAP, LEADER_REPORTS, createNode(TARGET, NodeHealth.DOWN, 0))
                .message())
        .contains("may not have handed over its blobs");
  }

  @Test
  void rejectsTheStatusOfAnotherCluster() {
    ClusterStatus status = createStatus(FORMED_MAP, LEADER_REPORTS);

    assertThatThrownBy(() -> DrainProgress.of(status, CLUSTER_ID + 1, TARGET))
        .hasMessageContaining("Keep its data");
  }

  private static DrainProgress getProgress(
      ClusterMap map, List<GroupStatus> leaderReports, NodeStatus... nodes) {
    return DrainProgress.of(createStatus(map, leaderReports, nodes), CLUSTER_ID, TARGET);
  }

  private static ClusterStatus createStatus(
      ClusterMap map, List<GroupStatus> leaderReports, NodeStatus... nodes) {
    return new ClusterStatus(
        CLUSTER_ID,
        1,
        map,
        TARGET.ref(),
        List.of(),
        List.of(nodes),
        leaderReports,
        0,
        new ClusterStatus.VolumeSummary(0, 0, 0, 0, 0),
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        null);
  }

  private static NodeInfo createInfo(int nodeId, boolean draining) {
    return new NodeInfo(
        new NodeRef(nodeId, "host:1"),
        "storage-1",
        NodeInfo.Role.STORAGE,
        "zone",
        "",
        true,
        draining);
  }

  private static NodeStatus createNode(NodeInfo info, NodeHealth health, int volumeCount) {
    return new NodeStatus(info, health, 0, volumeCount, 0, 0, 0, 0, 0);
  }
}
