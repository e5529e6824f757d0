package dev.tessera.raft.jraft;

import static dev.tessera.raft.identity.StoredIdentities.hasLastContact;
import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import dev.tessera.raft.identity.DiskVerification;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.identity.Observation;
import dev.tessera.raft.identity.Position;
import dev.tessera.raft.identity.Progress;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops all nodes, and restarts the coordinator and two of the three replicas. */
class LastContactTest {
  @TempDir Path directory;
  @TempDir Path backup;
  private TestNode coordinator;
  private TestGroup group;
  private TestNode absent;
  private TestNode restored;
  private TestNode lagging;

  @BeforeEach
  void startGroup() throws IOException {
    coordinator = new TestNode(directory.resolve("coordinator"));
    coordinator.startHost();
    group =
        new TestGroup(directory, node -> node.coordinatorAddresses = List.of(coordinator.address));
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    absent = group.awaitLeader();
    restored = group.getOthers(absent).getFirst();
    lagging = group.getOthers(absent).getLast();
  }

  @AfterEach
  void stopNodes() throws IOException {
    group.close();
    coordinator.stop();
  }

  @Test
  void copyTakenWhileTheOthersWereDownWaitsAcrossRestarts() throws IOException {
    restoreOldCopy();

    restartWithoutAbsentNode();
    group.assertNoLeaderIsElected();
    group.restartNode(restored);
    group.assertNoLeaderIsElected();

    group.restartNode(absent);
    waitUntil(() -> restored.identity.getRetirement().isDone());
    // The disk of this node has outlived its observers too, and no intact peer has seen its end.
    group.assertNoLeaderIsElected();
    assertThat(absent.identity.getVerification().getAwaitedAddresses())
        .containsExactly(restored.address);
    Files.createFile(absent.directory.resolve(NodeIdentity.ACCEPTANCE_FILE_NAME));
    group.assertComplete(lagging);
  }

  @Test
  void oldCopyWaitsBesideAnEmptiedPeerAcrossRestarts() throws IOException {
    restoreOldCopy();
    FileUtils.deleteDirectory(absent.directory.toFile());
    group.restartNode(absent);

    assertRestoredNodeWaits();
    group.restartNode(restored);
    group.assertNoLeaderIsElected();
  }

  /** The informed node runs, but sends no Raft message before it has opened its replica. */
  @Test
  void copyFromTheLastGenerationIsRejectedByAPeerWithoutAnOpenReplica() throws IOException {
    lagging.stop();
    NodeIdentity identity = restored.identity;
    synchronized (identity) {
      copyDisk(restored);
      group.writeKeys(10, 16);
      absent.stop();
      coordinator.stop();
    }
    stopNodes();
    restoreDisk(restored);

    absent.startHost();
    group.restartNode(lagging);
    group.restartNode(restored);
    group.assertNoLeaderIsElected();

    waitUntil(restored.failure::isDone);
    assertThat(restored.failure.join()).hasMessageContaining("nodeId=" + absent.self.id());
  }

  @ParameterizedTest(name = "stopsAcceptedNode={0}")
  @ValueSource(booleans = {false, true})
  void peerThatReturnsAfterAnOldCopyWasAcceptedRejoinsEmpty(boolean stopsAcceptedNode)
      throws IOException {
    restoreOldCopy();
    group.clearAcknowledgedKeys();
    lagging.acceptsDisk = true;
    restored.acceptsDisk = true;
    restartWithoutAbsentNode();
    group.writeKeys(10, 16);
    waitUntil(() ->
        coordinator
                .identity
                .getLedger()
                .getObservation(restored.self.id(), "")
                .position()
                .sequence()
            == restored.identity.getGeneration());
    if (stopsAcceptedNode) {
      restored.stop();
    }

    group.restartNode(absent);
    waitUntil(() ->
        !group.initialVoters.contains(absent.self) || absent.identity.getRetirement().isDone());
    group.restartNode(absent);
    NodeRef newSelf = absent.self;
    group.restartNode(restored);

    assertThat(group.initialVoters).contains(restored.self).doesNotContain(newSelf);
    group.changeMembership(replica -> replica.addVoter(newSelf));
    group.nodes.forEach(group::assertComplete);
  }

