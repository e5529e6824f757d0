package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static dev.tessera.coordinator.client.CoordinatorClient.REVOCATION_BOUND_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessKeyTest {
  private final AccessKey key = AccessKeys.generateKey("backup", List.of(AccessKeys.ADMIN_GRANT));
  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private CoordinatorClient gateway;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    cluster.startCluster(3);
    gateway = cluster.getClient("gateway1");
    network.await(cluster.admin.createAccessKey(key));
    network.await(gateway.refreshState(Runnable::run));
    assertThat(isAuthorized()).isTrue();
  }

  @Test
  void staysValidWhileAllCoordinatorsAndOneStorageNodeAreDown() {
    network.partition = (address, _) -> ADDRESSES.contains(address) || address.equals("storage1");
    for (int step = 0; step < 600; step++) {
      network.runFor(100);
      assertThat(isAuthorized()).isTrue();
    }
    network.await(gateway.refreshState(Runnable::run));
  }

  @Test
  void newKeyWorksAtOnceAfterCoordinatorOutage() {
    network.partition = (first, second) -> ADDRESSES.contains(first) && !ADDRESSES.contains(second);
    network.runFor(5_000);
    network.partition = (_, _) -> false;
    AccessKey created = AccessKeys.generateKey("restore", List.of());

    network.await(cluster.admin.createAccessKey(created));
    network.await(gateway.refreshState(Runnable::run));

    assertThat(gateway.getAccessKey(created.id())).isEqualTo(created);
  }

  @Test
  void revocationReachesGatewayThatIsCutOffFromCoordinators() {
    network.partition = (first, second) -> first.equals("gateway1") && ADDRESSES.contains(second);
    deleteKeyAndWaitForPropagation();
    network.runFor(REVOCATION_BOUND_MILLIS);
    assertThat(gateway.isKeySetCurrent()).isTrue();
    assertThat(gateway.getAccessKey(key.id())).isNull();
  }

  @Test
  void keepsADeletedKeyWithoutGrantsWhileItsCallsAreRetained() {
    assertThat(gateway.findDeletedKey(key.id())).isNull();
    deleteKeyAndWaitForPropagation();
    network.runFor(Invocation.RETENTION_MILLIS - 60_000);

    assertThat(gateway.getAccessKey(key.id())).isNull();
    assertThat(gateway.findDeletedKey(key.id()))
        .isEqualTo(new AccessKey(key.id(), key.secret(), "", List.of()));
    cluster.killNode("gateway1");
    cluster.startNode(cluster.nodes.get("gateway1").ref());
    gateway = cluster.getClient("gateway1");
    network.runFor(5_000);
    assertThat(gateway.findDeletedKey(key.id())).as("after a restart").isNotNull();
    network.runFor(5 * 60_000);
    assertThat(gateway.findDeletedKey(key.id())).isNull();
  }

  @Test
  void staleMinorityOfStorageNodesRenewsNothing() {
    Set<String> isolated = Set.of("gateway1", "storage1");
    network.partition = (first, second) -> isolated.contains(first) && !isolated.contains(second);
    deleteKeyAndWaitForPropagation();
    network.runFor(REVOCATION_BOUND_MILLIS);
    assertThat(isAuthorized()).isFalse();
    assertThatThrownBy(() -> network.await(gateway.refreshState(Runnable::run)))
        .hasMessageContaining("majority");
  }

  @Test
  void revocationIsNotPropagatedUntilStorageMajorityHasIt() {
    network.partition = (address, _) -> address.equals("storage1") || address.equals("storage2");
    long oldVersion = network.await(cluster.admin.fetchState()).version();
    assertThatThrownBy(() -> cluster.execute(new Command.DeleteAccessKey(key.id())))
        .hasMessageContaining("addresses=[storage1, storage2]");
    network.runFor(REVOCATION_BOUND_MILLIS);
    assertThat(cluster.getStatus().propagatedVersion()).isLessThanOrEqualTo(oldVersion);
    assertThat(cluster.getStatus().waitReason()).contains("addresses=[storage1, storage2]");

    network.partition = (address, _) -> address.equals("storage1");
    network.runFor(REVOCATION_BOUND_MILLIS);
    assertThat(cluster.getStatus().propagatedVersion()).isGreaterThan(oldVersion);
    assertThat(cluster.getStatus().waitReason()).isNull();
    assertThat(gateway.getAccessKey(key.id())).isNull();
  }

  @Test
  void revocationIsNotPropagatedUntilAMajorityOfEveryGroupHasIt() {
    List.of("storage4", "storage5", "storage6").forEach(cluster::startNode);
    network.runFor(20_000);
    List<String> isolated =
        gateway.getMap().groups().getFirst().replicas().stream()
            .limit(2)
            .map(NodeRef::address)
            .toList();
    network.partition = (address, _) -> isolated.contains(address);
    long version = cluster.execute(new Command.DeleteAccessKey(key.id()));
    network.runFor(REVOCATION_BOUND_MILLIS);
    assertThat(cluster.getStatus().propagatedVersion()).isLessThan(version);
  }

  @Test
  void pausedGatewayNeverAuthorizesAfterWakingWithoutCoordinators() {
    // The pause starts while a confirmation is on its way back to the gateway.
    gateway.refreshState(Runnable::run);
    network.runFor(2);
    cluster.nodes.get("gateway1").host().pauseFor(30_000);
    network.runFor(10);
    deleteKeyAndWaitForPropagation();
    ADDRESSES.forEach(cluster::killNode);
    List.of("storage1", "storage2", "storage3")
        .forEach(address -> cluster.startNode(cluster.nodes.get(address).ref()));
    network.runFor(REVOCATION_BOUND_MILLIS);
    for (int step = 0; step < 30_000; step++) {
      network.runFor(1);
      assertThat(isAuthorized()).isFalse();
    }
    assertThat(gateway.isKeySetCurrent()).isTrue();
  }

  @Test
  void gatewayThatHasNoticedItsFrozenClockAuthorizesOnlyAfterANewConfirmation() {
    cluster.nodes.get("gateway1").host().freezeFor(30_000);
    network.partition = (address, _) -> address.equals("gateway1");
    cluster.execute(new Command.DeleteAccessKey(key.id()));
    network.runFor(30_000);

    gateway.expireKeyLease();

    assertThat(isAuthorized()).isFalse();
    network.partition = (_, _) -> false;
    network.waitUntil(5_000, gateway::isKeySetCurrent);
    assertThat(isAuthorized()).isFalse();
  }

  @Test
  @ExpectedFailure(
      value = "Until a storage node answers a poll, the gateway cannot notice its frozen clock",
      message = "the deleted key is authorized")
  void gatewayWhoseClockWasFrozenNeverAuthorizesAfterWaking() {
    cluster.nodes.get("gateway1").host().freezeFor(30_000);
    network.partition = (address, _) -> address.equals("gateway1");
    cluster.execute(new Command.DeleteAccessKey(key.id()));
    network.runFor(30_000);

    assertThat(isAuthorized()).as("the deleted key is authorized").isFalse();
  }

  @Test
  void floodOfMissingBucketRecordsDelaysNoRevocation() {
    for (int index = 0; index < 1_500; index++) {
      cluster.admin.executeCommand(new Command.RecordMissingBucket("missing-" + index));
    }

    CompletableFuture<Long> deletion =
        cluster.admin.executeCommand(new Command.DeleteAccessKey(key.id()));

    network.waitUntil(1_000, deletion::isDone);
    assertThat(deletion).isCompleted();
  }

  @Test
  void replacesAndRevokesGrants() {
    cluster.execute(new Command.RevokeGrants(key.id(), "*", null));
    cluster.execute(new Command.PutGrant(key.id(), new Grant("photos", "a/", Permission.WRITE)));
    cluster.execute(new Command.PutGrant(key.id(), new Grant("photos", "b/", Permission.WRITE)));
    cluster.execute(new Command.PutGrant(key.id(), new Grant("photos", "a/", Permission.READ)));
    cluster.execute(new Command.RevokeGrants(key.id(), "photos", "b/"));
    network.await(cluster.admin.createAccessKey(key));
    network.runFor(1_100);
    assertThat(gateway.getAccessKey(key.id()).grants())
        .containsExactly(new Grant("photos", "a/", Permission.READ));
  }

  @Test
  void rejectsInvalidCommands() {
    Map.of(
            new Command.CreateAccessKey(
                    new AccessKey(key.id(), "another-secret", "name", List.of())),
                "another secret",
            new Command.CreateAccessKey(new AccessKey("a/b", "long-secret", "name", List.of())),
                "A key ID has",
            new Command.CreateAccessKey(new AccessKey("abc", "short", "name", List.of())),
                "A secret has",
            new Command.CreateAccessKey(new AccessKey("abc", "long-secret", "a\nb", List.of())),
                "A key name has",
            new Command.PutGrant(key.id(), new Grant("Photos!", "", Permission.READ)),
                "valid bucket name",
            new Command.RevokeGrants(key.id(), "photos", null), "has no grant",
            new Command.DeleteAccessKey("unknown"), "No access key")
        .forEach((command, message) ->
            assertThatThrownBy(() -> cluster.execute(command)).hasMessageContaining(message));
    assertThat(network.await(cluster.admin.fetchState()).accessKeys().values())
        .containsExactly(key);
  }

  private boolean isAuthorized() {
    return gateway.isKeySetCurrent() && gateway.getAccessKey(key.id()) != null;
  }

  private void deleteKeyAndWaitForPropagation() {
    long version = cluster.execute(new Command.DeleteAccessKey(key.id()));
    network.waitUntil(3_000, () -> cluster.getStatus().propagatedVersion() >= version);
  }
}
