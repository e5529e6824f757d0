package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.raft.identity.DiskVerification;
import dev.tessera.raft.identity.Position;
import dev.tessera.rpc.NodeRef;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts replicas beside a coordinator that accepts their disks as a last contact. */
class DisklessObserverTest {
  @TempDir Path directory;
  @TempDir File backup;
  @TempDir File coordinatorBackup;

  private final CompletableFuture<Boolean> observerResumption = new CompletableFuture<>();
  private TestGroup group;
  private TestNode coordinator;
  private TestNode observer;
  private TestNode restored;
  private TestNode lagging;
  private String absentAddress;

  @BeforeEach
  void startGroup() throws IOException {
    TestNode absent = new TestNode(directory.resolve("absent"));
    absent.startObserver();
    absent.stopNetwork();
    absentAddress = absent.address;
    observer = new TestNode(directory.resolve("observer"));
    observer.startObserver();
    group = new TestGroup(directory);
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    coordinator = group.addCoordinator();
    TestNode leader = group.awaitLeader();
    restored = group.getOthers(leader).getFirst();
    lagging = group.getOthers(leader).getLast();
    restored.identity.setObserverAddresses(List.of(observer.address));
    awaitGenerationReport();
  }

  @AfterEach
  void stopGroup() throws IOException {
    observerResumption.complete(true);
    group.close();
    observer.stopNetwork();
  }

  @Test
  void oldDiskWaitsForASlowObserverAndIsRejected() throws IOException {
    lagging.stop();
    restored.stop();
    coordinator.stop();
    FileUtils.copyDirectory(restored.directory.toFile(), backup);
    FileUtils.copyDirectory(coordinator.directory.toFile(), coordinatorBackup);
    coordinator.startHost();
    group.restartNode(restored);
    writeAndRestoreDisk();
    FileUtils.deleteDirectory(coordinator.directory.toFile());
    FileUtils.copyDirectory(coordinatorBackup, coordinator.directory.toFile());
    coordinator.startHost();
    group.restartNode(lagging);
    observer.pauseNetwork(observerResumption);
    restored.startHost();
    assertThat(restored.identity.getVerification().isVerifiedFor(List.of(absentAddress))).isFalse();

    observerResumption.complete(true);
    waitUntil(() -> restored.identity.getRetirement().isDone());
    assertThat(restored.identity.getVerification().isVerifiedFor(List.of(absentAddress))).isFalse();
  }

