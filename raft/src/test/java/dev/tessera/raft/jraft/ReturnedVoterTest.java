package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.tessera.raft.jraft.storage.ReplicaDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A candidate that waits for a voter with a hung disk does not block a reconnected voter. */
class ReturnedVoterTest {
  /** Raises the timeout of a vote request to its maximum, above {@link TestGroup#TIMEOUT}. */
  private static final long TERM_INCREMENT = 10;

  @TempDir Path directory;

  @Test
  void electsLeaderAfterAnUnreachableVoterReconnects() throws IOException {
    try (TestGroup group = new TestGroup(directory)) {
      group.addCoordinator();
      group.writeKeys(20, 16);
      group.nodes.forEach(group::assertComplete);
      TestNode oldLeader = group.awaitLeader();
      long oldTerm = oldLeader.state.leaderTerm;
      TestNode candidate = group.getOthers(oldLeader).getFirst();
      TestNode hungVoter = group.getOthers(oldLeader).getLast();
      ReplicaNode candidateNode =
          requireNonNull(EXTRACTION.fieldValue("node", ReplicaNode.class, candidate.replica));
      ReplicaDisk hungDisk =
          requireNonNull(EXTRACTION.fieldValue("disk", ReplicaDisk.class, hungVoter.replica));

      // Each write of the vote file needs this monitor.
      synchronized (hungDisk) {
        oldLeader.isUnreachable = _ -> true;
        candidate.isUnreachable = oldLeader.address::equals;
        candidateNode.raiseTerm(oldTerm + TERM_INCREMENT);
        candidateNode.startElection();
        waitUntil(() -> !oldLeader.isLeader());
        group.assertNoLeaderIsElected();
        assertThat(candidateNode.isAwaitingVotes()).isTrue();

        candidate.isUnreachable = _ -> false;
        oldLeader.isUnreachable = _ -> false;
        group.writeKeys(20, 16);
      }
      group.nodes.forEach(group::assertComplete);
    }
  }
}
