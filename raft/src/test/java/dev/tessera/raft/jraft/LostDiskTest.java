package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.FileDamage;
import dev.tessera.raft.identity.Observation;
import dev.tessera.raft.identity.Position;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Most tests commit writes on the leader and one follower, stop both, damage that follower and
 * start it beside the replica that missed the writes. If those two elected a leader, the writes
 * were lost.
 */
class LostDiskTest {
  @TempDir Path directory;
  private TestGroup group;
  private TestNode leader;
  private TestNode damaged;
  private TestNode lagging;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory);
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    leader = group.awaitLeader();
    damaged = group.getOthers(leader).getFirst();
    lagging = group.getOthers(leader).getLast();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void emptyDiskJoinsAsANewNode() throws IOException {
    group.addCoordinator();
    commitWithoutLaggingReplica();
    FileUtils.deleteDirectory(damaged.directory.toFile());
    NodeRef oldSelf = damaged.self;
    assertNoElectionWithoutLeader();

    assertThat(damaged.self.id()).isNotEqualTo(oldSelf.id());
    group.changeMembership(replica -> replica.addVoter(damaged.self));
    group.changeMembership(replica -> replica.removeReplica(oldSelf));
    group.nodes.forEach(group::assertComplete);
  }

  /**
   * Without coordinators and observers, the two other disks look like an old copy and a lagging
   * one.
   */
  @Test
  void currentDisksWaitBesideAnEmptyOneWhileNothingElseConfirmsThem() throws IOException {
    commitWithoutLaggingReplica();
    FileUtils.deleteDirectory(damaged.directory.toFile());
    for (TestNode node : List.of(lagging, damaged, leader)) {
      group.restartNode(node);
    }

    group.assertNoLeaderIsElected();
    assertThat(leader.identity.getVerification().getAwaitedAddresses())
        .containsExactly(damaged.address);
  }

  @Test
  void oldDiskThatAPeerRecognizesGetsANewIdAndKeepsItsFiles() throws IOException {
    TestNode coordinator = group.addCoordinator();
    copyDamagedNode();
    awaitGenerationKnownTo(lagging);
    commitWithoutLaggingReplica();
    coordinator.stop();
    restoreDamagedNode();
    NodeRef oldSelf = damaged.self;
    Path oldReplica = damaged.getReplicaDirectory();
    group.restartNode(lagging);
    group.restartNode(damaged);
    group.assertNoLeaderIsElected();
    waitUntil(() -> !damaged.self.equals(oldSelf) || damaged.identity.getRetirement().isDone());
    coordinator.startHost();
    group.restartNode(leader);
    group.assertComplete(lagging);

    // If the old disk did not know the peer's address, it learns the result only after its start.
    group.restartNode(damaged);
    assertThat(damaged.self.id()).isNotEqualTo(oldSelf.id());
    assertThat(oldReplica).isNotEmptyDirectory();
  }

  @Test
  void oldDiskThatOnlyTheCoordinatorRecognizesGetsANewId() throws IOException {
    TestNode coordinator = group.addCoordinator();
    lagging.stop();
    copyDamagedNode();
    awaitGenerationKnownTo(coordinator);
    commitWithoutLaggingReplica();
    restoreDamagedNode();
    NodeRef oldSelf = damaged.self;
    assertNoElectionWithoutLeader();

    assertThat(damaged.self.id()).isNotEqualTo(oldSelf.id());
  }

  @Test
  void oldDiskThatNoRunningNodeRecognizesWaitsAcrossRestarts() throws IOException {
    TestNode coordinator = group.addCoordinator();
    lagging.stop();
    copyDamagedNode();
    commitWithoutLaggingReplica();
    coordinator.stop();
    restoreDamagedNode();
    group.restartNode(lagging);
    group.restartNode(damaged);
    long generation = damaged.identity.getGeneration();
    group.assertNoLeaderIsElected();
    group.restartNode(damaged);
    group.assertNoLeaderIsElected();
    assertThat(damaged.identity.getGeneration()).isEqualTo(generation);

    group.restartNode(leader);
    waitUntil(() -> damaged.identity.getRetirement().isDone());
    coordinator.startHost();
    group.assertComplete(lagging);
  }

  @Test
  void twoCurrentDisksElectALeaderOnceTheCoordinatorAcceptsThem() throws IOException {
    TestNode coordinator = group.addCoordinator();
    group.close();
    group.restartNode(lagging);
    group.restartNode(damaged);
    group.assertNoLeaderIsElected();

    coordinator.startHost();
    group.assertComplete(lagging);
  }

  @Test
  void oldDiskThatStartsAloneRetiresWhenItsPeerReturns() throws IOException {
    copyDamagedNode();
    awaitGenerationKnownTo(lagging);
    group.close();
    restoreDamagedNode();
    NodeRef oldSelf = damaged.self;
    group.restartNode(damaged);
    assertThat(damaged.self).isEqualTo(oldSelf);

    group.restartNode(lagging);
    waitUntil(() -> damaged.identity.getRetirement().isDone() && hasFailed(damaged));
    group.restartNode(damaged);
    assertThat(damaged.self.id()).isNotEqualTo(oldSelf.id());
  }

  @Test
  void oldReplicaIsRecognizedEvenIfTheGenerationIsCurrent() throws IOException {
    copyDamagedNode();
    waitUntil(() -> {
      group.awaitLeader().replica.transferLeadership(damaged.self);
      return damaged.isLeader();
    });
    group.writeKeys(10, 16);
    damaged.stop();
    byte[] currentIdentity = Files.readAllBytes(damaged.directory.resolve("identity"));
    restoreDamagedNode();
    Files.write(damaged.directory.resolve("identity"), currentIdentity);
    group.restartNode(damaged);
    waitUntil(() -> damaged.identity.getRetirement().isDone());
    assertThat(damaged.identity.getRetirement().join()).contains("group=test");
  }

  @Test
  void replicaWithACorruptLogAbstainsUntilRebuilt() throws IOException {
    group.addCoordinator();
    commitWithoutLaggingReplica();
    FileDamage.flipByte(
        FileDamage.findFiles(damaged.getReplicaDirectory().resolve("log"), ".log").getFirst(), 10);
    assertNoElectionWithoutLeader();
    assertRebuiltUnderTheSameId();
  }

  /** The store returns to an earlier state or is corrupt, and the log or a peer has the rest. */
  @Test
  void replicaRecoversFromAManifestThatEndsBetweenTwoRecords() throws IOException {
    // The later entries follow a snapshot, and each restart flushes them into a table file.
    group.writeKeys(100, 16 << 10);
    for (int cutCount = 1; ; cutCount++) {
      group.restartNode(damaged);
      group.writeKeys(10, 16);
      group.assertComplete(damaged);
      damaged.stop();
      Path store = damaged.getReplicaDirectory().resolve("state");
      Path manifest = store.resolve(Files.readString(store.resolve("CURRENT")).strip());
      List<Integer> offsets = FileDamage.listRecordOffsets(manifest);
      if (cutCount > offsets.size()) {
        return;
      }
      Files.write(
          manifest,
          Arrays.copyOf(Files.readAllBytes(manifest), offsets.reversed().get(cutCount - 1)));

      group.restartNode(damaged);
      group.assertComplete(damaged);
    }
  }

  /** An empty replica rejects pre-votes anyway, but not once it has copied part of the log. */
  @Test
  void replicaThatDiscardedItsLogRejectsVotesAcrossRestarts() throws IOException {
    TestNode coordinator = group.addCoordinator();
    group.close();
    coordinator.startHost();
    FileUtils.deleteDirectory(damaged.getReplicaDirectory().toFile());
    group.restartNode(damaged);
    assertThat(damaged.grantsVote(100)).isFalse();
    group.restartNode(damaged);
    assertThat(damaged.grantsVote(101)).isFalse();
    damaged.stop();

    group.restartNode(lagging);
    assertThat(lagging.grantsVote(102)).isTrue();
    lagging.replica.destroy();
    lagging.openReplica(group.initialVoters);
    assertThat(lagging.grantsVote(103)).isFalse();
  }

  @Test
  void replicaWithALostLogTailIsRebuilt() throws IOException {
    TestNode coordinator = group.addCoordinator();
    group.restartNode(damaged);
    commitWithoutLaggingReplica();
    Files.delete(
        FileDamage.findFiles(damaged.getReplicaDirectory().resolve("log"), ".log").getLast());
    group.restartNode(leader);
    group.restartNode(damaged);
    waitUntil(() -> hasFailed(damaged));
    assertThat(damaged.replica.getFailure().join()).hasMessageContaining("end of the log");

    group.close();
    coordinator.startHost();
    assertNoElectionWithoutLeader();
    assertRebuiltUnderTheSameId();
  }

  @Test
  void lostLogTailThatNoRunningPeerHasSeenIsRecognized() throws IOException {
    group.addCoordinator();
    lagging.stop();
    copyDamagedNode();
    commitWithoutLaggingReplica();
    Path log = damaged.getReplicaDirectory().resolve("log");
    FileUtils.deleteDirectory(log.toFile());
    FileUtils.copyDirectory(
        directory.resolve("backup").resolve(damaged.directory.relativize(log)).toFile(),
        log.toFile());

    group.restartNode(lagging);
    group.restartNode(damaged);
    group.assertNoLeaderIsElected();
    assertNoElectionWithoutLeader();
    assertRebuiltUnderTheSameId();
  }

  @Test
  void oldReplicaThatNoRunningPeerHasSeenRetiresTheNode() throws IOException {
    group.addCoordinator();
    lagging.stop();
    copyDamagedNode();
    waitUntil(() -> {
      group.awaitLeader().replica.transferLeadership(damaged.self);
      return damaged.isLeader();
    });
    commitWithoutLaggingReplica();
    byte[] currentIdentity = Files.readAllBytes(damaged.directory.resolve("identity"));
    restoreDamagedNode();
    Files.write(damaged.directory.resolve("identity"), currentIdentity);

    group.restartNode(lagging);
    group.restartNode(damaged);
    group.assertNoLeaderIsElected();
    waitUntil(() -> damaged.identity.getRetirement().isDone());
  }

  /** The identity file can be a second behind, so a peer may know more than the node itself. */
  @Test
  void replicaStopsIfAPeerHasSeenALaterPosition() {
    Observation seen = new Observation(1, new Position(Long.MAX_VALUE, 0));
    assertThat(damaged.grantsVote(100, seen)).isFalse();
    waitUntil(() -> damaged.identity.getRetirement().isDone());
    assertThat(damaged.identity.getRetirement().join()).contains("nodeId=1 has seen");
  }

  @Test
  void scrubFindsACorruptTableFile() throws IOException {
    group.writeKeys(100, 16);
    group.assertComplete(damaged);
    damaged.stop();
    Path table = FileDamage.findFiles(damaged.getReplicaDirectory(), ".sst").getFirst();
    FileDamage.flipByte(table, Files.size(table) / 2);
    damaged.scrubPeriod = Duration.ofMillis(50);
    group.restartNode(damaged);
    waitUntil(() -> hasFailed(damaged));
    assertThat(damaged.replica.getFailure().join()).isInstanceOf(CorruptDataException.class);

    damaged.replica.close();
    damaged.openReplica(group.initialVoters);
    assertRebuiltUnderTheSameId();
  }

  @Test
  void voteFileSurvivesOneDamagedCopyAndRetiresTheNodeAfterTwo() throws IOException {
    Path voteFile = FileDamage.findFiles(damaged.directory, ".vote").getFirst();
    damaged.stop();
    FileDamage.flipByte(voteFile, 14);
    group.restartNode(damaged);
    group.assertComplete(damaged);

    damaged.stop();
    Files.write(voteFile, new byte[8192]);
    assertThatThrownBy(() -> group.restartNode(damaged))
        .hasRootCauseInstanceOf(CorruptDataException.class);
    waitUntil(() -> damaged.identity.getRetirement().isDone());
  }

  private static boolean hasFailed(TestNode node) {
    return node.failure.isDone();
  }

  private void commitWithoutLaggingReplica() throws IOException {
    lagging.stop();
    group.writeKeys(100, 16);
    leader.stop();
    damaged.stop();
  }

  /** Starts the two followers, and then the leader, with which the group must recover. */
  private void assertNoElectionWithoutLeader() throws IOException {
    group.restartNode(lagging);
    group.restartNode(damaged);
    group.assertNoLeaderIsElected();
    group.restartNode(leader);
    group.assertComplete(lagging);
  }

  private void assertRebuiltUnderTheSameId() throws IOException {
    assertThat(group.initialVoters).contains(damaged.self);
    group.assertComplete(damaged);
    waitUntil(() -> Files.notExists(damaged.getReplicaDirectory().resolveSibling("test.corrupt")));
    leader.stop();
    group.writeKeys(10, 16);
    group.assertComplete(damaged);
  }

  private void copyDamagedNode() throws IOException {
    damaged.stop();
    FileUtils.copyDirectory(damaged.directory.toFile(), directory.resolve("backup").toFile());
    group.restartNode(damaged);
  }

  private void restoreDamagedNode() throws IOException {
    FileUtils.deleteDirectory(damaged.directory.toFile());
    FileUtils.copyDirectory(directory.resolve("backup").toFile(), damaged.directory.toFile());
  }

  private void awaitGenerationKnownTo(TestNode observer) {
    long generation = damaged.identity.getGeneration();
    waitUntil(() -> {
      Observation seen = observer.identity.getLedger().getObservation(damaged.self.id(), "");
      return seen != null && seen.position().sequence() >= generation;
    });
  }
}