  /** The entries of {@code laterEntryBytes} make the leader send entries or a snapshot. */
  @ParameterizedTest(name = "laterEntryBytes={0}")
  @ValueSource(ints = {16, 200 << 10})
  void keepsAnAcceptedCopyFromThePeersLastGeneration(int laterEntryBytes) throws IOException {
    acceptCopyFromTheLastGeneration(0);
    group.writeKeys(10, laterEntryBytes);

    assertReturningPeerIsRebuilt();
  }

  @Test
  void peerWithLaterAbandonedTermsWinsNoElection() throws IOException {
    acceptCopyFromTheLastGeneration(3);
    group.writeKeys(10, 16);
    restored.stop();
    lagging.acceptsDisk = true;
    group.restartNode(lagging);

    assertReturningPeerIsRebuilt();
  }

  @Test
  void keepsACopyThatWasAcceptedWithTwoPeersDownOnceTheLaggingOneHasReturned() throws IOException {
    restoreOldCopy();
    group.clearAcknowledgedKeys();
    restored.acceptsDisk = true;
    coordinator.startHost();
    group.restartNode(restored);
    waitUntil(() -> restored.identity.getVerification().getAwaitedAddresses().isEmpty());
    lagging.acceptsDisk = true;
    group.restartNode(lagging);
    group.writeKeys(10, 16);

    assertReturningPeerIsRebuilt();
  }

  /** The lost run has 100 entries and {@code electionCount} elections, but no later generation. */
  private void acceptCopyFromTheLastGeneration(int electionCount) throws IOException {
    stopObservers();
    NodeIdentity identity = restored.identity;
    synchronized (identity) {
      copyDisk(restored);
      for (int count = 0; count < electionCount; count++) {
        TestNode successor = count % 2 == 0 ? restored : absent;
        waitUntil(() -> {
          group.awaitLeader().replica.transferLeadership(successor.self);
          return successor.isLeader();
        });
      }
      group.writeKeys(100, 16);
      group.assertComplete(absent);
      absent.stop();
    }
    stopNodes();
    restoreDisk(restored);
    group.clearAcknowledgedKeys();
    lagging.acceptsDisk = true;
    restored.acceptsDisk = true;
    restartWithoutAbsentNode();
  }

  private void assertReturningPeerIsRebuilt() throws IOException {
    absent.acceptsDisk = restored.host == null;
    group.restartNode(absent);
    waitUntil(() -> absent.failure.isDone() || restored.failure.isDone() || absent.isLeader());
    assertThat(restored.failure).isNotDone();
    assertThat(absent.isLeader()).isFalse();
    assertThat(absent.failure.join()).hasMessageContaining("has accepted an old disk");
    absent.replica.close();
    absent.openReplica(group.initialVoters);
    if (restored.host == null) {
      group.restartNode(restored);
    }

    group.nodes.forEach(group::assertComplete);
    assertThat(absent.state.listKeys()).isEqualTo(restored.state.listKeys());
    assertThat(group.nodes).noneMatch(this::isRetired);
  }

