package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.canCommit;
import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator restarts a group from one replica, while the other two still run. */
class CutOffLostNodesTest {
  @TempDir Path directory;
  @AutoClose TestGroup group;

  /** The two receive the same messages as when the third replica has failed. */
  @Test
  @ExpectedFailure(
      value = "Two lost nodes that are only cut off cannot learn of the restart",
      message = "the replicas that have stopped")
  void lostNodesAcknowledgeNothingAfterTheRestart() throws IOException {
    group = new TestGroup(directory);
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    TestNode survivor = group.getOthers(group.awaitLeader()).getFirst();
    List<TestNode> lostNodes = group.getOthers(survivor);
    lostNodes.forEach(node -> node.isUnreachable = survivor.address::equals);
    survivor.isUnreachable = _ -> true;

    waitUntil(() -> {
      long lastTerm = survivor.host.summarizeLog(TestNode.GROUP).lastTerm();
      survivor.host.resetVoters(TestNode.GROUP, List.of(survivor.self), lastTerm);
      return survivor.isLeader();
    });
    waitUntil(() -> lostNodes.stream().anyMatch(node -> node.failure.isDone() || canCommit(node)));

    assertThat(lostNodes)
        .as("the replicas that have stopped")
        .anyMatch(node -> node.failure.isDone());
  }
}
