package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica whose state machine is slow must not stall the writes of its group. */
class ApplyBacklogTest {
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int BACKLOG_ENTRY_COUNT =
      (int) (InboundTransport.MAX_UNAPPLIED_BYTES / ENTRY_BYTES);

  @TempDir Path directory;
  private TestGroup group;
  private TestNode leader;

  @BeforeEach
  void startGroup() throws IOException {
    // Without snapshots, a new replica replays the whole log.
    group = new TestGroup(directory, node -> node.snapshotLogBytes = 256 << 20);
    leader = group.awaitLeader();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  /** With a fourth voter and one that is down, each commit would need the new replica. */
  @Test
  void promotesALearnerOnlyAfterItHasAppliedMostOfTheLog() throws IOException {
    group.getOthers(leader).getFirst().stop();
    group.writeKeys(BACKLOG_ENTRY_COUNT - 2, ENTRY_BYTES);
    TestNode learner = group.addNode();
    learner.openReplica(group.initialVoters);
    learner.state.applyStall = new CompletableFuture<>();

    CompletableFuture<Empty> addition = leader.replica.addVoter(learner.self);
    waitUntil(() -> learner.state.applyStall.getNumberOfDependents() > 0);
    await()
        .during(TestGroup.ELECTION_OBSERVATION)
        .failFast(addition::isDone)
        .until(() -> !addition.isDone());
    group.writeKeys(8, ENTRY_BYTES);

    learner.state.applyStall.complete(Empty.INSTANCE);
    group.changeMembership(replica -> replica.addVoter(learner.self));
    group.assertComplete(learner);
  }

  /** JRaft's own applied index does not advance before the end of the backlog. */
  @Test
  void followerAcceptsEntriesAsItAppliesItsBacklog() throws IOException {
    TestNode lagging = group.getOthers(leader).getFirst();
    CompletableFuture<Empty> firstEntryStall = new CompletableFuture<>();
    lagging.state.applyStall = firstEntryStall;
    group.writeKeys(1, 16);
    waitUntil(() -> firstEntryStall.getNumberOfDependents() > 0);
    group.getOthers(leader).getLast().stop();
    // Repeated proposals after an election would exceed the backlog that the follower accepts.
    group.commitEntries(BACKLOG_ENTRY_COUNT - 2, ENTRY_BYTES);
    group.writeKeys(1, 16);

    lagging.state.applyPermits = new Semaphore(BACKLOG_ENTRY_COUNT / 2);
    firstEntryStall.complete(Empty.INSTANCE);
    for (int count = 0; count < BACKLOG_ENTRY_COUNT / 4; count++) {
      group.writeKeys(1, ENTRY_BYTES);
    }

    lagging.state.removeStalls();
    group.assertComplete(lagging);
  }

  @Test
  void leaderThatCannotApplyHandsOver() {
    leader.state.applyStall = new CompletableFuture<>();
    leader.replica.propose("stalled".getBytes(UTF_8), leader.state.leaderTerm);

    waitUntil(() -> group.getOthers(leader).stream().anyMatch(TestNode::isLeader));
    assertThat(leader.replica.getLeader()).isNotEqualTo(leader.self);
    leader.state.removeStalls();
    group.writeKeys(10, 16);
    group.assertComplete(leader);
  }

  @Test
  void leaderResignsAlthoughItProposesFasterThanTheSuccessorApplies() {
    TestNode successor = group.getOthers(leader).getFirst();
    successor.state.applyPermits = new Semaphore(0);
    group.writeKeys(100, 16);

    // In each step the successor may apply one entry, and the leader has one proposal in flight.
    // So the backlog shrinks only while the leader delays that proposal.
    for (int step = 0; !successor.isLeader(); step++) {
      assertThat(step).isLessThan(1000);
      leader.replica.resignLeadership(List.of(successor.self));
      CompletableFuture<Long> result =
          leader.replica.propose(("k" + step).getBytes(UTF_8), leader.state.leaderTerm);
      do {
        successor.state.applyPermits.release();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      } while (!result.isDone());
    }
    successor.state.removeStalls();
    group.assertComplete(successor);
  }
}
