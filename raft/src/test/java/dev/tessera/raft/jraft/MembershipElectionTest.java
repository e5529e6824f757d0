package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.hasSucceeded;
import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.rpc.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader stops while the replicas' logs hold different steps of a replica move. */
class MembershipElectionTest {
  @TempDir Path directory;
  private TestGroup group;
  private TestNode leader;
  private TestNode outgoing;
  private TestNode remaining;
  private TestNode incoming;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory);
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    leader = group.awaitLeader();
    outgoing = group.getOthers(leader).getFirst();
    remaining = group.getOthers(leader).getLast();
    incoming = group.addNode();
    incoming.openReplica(group.initialVoters);
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void electsACandidateThatALaggingVoterDoesNotKnow() throws IOException {
    leader.dropsAppend = matchEntries(List.of(remaining), _ -> true);
    group.changeMembership(replica -> replica.addVoter(incoming.self));
    group.changeMembership(replica -> replica.removeReplica(outgoing.self));
    group.writeKeys(10, 16);
    outgoing.stop();
    leader.stop();

    assertGroupCommits();
  }

  @Test
  void electsTheNewVoterAmongFourIfItHasTheLongestLog() throws IOException {
    promoteWithoutCommit();
    leader.stop();

    assertGroupCommits();
  }

  @Test
  void electsANewVoterThatHasRestartedAsALearner() throws IOException {
    group.changeMembership(replica -> replica.addLearner(incoming.self));
    waitUntil(() -> getLastIndex(incoming) == getLastIndex(leader));
    reopenReplica(incoming);
    // The outgoing voter stores the joint configuration, but acknowledges it to nobody.
    AtomicLong outgoingIndex = new AtomicLong();
    Predicate<AppendEntriesRequest> isJoint =
        matchEntries(List.of(outgoing), entry -> entry.getOldPeersCount() > 0);
    leader.dropsAppend =
        matchEntries(List.of(remaining), _ -> true)
            .or(append -> {
              if (outgoingIndex.get() == 0 && isJoint.test(append)) {
                outgoing.diskStall = new CompletableFuture<>();
                outgoingIndex.set(append.getPrevLogIndex() + append.getEntriesCount());
                return false;
              }
              return outgoingIndex.get() > 0
                  && matchEntries(List.of(outgoing), _ -> true).test(append);
            });
    leader.replica.promoteLearner(incoming.self);
    waitUntil(() ->
        outgoing.diskStall.getNumberOfDependents() > 0
            && getLastIndex(incoming) > outgoingIndex.get());
    leader.stop();
    outgoing.diskStall.complete(Empty.INSTANCE);

    waitUntil(incoming.failure::isDone);
    reopenReplica(incoming);
    assertGroupCommits();
  }

  @ParameterizedTest(name = "reopensOutgoing={0}")
  @ValueSource(booleans = {false, true})
  void electsALeaderIfOnlyTheRemovedVoterHasItsRemoval(boolean reopensOutgoing) throws IOException {
    addIncomingVoter();
    leader.dropsAppend = matchEntries(List.of(remaining, incoming), entry -> isFinal(entry, 3));
    long finalIndex = getLastIndex(leader) + 2;
    leader.replica.removeReplica(outgoing.self);
    waitUntil(() -> getLastIndex(outgoing) == finalIndex);
    leader.stop();
    if (reopensOutgoing) {
      reopenReplica(outgoing);
    }

    assertGroupCommits();
  }

  @Test
  void removedVoterRejectsACandidateThatLacksTheJointConfiguration() {
    addIncomingVoter();
    long term = leader.state.leaderTerm;
    long jointIndex = getLastIndex(leader) + 1;
    leader.dropsAppend = matchEntries(List.of(remaining, incoming), entry -> isFinal(entry, 3));
    leader.replica.removeReplica(outgoing.self);
    waitUntil(() -> getLastIndex(outgoing) == jointIndex + 1);

    assertThat(outgoing.grantsVote(term + 100, new LogId(jointIndex - 1, term), null)).isFalse();
    assertThat(outgoing.grantsVote(term + 200, new LogId(jointIndex, term), null)).isTrue();
  }

  @Test
  void leaderWhoseRemovalIsInProgressConfirmsNoRead() throws IOException {
    addIncomingVoter();
    leader.dropsAppend = matchEntries(List.of(remaining, incoming), _ -> true);
    outgoing.dropsAppend =
        append -> append.getEntriesList().stream().anyMatch(entry -> isFinal(entry, 3));
    long jointIndex = getLastIndex(leader) + 1;
    leader.replica.removeReplica(outgoing.self);
    waitUntil(() -> getLastIndex(outgoing) == jointIndex);
    leader.stop();
    waitUntil(() -> outgoing.isLeader() && outgoing.self.equals(remaining.replica.getLeader()));

    assertThat(hasSucceeded(remaining.replica.awaitReadIndex())).isFalse();
    outgoing.dropsAppend = _ -> false;
    assertGroupCommits();
  }

  /** The write follows the no-op entries of the promotion, so the log has then stopped growing. */
  private void addIncomingVoter() {
    group.changeMembership(replica -> replica.addVoter(incoming.self));
    group.writeKeys(1, 16);
    group.nodes.forEach(group::assertComplete);
  }

  /** Leaves one old voter with the joint configuration, and only the new one with the final one. */
  private void promoteWithoutCommit() {
    Predicate<AppendEntriesRequest> isDropped =
        matchEntries(List.of(remaining), _ -> true)
            .or(matchEntries(List.of(outgoing), entry -> isFinal(entry, 4)));
    AtomicLong finalIndex = new AtomicLong(Long.MAX_VALUE);
    leader.dropsAppend =
        append -> {
          if (append.getEntriesList().stream().anyMatch(entry -> isFinal(entry, 4))) {
            finalIndex.accumulateAndGet(
                append.getPrevLogIndex() + append.getEntriesCount(), Math::min);
          }
          return isDropped.test(append);
        };
    leader.replica.addVoter(incoming.self);
    waitUntil(() -> getLastIndex(incoming) >= finalIndex.get());
  }

  private static Predicate<AppendEntriesRequest> matchEntries(
      List<TestNode> receivers, Predicate<EntryMeta> condition) {
    return append ->
        receivers.stream()
                .anyMatch(node -> node.self.id() == PeerIds.parseNodeId(append.getPeerId()))
            && append.getEntriesList().stream().anyMatch(condition);
  }

  private static boolean isFinal(EntryMeta entry, int voterCount) {
    return entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
        && entry.getOldPeersCount() == 0
        && entry.getPeersCount() == voterCount;
  }

  private static long getLastIndex(TestNode node) {
    return node.host.summarizeLog(TestNode.GROUP).lastIndex();
  }

  private void reopenReplica(TestNode node) {
    node.replica.close();
    node.openReplica(group.initialVoters);
  }

  private void assertGroupCommits() {
    group.writeKeys(10, 16);
    group.assertComplete(remaining);
    group.assertComplete(incoming);
  }
}
