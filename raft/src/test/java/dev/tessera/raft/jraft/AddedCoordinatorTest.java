package dev.tessera.raft.jraft;

import static dev.tessera.raft.identity.StoredIdentities.hasLastContact;
import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.awaitility.Awaitility.await;

import dev.tessera.raft.identity.DiskVerification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a coordinator that is in no storage node's configured list. */
class AddedCoordinatorTest {
  @TempDir Path directory;
  @AutoClose TestGroup group;
  private List<TestNode> storageNodes;
  private TestNode coordinator;

  @BeforeEach
  void addCoordinator() throws IOException {
    group = new TestGroup(directory);
    storageNodes = List.copyOf(group.nodes);
    coordinator = group.addNode();
    coordinator.coordinatorAddresses = List.of(coordinator.address);
  }

  @Test
  void storageNodesConfirmItsDisk() throws IOException {
    registerCoordinator();
    for (TestNode node : storageNodes) {
      await()
          .atMost(TestGroup.TIMEOUT)
          .until(() -> hasLastContact(coordinator.directory, node.self.id()));
    }

    coordinator.stop();
    coordinator.startHost();

    awaitVerification();
  }

  @Test
  void operatorAcceptsItsDiskIfNoStorageNodeHadReported() throws IOException {
    coordinator.stop();
    coordinator.acceptsDisk = true;
    coordinator.startHost();

    registerCoordinator();

    awaitVerification();
  }

  @Test
  void otherAddedCoordinatorsDoNotConfirmItsDisk() throws IOException {
    for (int count = 0; count < 2; count++) {
      TestNode added = group.addNode();
      added.stop();
      added.coordinatorAddresses = List.of(coordinator.address, added.address);
      added.startHost();
      await()
          .atMost(TestGroup.TIMEOUT)
          .until(() -> hasLastContact(coordinator.directory, added.self.id()));
    }

    coordinator.stop();
    coordinator.acceptsDisk = true;
    coordinator.startHost();

    DiskVerification verification = coordinator.identity.getVerification();
    await()
        .during(TestGroup.ELECTION_OBSERVATION)
        .atMost(TestGroup.TIMEOUT)
        .until(() -> !verification.isVerifiedFor(List.of("127.0.0.1:1")));
    registerCoordinator();
    awaitVerification();
  }

  private void registerCoordinator() {
    storageNodes.forEach(
        node -> node.identity.setRegisteredCoordinatorAddresses(List.of(coordinator.address)));
  }

  private void awaitVerification() {
    waitUntil(() -> coordinator.identity.getVerification().isVerifiedFor(List.of("127.0.0.1:1")));
  }
}
