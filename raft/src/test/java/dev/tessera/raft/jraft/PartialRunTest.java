package dev.tessera.raft.jraft;

import static dev.tessera.raft.identity.StoredIdentities.hasPartialRunContact;
import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.identity.Position;
import dev.tessera.rpc.NodeRef;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node without last contacts joins a group, while another replica on its disk stays closed. */
class PartialRunTest {
  private static final String CLOSED_GROUP = "closed";

  @TempDir Path directory;
  @TempDir File backup;
  private TestGroup group;
  private TestNode coordinator;
  private TestNode joined;
  private List<NodeRef> closedVoters;

  @BeforeEach
  void joinGroup() throws IOException {
    coordinator = new TestNode(directory.resolve("coordinator"));
    coordinator.startHost();
    coordinator.stop();
    group =
        new TestGroup(directory, node -> node.coordinatorAddresses = List.of(coordinator.address));
    joined = group.addNode();
    closedVoters = List.of(joined.self, new NodeRef(1, coordinator.address));
    joined.host.openReplica(CLOSED_GROUP, closedVoters, new RowStateMachine());
    joined.stop();
    coordinator.startHost();
    group.restartNode(joined);
    group.changeMembership(replica -> replica.addVoter(joined.self));
    group.writeKeys(10, 16);
    group.assertComplete(joined);
  }

  @AfterEach
  void stopNodes() throws IOException {
    group.close();
    coordinator.stop();
  }

  @Test
  void rejectsAnOldCopy() throws IOException {
    copyDisk();
    group.writeKeys(10, 16);
    waitForGenerations();
    NodeRef oldSelf = joined.self;
    restoreDisk();

    joined.startHost();

    waitUntil(() -> !joined.self.equals(oldSelf) || joined.identity.getRetirement().isDone());
  }

  @Test
  void contactsConfirmOnlyTheJoinedGroupAfterEachPowerLoss() throws IOException {
    for (TestNode node : group.getOthers(joined)) {
      node.stop();
    }
    for (int count = 0; count < 2; count++) {
      await().atMost(TestGroup.TIMEOUT).until(this::tryCutPower);
      restoreDisk();
      coordinator.startHost();

      group.restartNode(joined);

      waitUntil(joined.replica::isDiskVerified);
      assertThat(joined.identity.getVerification().getAwaitedAddresses()).isEmpty();
      waitForGenerations();
    }
    assertThat(
            joined
                .host
                .openReplica(CLOSED_GROUP, closedVoters, new RowStateMachine())
                .isDiskVerified())
        .isFalse();
  }

  @Test
  void diskThatOutlivedItsContactsWaitsAcrossRestarts() throws IOException {
    waitForGenerations();
    coordinator.stop();
    for (TestNode node : group.getOthers(joined)) {
      node.stop();
    }
    waitForGenerations();
    joined.stop();
    coordinator.startHost();

    for (int count = 0; count < 2; count++) {
      group.restartNode(joined);
      group.assertNoLeaderIsElected();
      assertThat(joined.replica.isDiskVerified()).isFalse();
    }
  }

  /** Stops the coordinator and copies the disk, if that names the coordinator as a contact. */
  private boolean tryCutPower() throws IOException {
    NodeIdentity identity = joined.identity;
    synchronized (identity) {
      if (!hasPartialRunContact(joined.directory, coordinator.self.id())) {
        return false;
      }
      coordinator.stop();
      copyDisk();
      return true;
    }
  }

  private void copyDisk() throws IOException {
    NodeIdentity identity = joined.identity;
    synchronized (identity) {
      FileUtils.cleanDirectory(backup);
      FileUtils.copyDirectory(joined.directory.toFile(), backup);
    }
  }

  private void restoreDisk() throws IOException {
    joined.stop();
    FileUtils.deleteDirectory(joined.directory.toFile());
    FileUtils.copyDirectory(backup, joined.directory.toFile());
  }

  private void waitForGenerations() {
    for (int count = 0; count < 3; count++) {
      Position previous = getGeneration();
      waitUntil(() -> previous.isBelow(getGeneration()));
    }
  }

  private Position getGeneration() {
    return joined.identity.createReport(0).progress().current();
  }
}
