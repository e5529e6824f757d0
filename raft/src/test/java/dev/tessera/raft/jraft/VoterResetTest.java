package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterResetTest {
  @TempDir Path directory;
  @AutoClose TestGroup group;
  private TestNode coordinator;
  private TestNode survivor;
  private List<TestNode> lostNodes;
  private long lastTerm;

  @BeforeEach
  void stopTwoReplicas() throws IOException {
    group = new TestGroup(directory);
    coordinator = group.addCoordinator();
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    TestNode leader = group.awaitLeader();
    survivor = group.getOthers(leader).getFirst();
    // The leader stops last. A survivor that is elected meanwhile would reject the one request.
    lostNodes = List.of(group.getOthers(leader).getLast(), leader);
    for (TestNode node : lostNodes) {
      node.stop();
    }
    lastTerm = survivor.host.summarizeLog(TestNode.GROUP).lastTerm();
  }

  @Test
  void resetsOnlyOnceAlsoAfterARestart() throws IOException {
    requestReset();
    group.writeKeys(10, 16);
    assertThat(survivor.replica.getVoters()).containsExactly(survivor.self);
    TestNode replacement = group.addNode();
    replacement.openReplica(List.of());
    group.changeMembership(replica -> replica.addVoter(replacement.self));
    group.assertComplete(replacement);

    replacement.stop();
    group.restartNode(survivor);
    requestReset();

    group.assertNoLeaderIsElected();
  }

  @Test
  void findsTheFirstIndexOfAResetAlsoAfterARestart() throws IOException {
    long lastIndex = survivor.host.summarizeLog(TestNode.GROUP).lastIndex();
    assertThat(survivor.host.findFirstIndexAfterTerm(TestNode.GROUP, lastTerm)).isZero();
    requestReset();
    group.writeKeys(10, 16);
    assertThat(survivor.host.findFirstIndexAfterTerm(TestNode.GROUP, lastTerm))
        .isEqualTo(lastIndex + 1);

    group.restartNode(survivor);
    group.writeKeys(10, 16);

    assertThat(survivor.host.findFirstIndexAfterTerm(TestNode.GROUP, lastTerm))
        .isEqualTo(lastIndex + 1);
  }

  @Test
  void replacesVotersWithEmptyOnesAndRevokesTheFormer() throws IOException {
    List<TestNode> voters = List.of(survivor, group.addNode(), group.addNode());
    group.getOthers(survivor).stream()
        .filter(voters::contains)
        .forEach(node -> node.openReplica(List.of()));
    List<NodeRef> voterRefs = voters.stream().map(node -> node.self).toList();

    waitUntil(() -> {
      survivor.host.replaceEmptyVoters(TestNode.GROUP, voterRefs, lastTerm);
      return survivor.isLeader();
    });

    group.writeKeys(10, 16);
    voters.forEach(group::assertComplete);
    TestNode former = lostNodes.getFirst();
    group.restartNode(former);
    waitUntil(() ->
        !group.initialVoters.contains(former.self) || former.identity.getRetirement().isDone());
    survivor.stop();
    group.writeKeys(10, 16);
  }

  @Test
  void resetsAFirstVoterThatHasNeverReceivedAnEntry() throws IOException {
    survivor.stop();
    group.clearAcknowledgedKeys();
    TestNode empty = group.addNode();
    empty.openReplica(List.of(empty.self, lostNodes.getFirst().self, lostNodes.getLast().self));
    group.assertNoLeaderIsElected();

    waitUntil(() -> {
      empty.host.resetVoters(TestNode.GROUP, List.of(empty.self), /* lastTerm= */ 0);
      return empty.isLeader();
    });

    group.writeKeys(10, 16);
    assertThat(empty.replica.getVoters()).containsExactly(empty.self);
  }

  @Test
  void doesNotResetAnUnverifiedDisk() throws IOException {
    coordinator.stop();
    group.restartNode(survivor);

    requestReset();

    group.assertNoLeaderIsElected();
  }

  @Test
  void revokedNodesTakeNewIdsAfterTheCoordinatorHasRestarted() throws IOException {
    lostNodes.forEach(node -> coordinator.identity.revokeNode(node.self));
    coordinator.stop();
    coordinator.startHost();
    survivor.stop();

    for (TestNode node : lostNodes) {
      NodeRef revoked = node.self;
      group.restartNode(node);
      assertThat(node.self.id()).isNotEqualTo(revoked.id());
    }

    group.assertNoLeaderIsElected();
  }

  @Test
  void runningNodeRetiresAtItsNextContactAfterItsRevocation() throws IOException {
    TestNode revoked = lostNodes.getFirst();
    group.restartNode(revoked);

    survivor.identity.revokeNode(revoked.self);

    waitUntil(() -> revoked.identity.getRetirement().isDone());
    assertThat(revoked.identity.getRetirement().join()).contains("declared lost");
  }

  private void requestReset() {
    survivor.host.resetVoters(TestNode.GROUP, List.of(survivor.self), lastTerm);
  }
}