  @Test
  void peerThatWasCutOffDuringAnAcceptanceRetiresWhileTheAcceptedNodeIsDown() throws IOException {
    stopObservers();
    copyDisk(restored);
    long copiedGeneration = restored.identity.getGeneration();
    group.writeKeys(10, 16);
    waitUntil(() ->
        absent.identity.getLedger().getObservation(restored.self.id(), "").position().sequence()
            > copiedGeneration);
    absent.isUnreachable = _ -> true;
    restored.stop();
    waitUntil(() -> !absent.isLeader());
    restoreDisk(restored);
    group.clearAcknowledgedKeys();
    for (TestNode node : List.of(lagging, restored)) {
      node.acceptsDisk = true;
      node.isUnreachable = absent.address::equals;
    }
    restartWithoutAbsentNode();
    group.writeKeys(10, 16);
    restored.stop();

    lagging.isUnreachable = _ -> false;
    absent.isUnreachable = _ -> false;

    waitUntil(() -> absent.identity.getRetirement().isDone());
    group.restartNode(restored);
    group.assertComplete(lagging);
  }

  /** The accepted disk has no majority, so it has acknowledged nothing that the two lack. */
  @Test
  void keepsTwoPeersThatWereDownWhenAnOldCopyWasAccepted() throws IOException {
    coordinator.stop();
    long generation = restored.identity.getGeneration();
    waitUntil(() -> restored.identity.getGeneration() >= generation + 3);
    copyDisk(restored);
    long copiedGeneration = restored.identity.getGeneration();
    group.writeKeys(10, 16);
    for (TestNode peer : List.of(absent, lagging)) {
      waitUntil(() ->
          peer.identity.getLedger().getObservation(restored.self.id(), "").position().sequence()
              > copiedGeneration);
    }
    stopNodes();
    restoreDisk(restored);
    restored.acceptsDisk = true;
    coordinator.startHost();
    group.restartNode(restored);
    waitUntil(() -> restored.identity.getVerification().getAwaitedAddresses().isEmpty());

    group.restartNode(absent);
    group.restartNode(lagging);

    waitUntil(() -> hasLeader() || (isRetired(absent) && isRetired(lagging)));
    assertThat(hasLeader()).isTrue();
    group.nodes.forEach(group::assertComplete);
  }

  private boolean isRetired(TestNode node) {
    return !group.initialVoters.contains(node.self) || node.identity.getRetirement().isDone();
  }

  @Test
  void operatorEndsTheWaitOfACurrentDisk() throws IOException {
    stopObservers();
    group.writeKeys(10, 16);
    stopNodes();
    lagging.acceptsDisk = true;
    restartWithoutAbsentNode();
    group.assertNoLeaderIsElected();

    Path file = Files.createFile(restored.directory.resolve(NodeIdentity.ACCEPTANCE_FILE_NAME));

    group.assertComplete(lagging);
    waitUntil(() -> Files.notExists(file));
    group.restartNode(absent);
    group.assertComplete(absent);
    assertThat(group.initialVoters).contains(absent.self);
  }

  /** The coordinator's disk is restored too, so only the absent node has seen the first run. */
  @Test
  void keepsACopyThatWasAcceptedTwice() throws IOException {
    stopObservers();
    stopNodes();
    List<TestNode> copiedNodes = List.of(coordinator, restored, lagging);
    for (TestNode node : copiedNodes) {
      copyDisk(node);
    }
    lagging.acceptsDisk = true;
    restored.acceptsDisk = true;
    restartWithoutAbsentNode();
    group.assertComplete(restored);
    group.restartNode(absent);
    for (TestNode node : List.of(restored, lagging)) {
      waitUntil(() ->
          absent.identity.getLedger().getObservation(node.self.id(), "").position().sequence()
              > node.identity.createReport(0).progress().start().sequence());
    }
    stopNodes();
    for (TestNode node : copiedNodes) {
      restoreDisk(node);
    }
    restartWithoutAbsentNode();
    group.writeKeys(10, 16);

    group.restartNode(absent);

    waitUntil(() ->
        isRetired(restored)
            || isRetired(absent)
            || absent.failure.isDone()
            || absent.state.listKeys().equals(restored.state.listKeys()));
    assertThat(isRetired(restored)).as("the retirement of the accepted disk").isFalse();
    group.assertComplete(restored);
  }

