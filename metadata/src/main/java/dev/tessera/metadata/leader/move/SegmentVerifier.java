package dev.tessera.metadata.leader.move;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the segments of a move with those of the other replicas. The handoff deletes the rows on
 * every replica of the source, so a row that is wrong on the leader alone must not reach the
 * destination. A segment counts only if a majority of the voters, or all, have the leader's digest.
 */
final class SegmentVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentVerifier.class);

  /** The followers of an overloaded group lag, and that group needs the move most. */
  private static final long DIGEST_TIMEOUT_MILLIS = 5_000;

  private final LeaderTerm term;
  private final MoveState.MoveId id;
  private boolean hasReportedMismatch;

  SegmentVerifier(LeaderTerm term, MoveState.MoveId id) {
    this.term = term;
    this.id = id;
  }

  /** Fails unless enough voters have {@code expectedDigest} for the segment. */
  CompletableFuture<Empty> verifySegment(int segmentIndex, byte[] expectedDigest) {
    return new Verification(expectedDigest).askVoters(segmentIndex);
  }

  private void reportMismatch(NodeRef voter) {
    if (!hasReportedMismatch) {
      hasReportedMismatch = true;
      LOGGER.warn(
          "The rows of a moving range of groupId={} differ between this leader and voter={}",
          term.getGroupId(),
          voter);
      term.getLog().requestComparison();
    }
  }

  /** Counts the digests of one segment. */
  private final class Verification {
    private final List<NodeRef> voters = term.getLog().getVoters();
    private final CompletableFuture<Empty> verified = new CompletableFuture<>();
    private final byte[] expectedDigest;
    private int finishedCount;
    private int equalCount;

    /** An unverified copy has the errors of its source, so it is not counted here. */
    private int independentCount;

    Verification(byte[] expectedDigest) {
      this.expectedDigest = expectedDigest;
    }

    CompletableFuture<Empty> askVoters(int segmentIndex) {
      for (NodeRef voter : voters) {
        if (voter.equals(term.getNode().self())) {
          addDigest(
              voter,
              new ReplicaRpc.SegmentDigest(expectedDigest, term.getLog().isUnverifiedCopy()));
        } else {
          Futures.onComplete(
              term.call(
                  voter.address(),
                  ReplicaRpc.READ_SEGMENT_DIGEST,
                  new ReplicaRpc.DigestRequest(voter.id(), id, segmentIndex),
                  DIGEST_TIMEOUT_MILLIS),
              response -> addDigest(voter, response),
              _ -> finishVoter());
        }
      }
      return verified;
    }

    private void addDigest(NodeRef voter, ReplicaRpc.SegmentDigest response) {
      if (Arrays.equals(response.digest(), expectedDigest)) {
        equalCount++;
        independentCount += response.isUnverifiedCopy() ? 0 : 1;
      } else {
        reportMismatch(voter);
      }
      finishVoter();
    }

    private void finishVoter() {
      finishedCount++;
      if (independentCount > voters.size() / 2 || equalCount == voters.size()) {
        verified.complete(Empty.INSTANCE);
      } else if (finishedCount == voters.size()) {
        verified.completeExceptionally(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "Of voterCount=%d, equalCount=%d have the leader's rows, independentCount=%d"
                    .formatted(voters.size(), equalCount, independentCount)));
      }
    }
  }
}