  @Test
  void writesOfAPartlyVerifiedNodeMakeItsCopyOld() throws IOException {
    restored.stop();
    coordinator.stop();
    FileUtils.copyDirectory(restored.directory.toFile(), backup);
    restored.coordinatorAddresses = List.of(absentAddress);
    restored.startHost();
    restored.identity.verifyWithVoters("other", List.of(new NodeRef(1, absentAddress)));
    restored.openReplica(group.initialVoters);
    long generation = restored.identity.getGeneration();
    writeAndRestoreDisk();
    assertThat(restored.identity.getGeneration()).isEqualTo(generation);

    NodeRef oldSelf = restored.self;
    restored.startHost();
    waitUntil(() -> !restored.self.equals(oldSelf) || restored.identity.getRetirement().isDone());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentDiskAwaitsAPausedObserverButNotADeadOne(boolean paused) throws Exception {
    TestNode responsive = new TestNode(directory.resolve("responsive"));
    responsive.startObserver();
    restored.identity.setObserverAddresses(List.of(observer.address, responsive.address));
    awaitGenerationReport();
    group.close();
    if (paused) {
      observer.pauseNetwork(observerResumption);
    } else {
      observer.stopNetwork();
    }
    coordinator.startHost();

    group.restartNode(lagging);
    group.restartNode(restored);

    if (paused) {
      Thread.sleep(4_000); // Longer than the timeout of one round.
      assertThat(restored.identity.getVerification().isVerifiedFor(List.of(absentAddress)))
          .isFalse();
      observerResumption.complete(true);
    }
    group.assertComplete(restored);
    responsive.stopNetwork();
  }

  @Test
  void waitsWhileNoObserverResponds() throws Exception {
    group.close();
    observer.pauseNetwork(observerResumption);
    coordinator.startHost();
    restored.startHost();

    assertUnverifiedAfterOneRound();
    observerResumption.complete(true);
    waitUntil(() -> restored.identity.getVerification().isVerifiedFor(List.of(absentAddress)));
  }

  @Test
  void restartedObserverDoesNotEndTheWaitForAPausedOne() throws Exception {
    restored.identity.setObserverAddresses(List.of(observer.address, absentAddress));
    awaitGenerationReport();
    group.close();
    TestNode restarted = restartAbsentObserver();
    observer.pauseNetwork(observerResumption);
    coordinator.startHost();
    restored.startHost();

    assertUnverifiedAfterOneRound();
    observerResumption.complete(true);
    waitUntil(() -> restored.identity.getVerification().isVerifiedFor(List.of(absentAddress)));
    restarted.stopNetwork();
  }

  @Test
  void restartedObserverDoesNotEndTheWaitForAnUnreachableMajority() throws Exception {
    TestNode unreachable = new TestNode(directory.resolve("unreachable"));
    unreachable.startObserver();
    restored.identity.setObserverAddresses(
        List.of(observer.address, unreachable.address, absentAddress));
    awaitGenerationReport();
    group.close();
    TestNode restarted = restartAbsentObserver();
    coordinator.startHost();
    observer.stopNetwork();
    unreachable.stopNetwork();
    restored.startHost();

    Thread.sleep(1_000); // Several rounds.
    assertThat(restored.identity.getVerification().isVerifiedFor(List.of(absentAddress))).isFalse();

    observer.startObserver();
    waitUntil(() -> restored.identity.getVerification().isVerifiedFor(List.of(absentAddress)));
    restarted.stopNetwork();
  }

  @ParameterizedTest(name = "restartsObserver={0}")
  @ValueSource(booleans = {false, true})
  void emptiedPeerCountsOnlyIfAnObserverHasSeenTheLastGeneration(boolean restartsObserver)
      throws Exception {
    restored.stop();
    group.close();
    FileUtils.deleteDirectory(lagging.directory.toFile());
    if (restartsObserver) {
      observer.stopNetwork();
      observer.startObserver();
    }
    for (TestNode node : group.getOthers(restored)) {
      group.restartNode(node);
    }
    group.restartNode(restored);
    group.restartNode(restored);

    DiskVerification verification = restored.identity.getVerification();
    if (restartsObserver) {
      Thread.sleep(2_000); // Two periodic reports.
      assertThat(verification.getAwaitedAddresses()).contains(lagging.address);
    } else {
      waitUntil(() -> verification.getAwaitedAddresses().isEmpty());
    }
  }

  @Test
  void observerDoesNotCountAsACoordinator() throws IOException {
    group.close();
    restored.coordinatorAddresses = List.of(observer.address);
    restored.startHost();
    assertThat(restored.identity.getVerification().isVerifiedFor(List.of(absentAddress))).isFalse();
  }

  private void writeAndRestoreDisk() throws IOException {
    group.writeKeys(10, 16);
    awaitGenerationReport();
    group.close();
    FileUtils.deleteDirectory(restored.directory.toFile());
    FileUtils.copyDirectory(backup, restored.directory.toFile());
  }

  /** Waits for two new generations, because a node stores each one before it reports it. */
  private void awaitGenerationReport() {
    for (int index = 0; index < 2; index++) {
      Position previous = getGeneration();
      waitUntil(() -> previous.isBelow(getGeneration()));
    }
  }

  private Position getGeneration() {
    return restored.identity.createReport(0).progress().current();
  }

  private TestNode restartAbsentObserver() throws IOException {
    TestNode restarted = new TestNode(directory.resolve("restarted"));
    restarted.address = absentAddress;
    restarted.startObserver();
    return restarted;
  }

  private void assertUnverifiedAfterOneRound() throws InterruptedException {
    Thread.sleep(4_000); // Longer than the timeout of one round.
    assertThat(restored.identity.getVerification().isVerifiedFor(List.of(absentAddress))).isFalse();
  }
}
