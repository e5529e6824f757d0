package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader keeps sending appends, so only a suspicion can start an election. */
class LeaderMonitorTest {
  @TempDir Path directory;

  @Test
  void electsNewLeaderOnlyWhenBothFollowersSuspectTheOldOne() throws IOException {
    try (TestGroup group = new TestGroup(directory)) {
      group.writeKeys(20, 16);
      TestNode leader = group.awaitLeader();
      long term = leader.state.leaderTerm;

      group.getOthers(leader).getFirst().failingHeartbeatAddress = leader.address;
      await()
          .during(TestGroup.ELECTION_OBSERVATION)
          .failFast(() -> leader.state.leaderTerm != term)
          .until(leader::isLeader);

      group.getOthers(leader).getLast().failingHeartbeatAddress = leader.address;
      waitUntil(() -> group.getOthers(leader).stream().anyMatch(TestNode::isLeader));
      group.writeKeys(20, 16);
      group.nodes.forEach(group::assertComplete);
    }
  }

  @Test
  void replacesOnlyAStoppedLeaderIfElectionsAreDelayed() throws IOException {
    try (TestGroup group = new TestGroup(directory)) {
      group.writeKeys(20, 16);
      group.nodes.forEach(node -> node.host.setElectionDelayMillis(1_400));
      TestNode leader = group.awaitLeader();
      long term = leader.state.leaderTerm;

      group.getOthers(leader).forEach(node -> node.failingHeartbeatAddress = leader.address);
      await()
          .during(TestGroup.ELECTION_OBSERVATION)
          .failFast(() -> leader.state.leaderTerm != term)
          .until(leader::isLeader);

      leader.stop();
      waitUntil(() -> group.getOthers(leader).stream().anyMatch(TestNode::isLeader));
    }
  }
}
