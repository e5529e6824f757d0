package dev.tessera.metadata.leader.move;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeRead;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the rows of a move. The handoff deletes them on every replica of the source, so a row that
 * is wrong on the leader alone must not reach the destination. All replicas therefore read each
 * page at one log index, and it counts only if a majority of them, or all, have the leader's
 * digest.
 */
final class VerifiedRangeReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifiedRangeReader.class);

  /** The followers of an overloaded group lag, and that group needs the move most. */
  private static final long DIGEST_TIMEOUT_MILLIS = 5_000;

  private final LeaderTerm term;
  private boolean hasReportedMismatch;

  VerifiedRangeReader(LeaderTerm term) {
    this.term = term;
  }

  /** Returns false before wire version 3, whose replicas cannot apply a {@code ReadRange}. */
  boolean isVerifying() {
    return term.getNode().clusterMap().get().allowsWireVersion(WireVersions.VERSION_3);
  }

  CompletableFuture<RangeRows.Page> readPage(RangeRead read) {
    return readPages(List.of(read)).thenApply(List::getFirst);
  }

  /** Returns one page for each of {@code reads}, which reflect every entry applied so far. */
  CompletableFuture<List<RangeRows.Page>> readPages(List<RangeRead> reads) {
    if (!isVerifying()) {
      return term.readSnapshot(view -> RangeRead.readPages(view, reads));
    }
    long requestId = term.getNode().random().nextLong();
    return term.propose(new GroupCommand.ReadRange(requestId, reads))
        .thenCompose(_ -> term.awaitReplicatedRead(requestId))
        .thenCompose(result ->
            new Verification(result.digest()).askVoters(requestId).thenApply(_ -> result.pages()));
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

  /** Counts the digests of one entry. */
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

    CompletableFuture<Empty> askVoters(long requestId) {
      for (NodeRef voter : voters) {
        if (voter.equals(term.getNode().self())) {
          addDigest(
              voter, new ReplicaRpc.RangeDigest(expectedDigest, term.getLog().isUnverifiedCopy()));
        } else {
          Futures.onComplete(
              term.call(
                  voter.address(),
                  ReplicaRpc.READ_RANGE_DIGEST,
                  new ReplicaRpc.DigestRequest(term.getGroupId(), voter.id(), requestId),
                  DIGEST_TIMEOUT_MILLIS),
              response -> addDigest(voter, response),
              _ -> finishVoter());
        }
      }
      return verified;
    }

    private void addDigest(NodeRef voter, ReplicaRpc.RangeDigest response) {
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
