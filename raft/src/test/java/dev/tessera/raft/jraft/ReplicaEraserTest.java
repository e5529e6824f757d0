package dev.tessera.raft.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.FileSearch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaEraserTest {
  /** Only the log has this, because a row keeps the first 16 bytes of an entry. */
  private static final String SECRET = "q7Zk2LmW9xTb4RcN";

  @TempDir Path directory;
  @AutoClose TestGroup group;

  @Test
  void deletesEarlierLogSegmentsWhileAVoterIsDownAndKeepsItsTime() throws IOException {
    group = new TestGroup(directory);
    // Several segments, so that some are recycled.
    for (int count = 1; count <= 12; count++) {
      commitEntry("key-%012d".formatted(-count) + SECRET.repeat(4_000));
    }
    group.nodes.forEach(group::assertComplete);
    TestNode stopped = group.getOthers(group.awaitLeader()).getFirst();
    List<TestNode> running = group.getOthers(stopped);
    stopped.stop();
    // A leader keeps its log for a minute for a voter that has responded to it.
    TestNode successor =
        running.stream().filter(node -> !node.isLeader()).findFirst().orElseThrow();
    TestGroup.waitUntil(() -> {
      running.forEach(node -> node.replica.transferLeadership(successor.self));
      return successor.isLeader();
    });
    assertThat(group.nodes).allMatch(ReplicaEraserTest::hasSecret);

    running.forEach(node -> node.state.cleanedBeforeMillis = 100);
    running.forEach(node -> awaitErasure(node, 100));
    assertThat(running).noneMatch(ReplicaEraserTest::hasSecret);

    group.restartNode(stopped);
    group.assertComplete(stopped);
    assertThat(getErasedMillis(stopped)).isZero();
    assertThat(getLimitMillis(stopped)).as("the limit of files without a time").isZero();
    stopped.state.cleanedBeforeMillis = 100;
    awaitErasure(stopped, 100);
    assertThat(hasSecret(stopped)).isFalse();
    TestGroup.waitUntil(() -> getLimitMillis(stopped) == 100);

    group.restartNode(stopped);
    assertThat(getErasedMillis(stopped)).isEqualTo(100);
    group.nodes.forEach(group::assertComplete);
  }

  @Test
  void lowersItsTimeWithThatOfTheStateMachine() throws IOException {
    group = new TestGroup(directory);
    TestNode follower = group.getOthers(group.awaitLeader()).getFirst();
    assertThat(getLimitMillis(follower)).as("the limit of a new replica").isEqualTo(Long.MAX_VALUE);
    follower.state.cleanedBeforeMillis = 100;
    awaitErasure(follower, 100);

    commitEntry(RowStateMachine.LOWERING_ENTRY);
    group.assertComplete(follower);
    assertThat(getErasedMillis(follower)).isLessThanOrEqualTo(50);
    group.restartNode(follower);
    assertThat(getErasedMillis(follower)).isLessThanOrEqualTo(50);
  }

  @Test
  void keepsItsLimitWhenItIsReopenedInTheSameProcess() throws IOException {
    group = new TestGroup(directory);
    TestNode follower = group.getOthers(group.awaitLeader()).getFirst();
    group.writeKeys(1, 16);
    group.assertComplete(follower);
    assertThat(getLimitMillis(follower)).isEqualTo(Long.MAX_VALUE);

    follower.replica.close();
    follower.openReplica(List.of());

    assertThat(getLimitMillis(follower)).isEqualTo(Long.MAX_VALUE);
  }

  private void commitEntry(String entry) {
    TestGroup.waitUntil(() -> {
      TestNode leader = group.awaitLeader();
      return TestGroup.hasSucceeded(
          leader.replica.propose(entry.getBytes(UTF_8), leader.state.leaderTerm));
    });
  }

  /** A snapshot needs a new entry. */
  private void awaitErasure(TestNode node, long expectedMillis) {
    TestGroup.waitUntil(() -> {
      group.writeKeys(1, 16);
      return getErasedMillis(node) == expectedMillis;
    });
  }

  private static long getErasedMillis(TestNode node) {
    return node.host.getEraser().describeReplicas().getFirst().erasedBeforeMillis();
  }

  private static long getLimitMillis(TestNode node) {
    return node.host.getEraser().describeReplicas().getFirst().limitMillis();
  }

  private static boolean hasSecret(TestNode node) {
    return FileSearch.containsText(node.directory, SECRET);
  }
}
