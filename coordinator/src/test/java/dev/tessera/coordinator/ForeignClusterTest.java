package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with another ID runs at the addresses from which the coordinators have moved. */
class ForeignClusterTest {
  private static final List<String> NEW_ADDRESSES =
      List.of("coordinator4", "coordinator5", "coordinator6");
  private static final List<String> FOREIGN_STORAGE_ADDRESSES =
      List.of("storage7", "storage8", "storage9");

  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private CoordinatorAdmin ownAdmin;
  private BucketRegistry registry;

  @BeforeEach
  void startClusters(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    ownAdmin = cluster.createAdmin(NEW_ADDRESSES);
    cluster.startCluster(3);
    registry = cluster.getRegistry("gateway1");
    for (int index = 0; index < ADDRESSES.size(); index++) {
      moveCoordinator(ADDRESSES.get(index), NEW_ADDRESSES.get(index));
    }
    network.runFor(5_000);

    cluster.raft = new SimulatedRaftGroup(network);
    cluster.coordinatorAddresses = ADDRESSES;
    ADDRESSES.forEach(cluster::startNode);
    FOREIGN_STORAGE_ADDRESSES.forEach(cluster::startNode);
    network.runFor(10_000);
    assertThat(fetchState(cluster.admin).clusterId())
        .isNotZero()
        .isNotEqualTo(fetchState(ownAdmin).clusterId());
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway1", "storage1"})
  void nodeReturnsToItsOwnLeaderAfterPartition(String address) {
    partitionFromOwnCoordinators(address);
    network.runFor(10_000);
    network.partition = (_, _) -> false;
    network.runFor(5_000);

    assertThat(network.await(ownAdmin.getStatus()).nodes())
        .filteredOn(node -> node.info().name().equals(address))
        .singleElement()
        .matches(node -> node.health() == NodeHealth.LIVE);
    network.await(registry.createBucket("after", false, Long.MAX_VALUE));
    assertThat(fetchState(ownAdmin).buckets()).containsOnlyKeys("after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void foreignLeaderExecutesNoCommand(boolean losesHeartbeats) {
    partitionFromOwnCoordinators("gateway1");
    network.runFor(10_000);
    network.requestLoss = (_, method) -> losesHeartbeats && method.equals(CoordinatorRpc.HEARTBEAT);

    assertCallFails(registry.createBucket("refused", false, Long.MAX_VALUE));
    assertThat(fetchState(cluster.admin).buckets()).isEmpty();
  }

  @Test
  void foreignLeaderIssuesNoDeadlineAndSavesNoAuditEvents() {
    partitionFromOwnCoordinators("gateway1");
    network.runFor(10_000);

    assertCallFails(registry.fetchDeadline());
    SimulatedCluster.Node gateway = cluster.nodes.get("gateway1");
    assertCallFails(gateway.client().appendAuditEvents(gateway.host(), List.of()));
  }

  private void moveCoordinator(String oldAddress, String newAddress) {
    SimulatedRaftGroup group = cluster.raft;
    cluster.coordinatorAddresses =
        Stream.concat(group.getVoters().stream().map(NodeRef::address), Stream.of(newAddress))
            .toList();
    NodeRef added = cluster.startNode(newAddress).ref();
    network.waitUntil(10_000, () -> group.getVoters().contains(added));
    NodeRef drained = cluster.nodes.get(oldAddress).ref();
    cluster.execute(new Command.SetDraining(drained.id(), true));
    network.waitUntil(10_000, () -> !group.getVoters().contains(drained));
    cluster.killNode(oldAddress);
  }

  private void partitionFromOwnCoordinators(String address) {
    network.partition = (first, second) -> first.equals(address) && NEW_ADDRESSES.contains(second);
  }

  private ClusterState fetchState(CoordinatorAdmin admin) {
    return network.await(admin.fetchState());
  }

  private void assertCallFails(CompletableFuture<?> result) {
    network.waitUntil(30_000, result::isDone);
    assertThat(result).isCompletedExceptionally();
  }
}
