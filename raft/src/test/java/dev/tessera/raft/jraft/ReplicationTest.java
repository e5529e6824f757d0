package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.hasSucceeded;
import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tessera.disk.DurableFiles;
import dev.tessera.raft.jraft.support.PeerIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory);
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void appliesProposalsInOrderAndRejectsInvalidOnes() {
    TestNode leader = group.awaitLeader();
    long term = leader.state.leaderTerm;
    List<CompletableFuture<Long>> results =
        IntStream.range(0, 200)
            .mapToObj(key -> leader.replica.propose(("k" + key).getBytes(UTF_8), term))
            .toList();
    assertThat(results.stream().map(CompletableFuture::join))
        .isSorted()
        .hasSize(200)
        .endsWith(200L);

    TestNode follower = group.getOthers(leader).getFirst();
    assertThat(hasSucceeded(leader.replica.propose(new byte[] {9}, term + 1))).isFalse();
    assertThat(hasSucceeded(leader.replica.propose(new byte[0], term))).isFalse();
    assertThat(hasSucceeded(follower.replica.propose(new byte[] {9}, term))).isFalse();
    follower.replica.awaitReadIndex().join();
    assertThat(follower.state.entryCount).isEqualTo(200);
    assertThat(follower.replica.getLeader()).isEqualTo(leader.self);
    assertThat(follower.replica.getVoters()).isEqualTo(group.initialVoters);
  }

  @Test
  void keepsWritesAcrossFailoverAndRestartOfAllNodes() throws IOException {
    group.writeKeys(100, 4000);
    TestNode leader = group.awaitLeader();
    leader.stop();
    group.writeKeys(100, 4000);
    group.restartNode(leader);
    group.assertComplete(leader);

    group.close();
    for (TestNode node : group.nodes) {
      group.restartNode(node);
    }
    group.nodes.forEach(group::assertComplete);
    assertThat(group.nodes.stream().map(node -> node.self))
        .containsExactlyElementsOf(group.initialVoters);
  }

  @Test
  void discardsTheUncommittedEntriesOfAnIsolatedLeader() throws IOException {
    group.addCoordinator();
    group.writeKeys(10, 16);
    TestNode leader = group.awaitLeader();
    for (TestNode follower : group.getOthers(leader)) {
      follower.stop();
    }
    assertThat(
            hasSucceeded(leader.replica.propose("lost".getBytes(UTF_8), leader.state.leaderTerm)))
        .isFalse();
    assertThat(hasSucceeded(leader.replica.awaitReadIndex())).isFalse();
    leader.stop();
    for (TestNode follower : group.getOthers(leader)) {
      group.restartNode(follower);
    }
    group.writeKeys(10, 16);
    group.restartNode(leader);
    group.assertComplete(leader);
    group.restartNode(leader);
    group.assertComplete(leader);
    assertThat(leader.state.listKeys()).doesNotContain("lost");
  }

  @Test
  void additionDropsTheLearnerOfAnAbandonedAddition() throws IOException {
    TestNode abandoned = group.addNode();
    assertThat(hasSucceeded(group.awaitLeader().replica.addVoter(abandoned.self))).isFalse();
    TestNode added = group.addNode();
    added.openReplica(group.initialVoters);
    group.changeMembership(replica -> replica.addVoter(added.self));

    abandoned.openReplica(group.initialVoters);
    group.writeKeys(10, 16);
    await()
        .during(TestGroup.ELECTION_OBSERVATION)
        .failFast(() -> abandoned.state.entryCount > 0)
        .until(() -> abandoned.state.entryCount == 0);
  }

  /** During its replay, it applies configurations in which it was a voter. */
  @Test
  void formerVoterRestartsAsALearner() throws IOException, InterruptedException {
    TestNode returning = group.addNode();
    returning.openReplica(group.initialVoters);
    group.changeMembership(replica -> replica.addVoter(returning.self));
    group.writeKeys(10, 16);
    group.changeMembership(replica -> replica.removeReplica(returning.self));
    returning.replica.destroy();
    returning.openReplica(group.initialVoters);
    group.changeMembership(replica -> replica.addLearner(returning.self));
    group.writeKeys(1, 16);
    waitUntil(() -> returning.state.entryCount == group.awaitLeader().state.entryCount);
    returning.stop();
    DurableFiles.deleteDirectory(returning.getReplicaDirectory().resolve("state"));

    Predicate<AppendEntriesRequest> isForLearner =
        append -> PeerIds.parseNodeId(append.getPeerId()) == returning.self.id();
    group.nodes.forEach(node -> node.dropsAppend = isForLearner);
    group.restartNode(returning);
    returning.state.applyStall = new CompletableFuture<>();
    group.nodes.forEach(node -> node.dropsAppend = _ -> false);
    waitUntil(() -> returning.replica.getVoters().contains(returning.self));
    Thread.sleep(1_000);

    assertThat(returning.failure).isNotDone();
    returning.state.removeStalls();
    waitUntil(() -> !returning.replica.getVoters().contains(returning.self));
  }

  @Test
  void boundsTheLogAndCopiesASnapshotToANewVoter() throws IOException {
    TestNode leader = group.awaitLeader();
    Path log = leader.getReplicaDirectory().resolve("log");
    waitUntil(() -> {
      group.writeKeys(20, 8000);
      return Arrays.stream(log.toFile().list())
          .noneMatch(name -> name.startsWith("%019d".formatted(1)));
    });
    TestNode added = group.addNode();
    added.openReplica(group.initialVoters);
    group.changeMembership(replica -> replica.addVoter(added.self));
    group.changeMembership(replica -> replica.addVoter(added.self));
    group.assertComplete(added);

    assertThat(hasSucceeded(leader.replica.removeReplica(leader.self))).isFalse();
    waitUntil(() -> {
      group.awaitLeader().replica.transferLeadership(added.self);
      return added.isLeader();
    });
    group.changeMembership(replica -> replica.removeReplica(leader.self));
    group.changeMembership(replica -> replica.removeReplica(leader.self));
    leader.replica.destroy();
    assertThat(leader.host.listGroups()).isEmpty();
    assertThat(added.host.listGroups()).containsExactly(TestNode.GROUP);

    // The new voter is now part of every majority.
    group.nodes.stream()
        .filter(node -> !List.of(leader, added).contains(node))
        .findFirst()
        .orElseThrow()
        .stop();
    group.writeKeys(10, 16);
    group.assertComplete(added);
    assertThat(added.replica.getVoters())
        .hasSize(3)
        .contains(added.self)
        .doesNotContain(leader.self);
  }

  @Test
  void readdsADestroyedInitialVoterAsAnEmptyReplica() {
    group.writeKeys(10, 16);
    TestNode removed = group.getOthers(group.awaitLeader()).getFirst();
    group.assertComplete(removed);
    group.changeMembership(replica -> replica.removeReplica(removed.self));
    removed.replica.destroy();
    removed.openReplica(group.initialVoters);
    assertThat(removed.replica.getVoters()).isEmpty();

    group.changeMembership(replica -> replica.addVoter(removed.self));
    waitUntil(() -> {
      group.awaitLeader().replica.transferLeadership(removed.self);
      return removed.isLeader();
    });
    group.assertComplete(removed);
  }

  @Test
  void stopsAReplicaWhoseStateMachineThrows() {
    TestNode leader = group.awaitLeader();
    leader.state.failsOnRequest = true;
    byte[] entry = RowStateMachine.FAILING_ENTRY.getBytes(UTF_8);
    assertThat(hasSucceeded(leader.replica.propose(entry, leader.state.leaderTerm))).isFalse();
    assertThat(leader.replica.getFailure().join()).hasMessage("Requested failure");
    group.writeKeys(10, 16);
    assertThat(leader.state.entryCount).isZero();

    leader.replica.close();
    leader.openReplica(group.initialVoters);
    group.assertComplete(leader);
  }
}
