package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that has a complete log, but has not applied it, must not become the leader. */
class LeadershipTest {
  @TempDir Path directory;
  private TestGroup group;
  private TestNode leader;
  private TestNode lagging;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory);
    leader = group.awaitLeader();
    lagging = group.getOthers(leader).getFirst();
    lagging.state.applyStall = new CompletableFuture<>();
    group.writeKeys(20, 16);
    waitUntil(() -> lagging.state.applyStall.getNumberOfDependents() > 0);
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void transfersLeadershipOnlyAfterTheTargetHasAppliedTheLog() {
    long term = leader.state.leaderTerm;
    await()
        .during(TestGroup.ELECTION_OBSERVATION)
        .failFast(() -> leader.state.leaderTerm != term)
        .until(() -> {
          leader.replica.transferLeadership(lagging.self);
          return leader.isLeader();
        });

    lagging.state.applyStall.complete(Empty.INSTANCE);
    waitUntil(() -> {
      leader.replica.transferLeadership(lagging.self);
      return lagging.isLeader();
    });
    group.assertComplete(lagging);
  }

  @Test
  void replicaWithALongApplyBacklogStillVotes() throws IOException {
    TestNode current = group.getOthers(leader).getLast();
    current.stop();
    // Each proposal needs the lagging replica, and tells it of the previous commit.
    for (int count = 0; count < ReplicaOptions.QUEUE_SLOTS; count++) {
      leader.replica.propose(("k" + count).getBytes(UTF_8), leader.state.leaderTerm).join();
    }
    group.restartNode(current);
    group.assertComplete(current);
    leader.stop();

    waitUntil(current::isLeader);
  }

  @Test
  void electsTheReplicaThatHasAppliedTheLog() throws IOException {
    group.addCoordinator();
    TestNode current = group.getOthers(leader).getLast();
    group.assertComplete(current);
    // The lagging replica is the first whose election timeout expires.
    current.stop();
    leader.stop();

    group.restartNode(current);

    waitUntil(current::isLeader);
  }
}