  /** The second accepted disk has seen the run that the first acceptance abandoned. */
  @Test
  void keepsTheLaterOfTwoAcceptedDisks() throws IOException {
    stopObservers();
    copyDisk(absent);
    long copiedGeneration = absent.identity.getGeneration();
    waitUntil(() -> getSeenGeneration(restored, absent) > copiedGeneration);
    stopNodes();
    restoreDisk(absent);
    copyDisk(coordinator);
    copyDisk(lagging);
    coordinator.startHost();
    lagging.startHost();
    absent.acceptsDisk = true;
    group.restartNode(absent);
    waitUntil(() -> absent.identity.getAcceptedSequence() > 0);
    stopNodes();
    restoreDisk(coordinator);
    restoreDisk(lagging);
    restored.acceptsDisk = true;
    restartWithoutAbsentNode();
    group.writeKeys(10, 16);

    group.restartNode(absent);

    waitUntil(() ->
        isRetired(restored)
            || getSeenGeneration(restored, absent) >= absent.identity.getAcceptedSequence());
    assertThat(isRetired(restored)).as("the retirement of the later accepted disk").isFalse();
    group.assertComplete(absent);
    group.assertComplete(restored);
  }

  private static long getSeenGeneration(TestNode observer, TestNode node) {
    Observation seen = observer.identity.getLedger().getObservation(node.self.id(), "");
    return seen == null ? 0 : seen.position().sequence();
  }

  @Test
  void diskThatAllItsVotersAcceptedNeedsNoEvidenceForLaterVoters() throws IOException {
    stopObservers();
    stopNodes();
    restartWithoutAbsentNode();
    group.restartNode(absent);

    waitUntil(() -> restored.identity.getVerification().isVerifiedFor(List.of("127.0.0.1:1")));
  }

  @Test
  void startsWithoutAnOperatorAfterAPowerLoss() throws IOException {
    restartFromOneInstant(0);
    group.assertComplete(lagging);
  }

  /** The three running nodes have the same files as in the previous test. */
  @Test
  @ExpectedFailure(
      value = "A copy from the instant at which all its observers failed passes as current",
      message = "a leader without the acknowledged writes")
  void rejectsACopyFromTheInstantAtWhichItsObserversFailed() throws IOException {
    restartFromOneInstant(10);
    await()
        .atMost(TestGroup.TIMEOUT)
        .until(() -> restored.identity.getRetirement().isDone() || hasLeader());
    assertThat(hasLeader()).as("a leader without the acknowledged writes").isFalse();
  }

  /** Every node has the same files as after a stop at the time of the copies. */
  @Test
  @ExpectedFailure(
      value = "No node remembers the later writes after a rollback of all disks",
      message = "a leader without the acknowledged writes")
  void rejectsARollbackOfTheWholeCluster() throws IOException {
    stopNodes();
    List<TestNode> nodes = List.of(coordinator, absent, restored, lagging);
    for (TestNode node : nodes) {
      copyDisk(node);
    }
    restartWithoutAbsentNode();
    group.restartNode(absent);
    group.writeKeys(10, 16);
    stopNodes();
    for (TestNode node : nodes) {
      restoreDisk(node);
    }

    restartWithoutAbsentNode();
    group.restartNode(absent);

    waitUntil(() -> hasLeader() || group.nodes.stream().anyMatch(this::isRetired));
    assertThat(hasLeader()).as("a leader without the acknowledged writes").isFalse();
  }

  /** The observer has seen a later generation of the same run, as before such a restore. */
  @ParameterizedTest(name = "isSeenByCoordinator={0}")
  @ValueSource(booleans = {false, true})
  void machineThatWasRestoredWithItsMemoryRetires(boolean isSeenByCoordinator) {
    recordLaterGeneration(isSeenByCoordinator ? coordinator : absent);

    waitUntil(() -> restored.identity.getRetirement().isDone());
    group.assertComplete(lagging);
  }

