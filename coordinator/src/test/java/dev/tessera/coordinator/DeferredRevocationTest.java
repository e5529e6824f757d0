package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.rpc.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of the metadata replicas are down, and the other groups still serve requests. */
class DeferredRevocationTest {
  private static final Grant PHOTOS = new Grant("photos", "", Permission.READ);
  private static final Grant ALBUMS = new Grant("albums", "", Permission.READ);

  private final AccessKey deleted = AccessKeys.generateKey("deleted", List.of(PHOTOS));
  private final AccessKey narrowed = AccessKeys.generateKey("narrowed", List.of(PHOTOS, ALBUMS));
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private CoordinatorClient gateway;
  private List<String> stoppedAddresses;

  @BeforeEach
  void loseStorageQuorum(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    cluster.expectedStorageCount = 6;
    cluster.startCluster(6);
    cluster.execute(new Command.CreateAccessKey(deleted));
    cluster.execute(new Command.CreateAccessKey(narrowed));
    network.runFor(2_000);
    gateway = cluster.getClient("gateway1");
    stoppedAddresses =
        gateway.getMap().groups().getFirst().replicas().stream()
            .map(node -> node.address())
            .toList();
    stoppedAddresses.forEach(cluster::killNode);
  }

  @Test
  void newLeaderEnforcesRevocationsAndSavesThemWithTheQuorum() {
    replaceLeader();
    assertThat(network.await(cluster.admin.fetchKeys())).hasSize(2);
    revokeRights();
    replaceLeader();
    network.runFor(CoordinatorClient.REVOCATION_BOUND_MILLIS);
    assertRightsAreRevoked();

    stoppedAddresses.forEach(this::restartNode);
    for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis++) {
      network.runFor(1);
      assertRightsAreRevoked();
    }
    assertThat(network.await(cluster.admin.fetchState()).accessKeys().values())
        .singleElement()
        .satisfies(key -> assertThat(key.grants()).containsExactly(PHOTOS));
    assertThat(network.await(cluster.admin.readAuditLog(0)).records())
        .filteredOn(record -> record.event().action().equals("DeleteKey"))
        .singleElement()
        .satisfies(record -> assertThat(record.event().actor()).isEqualTo("operator=test"));
  }

  @ParameterizedTest(name = "replacesLeader={0}")
  @ValueSource(booleans = {false, true})
  void wakingGatewayRenewsNoLeaseWithoutTheRevocations(boolean replacesLeader) {
    cluster.nodes.get("gateway1").host().pauseFor(30_000);
    revokeRights();
    if (replacesLeader) {
      replaceLeader();
    }
    // The first heartbeat after the pause is slower than the request for the state.
    network.requestLoss = (_, method) -> method.equals(CoordinatorRpc.HEARTBEAT);
    gateway.refreshState(Runnable::run);

    network.waitUntil(60_000, gateway::isKeySetCurrent);
    assertRightsAreRevoked();
  }

  @ParameterizedTest(name = "replacesLeader={0}")
  @ValueSource(booleans = {false, true})
  void gatewayThatReachesNoCoordinatorStopsHonoringTheKey(boolean replacesLeader) {
    network.partition = (first, second) -> first.equals("gateway1") && ADDRESSES.contains(second);
    if (replacesLeader) {
      replaceLeader();
    }
    revokeRights();
    network.runFor(CoordinatorClient.REVOCATION_BOUND_MILLIS);

    assertDeletedKeyIsRejected();
    assertRightsAreRevoked();
  }

  @Test
  void gatewayKeepsRevocationsThatTheStorageNodesHaveForgotten() {
    gatewayThatReachesNoCoordinatorStopsHonoringTheKey(false);
    ADDRESSES.forEach(cluster::killNode);
    List.copyOf(cluster.nodes.keySet()).stream()
        .filter(address -> address.startsWith("storage") && !stoppedAddresses.contains(address))
        .forEach(this::restartNode);
    network.runFor(2 * CoordinatorClient.REVOCATION_BOUND_MILLIS);

    network.waitUntil(10_000, gateway::isKeySetCurrent);
    assertRightsAreRevoked();
  }

  @ParameterizedTest(name = "replacesLeader={0}")
  @ValueSource(booleans = {false, true})
  void gatewayThatReachesNoCoordinatorHonorsALaterGrant(boolean replacesLeader) {
    gatewayThatReachesNoCoordinatorStopsHonoringTheKey(replacesLeader);
    stoppedAddresses.forEach(this::restartNode);
    network.runFor(10_000);

    cluster.execute(new Command.PutGrant(narrowed.id(), ALBUMS));

    network.waitUntil(10_000, () -> gateway.getAccessKey(narrowed.id()).grants().contains(ALBUMS));
  }

  /** The gateway and the running storage nodes receive the same as in a coordinator outage. */
  @Test
  @ExpectedFailure(
      value = "No node that the gateway reaches can learn of the revocation",
      message = "the gateway honors the deleted key")
  void gatewayThatIsCutOffWithItsStorageNodesStopsHonoringTheKey() {
    network.partition =
        (first, second) ->
            (first.equals("gateway1") || first.startsWith("storage")) && ADDRESSES.contains(second);
    revokeRights();
    network.runFor(CoordinatorClient.REVOCATION_BOUND_MILLIS);

    assertDeletedKeyIsRejected();
  }

  private void assertDeletedKeyIsRejected() {
    for (int step = 0; step < 300; step++) {
      network.runFor(100);
      assertThat(gateway.isKeySetCurrent() && gateway.getAccessKey(deleted.id()) != null)
          .as("the gateway honors the deleted key")
          .isFalse();
    }
  }

  private void revokeRights() {
    for (Command command :
        List.of(
            new Command.DeleteAccessKey(deleted.id()),
            new Command.RevokeGrants(narrowed.id(), "albums", null))) {
      assertThatThrownBy(() -> cluster.execute(command)).hasMessageContaining("already enforce");
    }
  }

  private void assertRightsAreRevoked() {
    assertThat(gateway.getAccessKey(deleted.id())).isNull();
    assertThat(gateway.getAccessKey(narrowed.id()).grants()).containsExactly(PHOTOS);
  }

  private void replaceLeader() {
    String address = cluster.raft.getLeader().address();
    cluster.killNode(address);
    network.runFor(1_000);
    restartNode(address);
  }

  private void restartNode(String address) {
    cluster.startNode(cluster.nodes.get(address).ref());
  }
}
