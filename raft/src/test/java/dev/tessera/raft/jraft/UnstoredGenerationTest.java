package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The identity file of a node cannot be replaced, while its log can be written. */
class UnstoredGenerationTest {
  private static final Duration SEVERAL_GENERATION_PERIODS = Duration.ofSeconds(5);
  private static final int COMMIT_ATTEMPT_COUNT = 15;

  @TempDir Path directory;

  @Test
  void followerAcknowledgesNothingUntilItStoresAGeneration() throws Exception {
    assertNoAcknowledgement(directory);
  }

  /** The injected exception's message is the path, which makes it that of a full disk. */
  @Test
  @ExpectedFailure(
      value = "A disk without space or inodes takes part while its generation stands still",
      message = "a commit without a new generation")
  void followerWithAFullDiskAcknowledgesNothing() throws Exception {
    assertNoAcknowledgement(directory.resolve("No space left on device"));
  }

  @Test
  void leaderIsReplaced() throws IOException {
    try (TestGroup group = new TestGroup(directory)) {
      group.writeKeys(10, 16);
      TestNode leader = group.awaitLeader();

      Path obstacle = blockIdentityFile(leader);

      waitUntil(() -> group.getOthers(leader).stream().anyMatch(TestNode::isLeader));
      group.writeKeys(10, 16);
      FileUtils.deleteDirectory(obstacle.toFile());
      group.nodes.forEach(group::assertComplete);
    }
  }

  private static void assertNoAcknowledgement(Path groupDirectory) throws Exception {
    try (TestGroup group = new TestGroup(groupDirectory)) {
      group.writeKeys(10, 16);
      group.nodes.forEach(group::assertComplete);
      TestNode leader = group.awaitLeader();
      Path obstacle = blockIdentityFile(group.getOthers(leader).getFirst());
      Thread.sleep(SEVERAL_GENERATION_PERIODS);
      group.getOthers(leader).getLast().stop();

      boolean hasCommitted = tryCommit(group);
      FileUtils.deleteDirectory(obstacle.toFile());

      assertThat(hasCommitted).as("a commit without a new generation").isFalse();
      waitUntil(() -> TestGroup.canCommit(group.awaitLeader()));
    }
  }

  /** Makes several attempts, because an election may be in progress. */
  private static boolean tryCommit(TestGroup group) throws InterruptedException {
    for (int count = 0; count < COMMIT_ATTEMPT_COUNT; count++) {
      if (group.nodes.stream().anyMatch(node -> node.isLeader() && TestGroup.canCommit(node))) {
        return true;
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
    return false;
  }

  /** Returns a nonempty directory at the path of the identity's temporary file. */
  private static Path blockIdentityFile(TestNode node) throws IOException {
    Path obstacle = node.directory.resolve("identity.tmp");
    NodeIdentity identity = node.identity;
    synchronized (identity) {
      Files.createDirectories(obstacle.resolve("child"));
    }
    return obstacle;
  }
}