  /** The other two nodes receive the same messages as when the observer has failed. */
  @Test
  @ExpectedFailure(
      value = "A machine that was restored with its memory is not verified again",
      message = "a commit by the restored machine's majority")
  void machineThatWasRestoredWithItsMemoryFormsNoMajorityBeforeAnObserverAnswers()
      throws IOException {
    List<TestNode> majority = List.of(restored, lagging);
    majority.forEach(node -> node.isUnreachable = absent.address::equals);
    absent.isUnreachable = _ -> true;
    // The restart ends the calls that are in flight.
    group.restartNode(absent);
    recordLaterGeneration(absent);

    waitUntil(() -> isRetired(restored) || majority.stream().anyMatch(TestGroup::canCommit));
    boolean hasCommitted = !isRetired(restored);
    group.nodes.forEach(node -> node.isUnreachable = _ -> false);
    waitUntil(() -> isRetired(restored));

    assertThat(hasCommitted).as("a commit by the restored machine's majority").isFalse();
  }

  /** Makes {@code observer} remember a later generation of the restored node's present run. */
  private void recordLaterGeneration(TestNode observer) {
    Progress now = restored.identity.createReport(0).progress();
    Position later = new Position(now.current().sequence() + 1_000, 0);
    observer
        .identity
        .getLedger()
        .recordProgress(restored.self, "", new Progress(now.incarnation(), now.start(), later));
  }

  @Test
  void startsAfterASecondPowerLossDuringPartialVerification() throws IOException {
    restartPartiallyVerified();
    await().atMost(TestGroup.TIMEOUT).until(() -> tryCutPower(List.of(lagging), List.of(restored)));
    stopNodes();
    restoreDisk(restored);
    restoreDisk(lagging);

    restartWithoutAbsentNode();

    group.assertComplete(lagging);
  }

  /** Neither the coordinator nor the other replica has seen the last minor generations. */
  @Test
  void partiallyVerifiedDiskThatOutlivedItsLastContactsWaits() throws IOException {
    restartPartiallyVerified();
    lagging.stop();
    waitForMinorGenerations(restored);
    stopNodes();

    assertRestoredNodeWaits();
  }

  @Test
  void oldCopyGainsNoLastContactDuringPartialVerification() throws IOException {
    stopObservers();
    copyDisk(restored);
    group.writeKeys(10, 16);
    stopNodes();
    restoreDisk(restored);
    restartWithSecondGroup();
    stopNodes();

    assertRestoredNodeWaits();
  }

  @Test
  void removedReplicaDoesNotWaitForARemovedPeer() throws IOException {
    stopObservers();
    restored.stop();
    coordinator.startHost();
    lagging.acceptsDisk = true;
    group.restartNode(lagging);
    group.changeMembership(replica -> replica.removeReplica(restored.self));
    waitUntil(() -> {
      group.awaitLeader().replica.transferLeadership(lagging.self);
      return lagging.isLeader();
    });
    group.changeMembership(replica -> replica.removeReplica(absent.self));
    absent.stop();
    group.assertComplete(lagging);

    group.restartNode(restored);
    restored.replica.destroy();

    DiskVerification verification = restored.identity.getVerification();
    assertThatNoException()
        .isThrownBy(() ->
            await()
                .atMost(Duration.ofSeconds(5))
                .until(() -> verification.getAwaitedAddresses().isEmpty()));
  }

  /** Stops all nodes, and restores a copy of which only the absent node has seen a later state. */
  private void restoreOldCopy() throws IOException {
    stopObservers();
    copyDisk(restored);
    long copiedGeneration = restored.identity.getGeneration();
    group.writeKeys(10, 16);
    waitUntil(() ->
        absent.identity.getLedger().getObservation(restored.self.id(), "").position().sequence()
            > copiedGeneration);
    stopNodes();
    restoreDisk(restored);
  }

