package dev.tessera.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a voter such that the responsive voters remain a majority without it. Promoting it beside a
 * failed voter would raise the majority from 2 of 3 to 3 of 4, and its own failure would then stop
 * the group permanently. See journal/second-fault-during-recovery.md.
 */
final class VoterAddition {
  private static final Logger LOG = LoggerFactory.getLogger(VoterAddition.class);

  /** Every commit is durable on at least this many replicas. */
  private static final int MIN_VOTER_COUNT = 2;

  private VoterAddition() {}

  /** The copy comes first, so a voter that returns during it keeps its vote. */
  static CompletableFuture<Empty> addVoter(ReplicatedLog<?> log, NodeRef node) {
    return log.addLearner(node)
        .thenCompose(_ -> removeFailedVoters(log, node))
        .thenCompose(_ -> log.promoteLearner(node));
  }

  private static CompletableFuture<Empty> removeFailedVoters(
      ReplicatedLog<?> log, NodeRef learner) {
    List<NodeRef> voters = log.getVoters();
    CompletableFuture<Empty> removals = completedFuture(Empty.INSTANCE);
    if (voters.contains(learner)) {
      return removals;
    }
    List<NodeRef> failedVoters =
        voters.stream()
            .filter(voter -> voter.address().equals(learner.address()) || !log.isResponsive(voter))
            .limit(Math.max(0, voters.size() - MIN_VOTER_COUNT))
            .toList();
    for (NodeRef voter : failedVoters) {
      LOG.info("Removing the failed voter={} before promoting learner={}", voter, learner);
      removals = removals.thenCompose(_ -> log.removeReplica(voter));
    }
    return removals;
  }
}
