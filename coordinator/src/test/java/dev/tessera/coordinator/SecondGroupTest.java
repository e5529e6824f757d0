package dev.tessera.coordinator;

import static dev.tessera.coordinator.SimulatedCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.ExpectedFailure;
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

/** Coordinators form a second Raft group at the addresses from which the first one has moved. */
class SecondGroupTest {
  private static final List<String> NEW_ADDRESSES =
      List.of("coordinator4", "coordinator5", "coordinator6");
  private static final List<String> STORAGE_ADDRESSES = List.of("storage1", "storage2", "storage3");
  private static final String FOREIGN_STATE_MESSAGE = "belongs to the coordinators at addresses=";

  private SimulatedCluster cluster;
  private SimulatedNetwork network;
  private SimulatedRaftGroup firstGroup;
  private CoordinatorAdmin newAdmin;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    network = cluster.network;
    firstGroup = cluster.raft;
    newAdmin = cluster.createAdmin(NEW_ADDRESSES);
    cluster.startCluster(3);
    network.await(createBucket(cluster.admin, "before"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerCoordinatorsWaitWhileTheCurrentOnesAreDown(boolean restoresDisks) {
    SimulatedRaftGroup oldDisks = firstGroup.copyDisks();
    moveCoordinators();
    NEW_ADDRESSES.forEach(cluster::killNode);
    if (restoresDisks) {
      restartGroup(oldDisks, ADDRESSES);
    } else {
      startEmptyGroup(ADDRESSES);
    }

    assertRefusesChanges(cluster.admin, NEW_ADDRESSES);

    restartGroup(firstGroup, NEW_ADDRESSES);
    assertServesAllNodes(newAdmin);
  }

  @Test
  void formerCoordinatorsRefuseResumeAndRestoreWhileTheCurrentOnesRun() {
    moveCoordinators();
    startEmptyGroup(ADDRESSES);
    StateDelta backup = network.await(newAdmin.fetchState()).toSnapshot();

    assertThatThrownBy(() -> network.await(cluster.admin.restoreState(backup)))
        .hasMessageContaining("are running");
    assertThatThrownBy(() -> network.await(cluster.admin.resumeWithoutQuorum(true)))
        .hasMessageContaining("are running");
    assertRefusesChanges(cluster.admin, NEW_ADDRESSES);
    assertServesAllNodes(newAdmin);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway1", "storage1"})
  void nodeThatMissesItsLeaderReturnsToIt(String address) {
    moveCoordinators();
    startEmptyGroup(ADDRESSES);
    network.partition = (first, second) -> first.equals(address) && NEW_ADDRESSES.contains(second);
    network.runFor(10_000);
    network.partition = (_, _) -> false;
    network.runFor(5_000);

    assertServesAllNodes(newAdmin);
  }

  @Test
  void outdatedCopyDoesNotLetFormerCoordinatorsServe() {
    cluster.killNode("storage3");
    moveCoordinators();
    NEW_ADDRESSES.forEach(cluster::killNode);
    List.of("storage1", "storage2").forEach(cluster::killNode);
    restartNode("storage3");
    startEmptyGroup(ADDRESSES);
    List.of("storage1", "storage2").forEach(this::restartNode);
    network.runFor(5_000);

    assertRefusesChanges(cluster.admin, NEW_ADDRESSES);
  }

  @Test
  void movedCoordinatorsRebuildAlthoughAnOutdatedCopyArrivesFirst() {
    cluster.killNode("storage3");
    moveCoordinators();
    List.of("storage1", "storage2").forEach(cluster::killNode);
    startEmptyGroup(NEW_ADDRESSES);
    restartNode("storage3");
    network.runFor(5_000);
    List.of("storage1", "storage2").forEach(this::restartNode);
    network.runFor(10_000);

    assertServesAllNodes(newAdmin);
  }

  @Test
  void foundersRebuildAGroupWithTwoAddedCoordinators() {
    List<String> addedAddresses = NEW_ADDRESSES.subList(0, 2);
    addedAddresses.forEach(cluster::startNode);
    network.waitUntil(10_000, () -> firstGroup.getVoters().size() == 5);
    addedAddresses.forEach(cluster::killNode);
    startEmptyGroup(ADDRESSES);

    assertServesAllNodes(cluster.admin);
  }

  @Test
  void backupFromBeforeTheMoveIsResumed() {
    StateDelta backup = network.await(cluster.admin.fetchState()).toSnapshot();
    moveCoordinators();
    STORAGE_ADDRESSES.forEach(cluster::killNode);
    startEmptyGroup(NEW_ADDRESSES);
    assertThatThrownBy(() -> network.await(newAdmin.restoreState(backup)))
        .hasMessageContaining("The backup is not saved");
    STORAGE_ADDRESSES.forEach(cluster::startNode);
    network.await(newAdmin.resumeWithoutQuorum(true));

    assertThat(network.await(newAdmin.fetchState()).buckets()).containsOnlyKeys("before");
  }

  @Test
  @ExpectedFailure(
      value = "A forced resume is not bound to the version that its dry run showed",
      message = "the resume is refused")
  void electionBeforeForcedResumeDoesNotSelectAnOlderCopy() {
    cluster.killNode("storage3");
    network.await(createBucket(cluster.admin, "after"));
    StateDelta backup = network.await(cluster.admin.fetchState()).toSnapshot();
    moveCoordinators();
    List.of("storage1", "storage2").forEach(cluster::killNode);
    startEmptyGroup(NEW_ADDRESSES);
    restartNode("storage3");
    network.runFor(5_000);
    var _ = newAdmin.restoreState(backup);
    network.runFor(5_000);
    cluster.killNode(cluster.raft.getLeader().address());
    network.runFor(10_000);
    List.of("storage1", "storage2").forEach(cluster::startNode);
    boolean isRefused =
        network.await(newAdmin.resumeWithoutQuorum(true).handle((_, failure) -> failure != null));

    assertThat(isRefused || network.await(newAdmin.fetchState()).buckets().containsKey("after"))
        .as("the resume is refused, or has the backup's bucket")
        .isTrue();
  }

  @Test
  void outdatedForeignCopyDoesNotHideTheMissingStorageNodes() {
    cluster.killNode("storage3");
    moveCoordinators();
    List.of("storage1", "storage2").forEach(cluster::killNode);
    startEmptyGroup(NEW_ADDRESSES);
    restartNode("storage3");
    network.runFor(5_000);

    assertThatThrownBy(() -> network.await(newAdmin.getStatus()))
        .hasMessageContaining("storage nodes at addresses=[storage1, storage2]")
        .hasMessageNotContaining("stop these");
    assertThatThrownBy(() -> network.await(newAdmin.resumeWithoutQuorum(false)))
        .hasMessageContaining("storage nodes at addresses=[storage1, storage2]");
  }

  @Test
  void refusedRebuildAfterGrowthNamesStepsThatRecover() {
    NEW_ADDRESSES.forEach(cluster::startNode);
    network.waitUntil(20_000, () -> firstGroup.getVoters().size() == 6);
    NEW_ADDRESSES.forEach(cluster::killNode);
    startEmptyGroup(ADDRESSES);
    assertThatThrownBy(() -> network.await(cluster.admin.getStatus()))
        .hasMessageContaining("one --coordinators list that names all of them");

    ADDRESSES.forEach(cluster::killNode);
    startEmptyGroup(Stream.concat(ADDRESSES.stream(), NEW_ADDRESSES.stream()).toList());

    assertServesAllNodes(cluster.admin);
  }

  @Test
  void resumeReplacesStoppedCoordinatorsWhichThenWait() {
    moveCoordinators();
    NEW_ADDRESSES.forEach(cluster::killNode);
    startEmptyGroup(ADDRESSES);
    assertThatThrownBy(() -> network.await(cluster.admin.resumeWithoutQuorum(false)))
        .hasMessageContaining(NEW_ADDRESSES + " are stopped permanently");
    network.await(cluster.admin.resumeWithoutQuorum(true));
    network.runFor(3_000);

    restartGroup(firstGroup, NEW_ADDRESSES);

    assertRefusesChanges(newAdmin, ADDRESSES);
    assertServesAllNodes(cluster.admin);
  }

  @Test
  void votersChangeOnlyAfterAStorageQuorumHasTheChange() {
    NodeRef drained = cluster.nodes.get("coordinator3").ref();
    cluster.startNode("coordinator4");
    network.waitUntil(10_000, () -> firstGroup.getVoters().size() == 4);
    List<NodeRef> voters = firstGroup.getVoters();
    STORAGE_ADDRESSES.forEach(cluster::killNode);
    NodeRef added = cluster.startNode("coordinator5").ref();
    assertThatThrownBy(() -> cluster.execute(new Command.SetDraining(drained.id(), true)))
        .hasMessageContaining("have not saved");
    network.runFor(10_000);
    assertThat(firstGroup.getVoters()).isEqualTo(voters);

    STORAGE_ADDRESSES.forEach(this::restartNode);
    network.runFor(10_000);
    assertThat(firstGroup.getVoters()).contains(added).doesNotContain(drained);
  }

  @Test
  void resumeFencesCoordinatorsThatAreCutOff() {
    resumeDuringPartition();
    network.await(createBucket(cluster.admin, "first"));
    network.runFor(1_000);

    assertThatThrownBy(() -> network.await(createBucket(newAdmin, "second")))
        .hasMessageContaining("have not saved");
    cluster.killNode(firstGroup.getLeader().address());
    network.runFor(5_000);
    assertRefusesChanges(newAdmin, ADDRESSES);
    assertThat(network.await(cluster.admin.fetchState()).buckets())
        .containsOnlyKeys("before", "first");
  }

  @Test
  @ExpectedFailure(
      value = "Coordinators that a forced resume has replaced still renew key leases",
      message = "the gateway honors the deleted key")
  void gatewayThatWasCutOffWithReplacedCoordinatorsDropsADeletedKey() {
    AccessKey key = AccessKeys.generateKey("deleted", List.of());
    cluster.execute(new Command.CreateAccessKey(key));
    resumeDuringPartition();
    cluster.execute(new Command.DeleteAccessKey(key.id()));
    network.runFor(20_000);

    CoordinatorClient gateway = cluster.getClient("gateway1");
    assertThat(gateway.isKeySetCurrent() && gateway.getAccessKey(key.id()) != null)
        .as("the gateway honors the deleted key")
        .isFalse();
  }

  @Test
  @ExpectedFailure(
      value = "A copy of the state shows the registered coordinators, not the voters",
      message = "Expecting code to raise a throwable")
  void coordinatorsThatAreWipedBeforeTheyVoteAcknowledgeNoChange() {
    // coordinator5 and coordinator6 register, but cannot open a replica, so they are no voters.
    firstGroup.fullAddresses.addAll(NEW_ADDRESSES.subList(1, 3));
    cluster.startNode("coordinator4");
    network.waitUntil(10_000, () -> firstGroup.getVoters().size() == 4);
    cluster.execute(new Command.SetDraining(cluster.nodes.get("coordinator3").ref().id(), true));
    network.waitUntil(10_000, () -> firstGroup.getVoters().size() == 3);
    NEW_ADDRESSES.subList(1, 3).forEach(cluster::startNode);
    network.runFor(3_000);
    NEW_ADDRESSES.forEach(cluster::killNode);
    // A storage node contacts the second group only while it does not reach the first one.
    network.partition =
        (first, second) -> ADDRESSES.contains(first) && STORAGE_ADDRESSES.contains(second);
    startEmptyGroup(NEW_ADDRESSES);
    network.partition = (_, _) -> false;
    network.runFor(3_000);

    assertThatThrownBy(() -> network.await(createBucket(newAdmin, "refused")))
        .hasMessageContaining(FOREIGN_STATE_MESSAGE);
  }

  /** Replaces the current coordinators while they reach only the gateways. */
  private void resumeDuringPartition() {
    moveCoordinators();
    network.partition =
        (first, second) ->
            NEW_ADDRESSES.contains(first)
                && (ADDRESSES.contains(second) || STORAGE_ADDRESSES.contains(second));
    startEmptyGroup(ADDRESSES);
    network.await(cluster.admin.resumeWithoutQuorum(true));
    network.runFor(3_000);
    network.partition = (_, _) -> false;
    network.runFor(10_000);
  }

  private void moveCoordinators() {
    for (int index = 0; index < ADDRESSES.size(); index++) {
      String newAddress = NEW_ADDRESSES.get(index);
      cluster.coordinatorAddresses =
          Stream.concat(
                  firstGroup.getVoters().stream().map(NodeRef::address), Stream.of(newAddress))
              .toList();
      NodeRef added = cluster.startNode(newAddress).ref();
      network.waitUntil(10_000, () -> firstGroup.getVoters().contains(added));
      NodeRef drained = cluster.nodes.get(ADDRESSES.get(index)).ref();
      cluster.execute(new Command.SetDraining(drained.id(), true));
      network.waitUntil(10_000, () -> !firstGroup.getVoters().contains(drained));
      cluster.killNode(drained.address());
    }
    network.runFor(3_000);
  }

  private void startEmptyGroup(List<String> addresses) {
    cluster.raft = new SimulatedRaftGroup(network);
    cluster.coordinatorAddresses = addresses;
    addresses.forEach(cluster::startNode);
    network.runFor(10_000);
  }

  private void restartGroup(SimulatedRaftGroup group, List<String> addresses) {
    cluster.raft = group;
    cluster.coordinatorAddresses = addresses;
    addresses.forEach(this::restartNode);
    network.runFor(10_000);
  }

  private void restartNode(String address) {
    cluster.startNode(cluster.nodes.get(address).ref());
  }

  private static CompletableFuture<Long> createBucket(CoordinatorAdmin admin, String name) {
    return admin.executeCommand(new Command.CreateBucket(name, Long.MAX_VALUE));
  }

  private void assertRefusesChanges(CoordinatorAdmin admin, List<String> ownerAddresses) {
    assertThatThrownBy(() -> network.await(createBucket(admin, "refused")))
        .hasMessageContaining(FOREIGN_STATE_MESSAGE + ownerAddresses);
    assertThatThrownBy(() -> network.await(admin.getStatus()))
        .hasMessageContaining(FOREIGN_STATE_MESSAGE + ownerAddresses);
  }

  private void assertServesAllNodes(CoordinatorAdmin admin) {
    network.await(createBucket(admin, "after"));
    network.runFor(3_000);
    assertThat(network.await(admin.fetchState()).buckets()).containsOnlyKeys("before", "after");
    assertThat(network.await(admin.getStatus()).nodes())
        .filteredOn(node -> !node.info().name().startsWith("coordinator"))
        .hasSize(5)
        .allMatch(node -> node.health() == NodeHealth.LIVE);
    assertThat(cluster.getRegistry("gateway1").getCachedBucket("after")).isNotNull();
  }
}
