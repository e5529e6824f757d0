package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A machine loses its disk, and fails again during its replacement. The other two must serve. */
class RepeatedFailureTest {
  enum Step {
    COPY_STARTED,
    LEARNER_CAUGHT_UP,
    OLD_VOTER_REMOVED,
    PROMOTION_STARTED,
    PROMOTED
  }

  @TempDir Path directory;
  private TestGroup group;
  private TestNode failing;

  static Stream<Arguments> generateCases() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Arguments.of(step, false), Arguments.of(step, true)));
  }

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory);
    // This exceeds TestNode.snapshotLogBytes.
    group.writeKeys(100, 16 << 10);
    group.nodes.forEach(group::assertComplete);
    failing = group.getOthers(group.awaitLeader()).getFirst();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @ParameterizedTest(name = "step={0} wipesAgain={1}")
  @MethodSource("generateCases")
  void commitsAndRepairsAfterASecondFailure(Step step, boolean wipesAgain) throws IOException {
    CompletableFuture<Empty> interruptedChange = wipeAndReplaceUntil(step);

    failing.stop();
    group.writeKeys(10, 16);
    if (wipesAgain) {
      wipeNode();
    } else {
      group.restartNode(failing);
    }
    waitUntil(interruptedChange::isDone);
    group.changeMembership(replica -> replica.addVoter(failing.self));

    assertThat(group.awaitLeader().replica.getVoters())
        .containsExactlyInAnyOrderElementsOf(group.nodes.stream().map(node -> node.self).toList());
    // A replica that restarted as a learner stops at its promotion, and its host reopens it.
    waitUntil(() -> failing.replica.getVoters().contains(failing.self));
    group.restartNode(failing);
    group.getOthers(failing).getFirst().stop();
    group.writeKeys(10, 16);
    group.assertComplete(failing);
  }

  @Test
  void commitsAfterTheFailureOfAReplacementAtAnotherAddress() throws IOException {
    failing.stop();
    waitUntil(() -> !group.awaitLeader().replica.isResponsive(failing.self));
    TestNode replacement = group.addNode();
    replacement.openReplica(group.initialVoters);
    group.changeMembership(replica -> replica.addVoter(replacement.self));

    replacement.stop();

    group.writeKeys(10, 16);
    group.assertComplete(group.awaitLeader());
  }

  private CompletableFuture<Empty> wipeAndReplaceUntil(Step step) throws IOException {
    var oldSelf = failing.self;
    wipeNode();
    if (step == Step.COPY_STARTED) {
      CompletableFuture<Empty> addition = group.awaitLeader().replica.addVoter(failing.self);
      waitUntil(() -> addition.isDone() || failing.replica.getLeader() != null);
      return addition;
    }
    if (step == Step.PROMOTED) {
      group.changeMembership(replica -> replica.addVoter(failing.self));
    } else {
      group.changeMembership(replica -> replica.addLearner(failing.self));
      if (step != Step.LEARNER_CAUGHT_UP) {
        group.changeMembership(replica -> replica.removeReplica(oldSelf));
      }
    }
    return step == Step.PROMOTION_STARTED
        ? group.awaitLeader().replica.promoteLearner(failing.self)
        : CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private void wipeNode() throws IOException {
    failing.stop();
    FileUtils.deleteDirectory(failing.directory.toFile());
    group.restartNode(failing);
  }
}