  private void assertRestoredNodeWaits() throws IOException {
    lagging.acceptsDisk = true;
    restartWithoutAbsentNode();
    group.assertNoLeaderIsElected();
    assertThat(restored.identity.getVerification().getAwaitedAddresses()).contains(absent.address);
  }

  /** Restarts two replicas that are each other's last contacts, without the coordinator. */
  private void restartPartiallyVerified() throws IOException {
    await()
        .atMost(TestGroup.TIMEOUT)
        .until(() -> tryCutPower(List.of(coordinator, lagging), List.of(coordinator, restored)));
    stopNodes();
    restoreDisk(restored);
    restoreDisk(lagging);
    restartWithSecondGroup();
  }

  /** Adds the voters of a group without the absent node, which are verified by each other. */
  private void restartWithSecondGroup() throws IOException {
    group.restartNode(lagging);
    group.restartNode(restored);
    List<NodeRef> voters = List.of(lagging.self, restored.self);
    lagging.identity.verifyWithVoters("second", voters);
    restored.identity.verifyWithVoters("second", voters);
    waitForMinorGenerations(lagging);
    waitForMinorGenerations(restored);
  }

  private static void waitForMinorGenerations(TestNode node) {
    long initial = getMinorGeneration(node);
    waitUntil(() -> getMinorGeneration(node) >= initial + 3);
  }

  private static long getMinorGeneration(TestNode node) {
    return node.identity.createReport(0).progress().current().logIndex();
  }

  private boolean hasLeader() {
    return group.nodes.stream().anyMatch(TestNode::isLeader);
  }

  private void restartFromOneInstant(int laterWriteCount) throws IOException {
    await()
        .atMost(TestGroup.TIMEOUT)
        .until(() -> tryCutPower(List.of(coordinator), List.of(coordinator)));
    lagging.stop();
    group.writeKeys(laterWriteCount, 16);
    stopNodes();
    restoreDisk(restored);
    restoreDisk(lagging);
    restartWithoutAbsentNode();
  }

  /**
   * Stops the coordinator and copies two disks, if these have the given last contacts. The monitors
   * hold back the next generations.
   */
  private boolean tryCutPower(List<TestNode> restoredContacts, List<TestNode> laggingContacts)
      throws IOException {
    NodeIdentity restoredIdentity = restored.identity;
    NodeIdentity laggingIdentity = lagging.identity;
    synchronized (restoredIdentity) {
      synchronized (laggingIdentity) {
        if (!hasLastContacts(restored, restoredContacts)
            || !hasLastContacts(lagging, laggingContacts)) {
          return false;
        }
        coordinator.stop();
        copyDisk(restored);
        copyDisk(lagging);
        return true;
      }
    }
  }

  private static boolean hasLastContacts(TestNode node, List<TestNode> contacts)
      throws IOException {
    for (TestNode contact : contacts) {
      if (!hasLastContact(node.directory, contact.self.id())) {
        return false;
      }
    }
    return true;
  }

  private void stopObservers() throws IOException {
    lagging.stop();
    coordinator.stop();
    long generation = restored.identity.getGeneration();
    waitUntil(() -> restored.identity.getGeneration() >= generation + 3);
  }

  private void restartWithoutAbsentNode() throws IOException {
    coordinator.startHost();
    group.restartNode(lagging);
    group.restartNode(restored);
  }

  private void copyDisk(TestNode node) throws IOException {
    NodeIdentity identity = node.identity;
    synchronized (identity) {
      FileUtils.copyDirectory(node.directory.toFile(), getBackup(node).toFile());
    }
  }

  private void restoreDisk(TestNode node) throws IOException {
    FileUtils.deleteDirectory(node.directory.toFile());
    FileUtils.copyDirectory(getBackup(node).toFile(), node.directory.toFile());
  }

  private Path getBackup(TestNode node) {
    return backup.resolve(node.directory.getFileName());
  }
}
