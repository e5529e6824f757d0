package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static dev.tessera.coordinator.SimulatedCluster.REPLACE_AFTER_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding, failure detection and replacement of nodes. */
class MembershipTest {
  private SimulatedCluster cluster;
  private SimulatedNetwork network;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
  }

  @Test
  void bootstrapsOnlyWhenEveryCoordinatorResponds() {
    cluster.startNode("coordinator1");
    cluster.startNode("coordinator2");
    network.runFor(5_000);
    assertThat(cluster.raft.getInitialVoters()).isNull();

    cluster.startNode("coordinator3");
    assertThat(cluster.getStatus().coordinators()).extracting(NodeRef::id).containsExactly(1, 2, 3);
  }

  @Test
  void createsNoGroupOnTheFormerIdsOfEmptiedNodes() {
    cluster.startCluster(4);
    int groupCount = cluster.getStatus().map().groups().size();

    cluster.startNode("storage2");
    cluster.startNode("storage3");
    network.runFor(10_000);

    assertThat(cluster.getStatus().map().groups()).hasSize(groupCount);
  }

  @Test
  void dividesKeySpaceAmongAllExpectedStorageNodes() {
    cluster.expectedStorageCount = 6;
    ADDRESSES.forEach(cluster::startNode);
    for (int index = 1; index <= 6; index++) {
      network.runFor(3_000);
      assertThat(cluster.getStatus().map().groups()).isEmpty();
      cluster.startNode("storage" + index);
    }
    network.runFor(3_000);

    assertThat(cluster.getStatus().map().groups())
        .hasSize(6)
        .allSatisfy(group -> assertThat(group.initialRanges()).hasSize(1));
  }

  @Test
  void wipedMajorityBootstrapsNoSecondCluster() {
    cluster.startCluster(3);
    network.partition = (address, _) -> address.equals("coordinator3");
    cluster.startNode("coordinator1");
    cluster.startNode("coordinator2");
    network.runFor(10_000);
    network.partition = (_, _) -> false;
    network.runFor(10_000);

    assertThat(cluster.raft.getVoters()).extracting(NodeRef::id).containsExactly(1, 2, 3);
    assertThat(cluster.raft.getLeader()).isNull();
  }

  @Test
  void nodesRejectTheCoordinatorsOfANewCluster() {
    cluster.startCluster(3);
    ClusterMap map = cluster.getClient("storage1").getMap();
    List.copyOf(cluster.nodes.keySet()).forEach(cluster::killNode);
    cluster.raft = new SimulatedRaftGroup(network);
    ADDRESSES.forEach(cluster::startNode);
    List.of("storage4", "storage5", "storage6").forEach(cluster::startNode);
    network.runFor(10_000);
    cluster.startNode(cluster.nodes.get("storage1").ref());
    network.runFor(10_000);

    assertThat(cluster.getStatus().map().nodes())
        .extracting(NodeInfo::name)
        .contains("storage4")
        .doesNotContain("storage1");
    assertThat(cluster.getClient("storage1").getMap().volumes()).isEqualTo(map.volumes());
  }

  @Test
  void replacesEachWipedCoordinator() {
    cluster.startCluster(3);
    long clusterId = cluster.getStatus().clusterId();
    List<NodeRef> successors = new ArrayList<>();
    for (String address : ADDRESSES) {
      successors.add(cluster.startNode(address).ref());
      network.runFor(15_000);
    }
    ClusterStatus status = cluster.getStatus();
    assertThat(status.clusterId()).isEqualTo(clusterId);
    assertThat(status.coordinators()).isEqualTo(successors);
    assertThat(status.nodes()).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator3", "coordinator4"})
  void replacesACoordinatorThatIsWipedAgainAtItsPromotion(String newAddress) {
    cluster.startCluster(3);
    cluster.killNode("coordinator3");
    NodeRef successor = cluster.startNode(newAddress).ref();
    network.waitUntil(15_000, () -> cluster.raft.getVoters().contains(successor));

    cluster.killNode(newAddress);
    network.runFor(10_000);
    assertThat(cluster.raft.getLeader()).isNotNull();
    NodeRef last = cluster.startNode(newAddress).ref();
    network.runFor(15_000);

    assertThat(cluster.getStatus().coordinators()).hasSize(3).contains(last);
  }

  @Test
  void replacesACoordinatorThatIsWipedAgainAtAnyTime() {
    cluster.startCluster(3);
    for (int delayMillis = 0; delayMillis <= 6_000; delayMillis += 250) {
      cluster.startNode("coordinator1");
      network.runFor(delayMillis);
      NodeRef last = cluster.startNode("coordinator1").ref();
      network.runFor(15_000);

      assertThat(cluster.getStatus().coordinators())
          .as("delayMillis=%d", delayMillis)
          .hasSize(3)
          .contains(last);
    }
  }

  @Test
  void decommissionsLeaderOnlyAfterAnotherCoordinatorJoined() {
    cluster.startCluster(3);
    NodeRef leader = cluster.raft.getLeader();
    Command drain = new Command.SetDraining(leader.id(), true);
    assertThatThrownBy(() -> cluster.execute(drain))
        .hasMessageContaining("only 2 live coordinators");

    cluster.startNode("coordinator4");
    network.runFor(5_000);
    cluster.execute(drain);
    network.runFor(10_000);
    assertThat(cluster.raft.getVoters()).hasSize(3).doesNotContain(leader);
    assertThat(getNodeStatus(leader).isDrained()).isTrue();
  }

  @Test
  void commandsAndNewNodesFindALeaderThatIsNotInTheirList() {
    cluster.startCluster(3);
    NodeRef added = cluster.startNode("coordinator4").ref();
    network.waitUntil(5_000, () -> cluster.raft.getVoters().contains(added));
    cluster.raft.transferLeadership(added);

    assertThat(cluster.getStatus().leader()).isEqualTo(added);
    CoordinatorClient gateway = cluster.startNode("gateway3").client();
    network.waitUntil(3_000, gateway::isFormed);
  }

  @Test
  void omitsAVoterWhoseReplicaIsSilent() {
    cluster.startCluster(3);
    NodeRef follower =
        cluster.raft.getVoters().stream()
            .filter(voter -> !voter.equals(cluster.raft.getLeader()))
            .findFirst()
            .orElseThrow();
    cluster.raft.stopReplica(follower);
    network.runFor(7_000);

    assertThat(getNodeStatus(follower).health()).isEqualTo(NodeHealth.LIVE);
    assertThat(cluster.getStatus().coordinators()).hasSize(2).doesNotContain(follower);
  }

  @Test
  void storageNodeRestartsWithoutCoordinators() {
    cluster.startCluster(3);
    ClusterMap map = cluster.getClient("storage1").getMap();
    ADDRESSES.forEach(cluster::killNode);
    CoordinatorClient restarted = cluster.startNode(cluster.nodes.get("storage1").ref()).client();
    assertThat(restarted.getMap())
        .usingRecursiveComparison()
        .ignoringFields("version")
        .isEqualTo(map);
  }

  @Test
  void replacesStorageNodeOnlyAfterTimeout() {
    cluster.startCluster(6);
    NodeRef failed = cluster.nodes.get("storage1").ref();
    cluster.killNode("storage1");
    network.runFor(REPLACE_AFTER_MILLIS - 2_000);
    assertThat(getNodeStatus(failed).health()).isEqualTo(NodeHealth.DOWN);
    assertThat(cluster.getStatus().volumes())
        .isEqualTo(new ClusterStatus.VolumeSummary(12, 0, 0, 0, 0));

    network.runFor(30_000);
    assertReplaced(failed);
  }

  @Test
  void replacesWipedStorageNodeAtOnce() {
    cluster.startCluster(3);
    NodeRef wiped = cluster.nodes.get("storage1").ref();
    cluster.startNode("storage1");
    network.runFor(REPLACE_AFTER_MILLIS / 2);
    assertReplaced(wiped);
  }

  @Test
  void replacesNothingWhenCutOffFromHalfOfStorage() {
    cluster.startCluster(8);
    ClusterMap map = cluster.getStatus().map();
    network.partition =
        (first, second) -> first.matches("storage[1-4]") && ADDRESSES.contains(second);
    network.runFor(2 * REPLACE_AFTER_MILLIS);
    assertThat(cluster.getStatus().replacementSuspended()).isTrue();

    // The nodes come back one by one, and the last must not count as failed since the outage began.
    network.partition = (first, second) -> first.matches("storage1") && ADDRESSES.contains(second);
    network.runFor(10_000);
    assertThat(cluster.getStatus().map().volumes()).isEqualTo(map.volumes());
    assertThat(cluster.getStatus().map().groups()).isEqualTo(map.groups());
  }

  @Test
  void pausedLeaderDeclaresNoNodeDown() {
    cluster.startCluster(6);
    long version = cluster.getStatus().map().version();
    cluster.nodes.get(cluster.raft.getLeader().address()).host().pauseFor(2 * REPLACE_AFTER_MILLIS);
    network.runFor(2 * REPLACE_AFTER_MILLIS + 10_000);
    assertThat(cluster.getStatus().map().version()).isEqualTo(version);
  }

  @Test
  void forgetsDeadGateway() {
    cluster.startCluster(3);
    cluster.killNode("gateway2");
    network.runFor(NodeTracker.STATELESS_TIMEOUT_MILLIS + 3_000);
    assertThat(cluster.getClient("gateway1").getMap().nodes()).hasSize(7);
  }

  @Test
  void rejectsKnownNodeAtAnotherAddress() {
    cluster.startCluster(3);
    NodeRef original = cluster.nodes.get("storage1").ref();
    cluster.killNode("storage1");
    cluster.startNode(new NodeRef(original.id(), "storage4"));
    network.runFor(10_000);
    assertThat(getNodeStatus(original).health()).isEqualTo(NodeHealth.DOWN);
  }

  private NodeStatus getNodeStatus(NodeRef ref) {
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.info().ref().equals(ref))
        .findFirst()
        .orElseThrow();
  }

  private void assertReplaced(NodeRef ref) {
    ClusterStatus status = cluster.getStatus();
    assertThat(status.map().nodes()).extracting(NodeInfo::ref).doesNotContain(ref);
    assertThat(status.degradedGroupCount()).isZero();
    assertThat(status.volumes().degradedCount()).isZero();
  }
}
