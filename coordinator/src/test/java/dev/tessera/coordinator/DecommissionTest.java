package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A missing report or state proves no decommissioning, and an acknowledged one is durable. */
class DecommissionTest {
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private NodeRef target;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    cluster.startCluster(4);
    network.runFor(20_000);
    target = cluster.nodes.get("storage4").ref();
  }

  @Test
  void newLeaderCallsNoNodeDrainedBeforeTheGroupsReport() {
    // The groups keep their voters, while the volumes and the placement leave the node.
    cluster.storage.keepsVoters = true;
    cluster.execute(new Command.SetDraining(target.id(), true));
    network.waitUntil(60_000, () -> getTargetStatus().volumeCount() == 0);
    assertThat(cluster.getStatus().map().groups())
        .noneMatch(group -> group.replicas().contains(target));

    cluster.killNode(cluster.raft.getLeader().address());
    for (int step = 0; step < 300; step++) {
      assertThat(getTargetStatus().isDrained()).isFalse();
    }

    cluster.storage.keepsVoters = false;
    network.waitUntil(10_000, () -> getTargetStatus().isDrained());
  }

  @Test
  void keepsAFailedVoterRegisteredUntilItsGroupsReport() {
    cluster.storage.keepsVoters = true;
    cluster.execute(new Command.SetDraining(target.id(), true));
    network.waitUntil(60_000, () -> getTargetStatus().volumeCount() == 0);
    cluster.killNode("storage4");
    cluster.killNode("storage2");
    cluster.killNode(cluster.raft.getLeader().address());
    network.runFor(2 * SimulatedCluster.REPLACE_AFTER_MILLIS);

    assertThat(getTargetStatus().health()).isEqualTo(NodeHealth.FAILED);
    assertThat(getTargetStatus().isDrained()).isFalse();
  }

  @Test
  void nodeThatFailsDuringItsHandoverIsDrainedOnlyOnceItIsAbandoned() {
    cluster.storage.handoverReports.put(target.id(), new VolumeReport(1, 0, 1, List.of(), 0, 0));
    cluster.execute(new Command.SetDraining(target.id(), true));
    network.runFor(60_000);
    assertThat(getTargetStatus().groupCount()).isZero();
    assertThat(getTargetStatus().volumeCount()).isOne();

    cluster.killNode("storage4");
    network.runFor(2 * SimulatedCluster.REPLACE_AFTER_MILLIS);
    assertThat(getTargetStatus().isDrained()).isFalse();

    cluster.execute(new Command.SetDraining(target.id(), true));
    network.waitUntil(
        10_000,
        () ->
            cluster.getStatus().nodes().stream()
                .noneMatch(node -> node.info().ref().equals(target)));
  }

  @Test
  void acknowledgedDecommissionSurvivesARebuild() {
    rebuildCoordinatorsAfter(new Command.SetDraining(target.id(), true));

    assertThat(getTargetStatus().info().draining()).isTrue();
  }

  @Test
  void acknowledgedGroupRestartSurvivesARebuild() {
    GroupPlacement group = cluster.getStatus().map().groups().getFirst();
    GroupRestart restart = new GroupRestart(1_000, 1, group.replicas(), List.of());

    rebuildCoordinatorsAfter(
        new Command.RestartGroups(List.of(new Command.RestartGroups.Request(group.id(), restart))));

    assertThat(cluster.getStatus().map().groups().getFirst().restart()).isEqualTo(restart);
  }

  @Test
  void storesAChoiceBetweenGroupsWithoutARestartAndKeepsItInALaterRestart() {
    List<GroupPlacement> groups = cluster.getStatus().map().groups().subList(0, 2);
    GroupPlacement yielder = groups.getLast();
    BiFunction<GroupPlacement, GroupPlacement, Command> createChoice =
        (keeping, yielding) ->
            new Command.RestartGroups(
                List.of(
                    new Command.RestartGroups.Request(
                        keeping.id(), GroupRestart.getChoiceBase(keeping)),
                    new Command.RestartGroups.Request(
                        yielding.id(),
                        GroupRestart.getChoiceBase(yielding).withYieldedRange(KeyRange.ALL))));

    cluster.execute(createChoice.apply(groups.getFirst(), yielder));

    assertThatThrownBy(() -> cluster.execute(createChoice.apply(yielder, groups.getFirst())))
        .hasMessageContaining("has changed");
    assertThatThrownBy(() -> cluster.execute(createChoice.apply(groups.getFirst(), yielder)))
        .hasMessageContaining("has changed");
    assertThat(cluster.getStatus().map().groups().subList(0, 2))
        .allMatch(group -> group.restart() == null)
        .extracting(GroupRestart::listYieldedRanges)
        .containsExactly(List.of(), List.of(KeyRange.ALL));

    GroupRestart restart =
        new GroupRestart(1_000, 1, yielder.replicas(), List.of(), List.of(KeyRange.ALL));
    cluster.execute(
        new Command.RestartGroups(
            List.of(new Command.RestartGroups.Request(yielder.id(), restart))));

    assertThat(GroupRestart.listYieldedRanges(cluster.getStatus().map().groups().get(1)))
        .containsExactly(KeyRange.ALL);
  }

  @Test
  void acceptsOnlyOneOfTwoOppositeChoicesOfARange() {
    List<GroupPlacement> groups = cluster.getStatus().map().groups().subList(0, 2);
    GroupRestart first = new GroupRestart(1_000, 1, groups.getFirst().replicas(), List.of());
    GroupRestart second = new GroupRestart(1_000, 1, groups.getLast().replicas(), List.of());
    BiFunction<GroupRestart, GroupRestart, Command> createCommand =
        (left, right) ->
            new Command.RestartGroups(
                List.of(
                    new Command.RestartGroups.Request(groups.getFirst().id(), left),
                    new Command.RestartGroups.Request(groups.getLast().id(), right)));
    cluster.execute(createCommand.apply(first, second));

    cluster.execute(createCommand.apply(first, second.withYieldedRange(KeyRange.ALL)));

    assertThatThrownBy(() ->
            cluster.execute(createCommand.apply(first.withYieldedRange(KeyRange.ALL), second)))
        .hasMessageContaining("has changed");
    assertThat(cluster.getStatus().map().groups().subList(0, 2))
        .extracting(GroupRestart::listYieldedRanges)
        .containsExactly(List.of(), List.of(KeyRange.ALL));

    // A group yields a range again if the chosen group has dropped it.
    GroupRestart once = second.withYieldedRange(KeyRange.ALL);
    cluster.execute(createCommand.apply(first, once.withYieldedRange(KeyRange.ALL)));

    assertThatThrownBy(
            () -> cluster.execute(createCommand.apply(first.withYieldedRange(KeyRange.ALL), once)))
        .hasMessageContaining("has changed");
    assertThat(GroupRestart.listYieldedRanges(cluster.getStatus().map().groups().get(1)))
        .hasSize(2);
  }

  @Test
  void emptyCoordinatorsReturnNoNodeListForACheck() {
    List.of("storage1", "storage2", "storage3", "storage4").forEach(cluster::killNode);
    startEmptyCoordinators();

    assertThatThrownBy(() -> network.await(cluster.admin.getFormedStatus()))
        .hasMessageContaining("wait for a storage node");
    assertThatThrownBy(() -> network.await(cluster.admin.readAuditLog(0)))
        .hasMessageContaining("wait for a storage node");
  }

  @Test
  void newLeaderReturnsNoStatusForACheckBeforeTheNodesReport() {
    cluster.killNode(cluster.raft.getLeader().address());

    assertThat(network.await(cluster.admin.getFormedStatus()).nodes())
        .noneMatch(node -> node.health() == NodeHealth.UNKNOWN);
  }

  private void rebuildCoordinatorsAfter(Command command) {
    CompletableFuture<?> result = cluster.admin.executeCommand(command);
    network.await(result.thenRun(() -> ADDRESSES.forEach(cluster::killNode)));
    startEmptyCoordinators();
    network.runFor(10_000);
  }

  private void startEmptyCoordinators() {
    cluster.raft = new SimulatedRaftGroup(network);
    ADDRESSES.forEach(cluster::startNode);
  }

  private NodeStatus getTargetStatus() {
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.info().ref().equals(target))
        .findAny()
        .orElseThrow(() -> new AssertionError("The status omits node=" + target));
  }
}
