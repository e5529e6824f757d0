package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import dev.tessera.rpc.FailureDetector;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered vote requests of a candidate. A voter syncs its vote file twice before it
 * responds, which can exceed any fixed vote timeout. So the candidate keeps its term while a vote
 * may still arrive. See journal/election-beside-slow-disk.md. Thread-safe.
 */
final class PendingVotes {
  private static final long INITIAL_TIMEOUT_MILLIS = 2_400;
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private final FailureDetector detector;
  private final Set<String> addresses = new HashSet<>();
  private final Set<String> failedAddresses = new HashSet<>();
  private long term;
  private boolean hasRejection;
  private boolean hasReconnectedVoter;

  PendingVotes(FailureDetector detector) {
    this.detector = detector;
  }

  /** Returns the RPC timeout of {@code request}, which doubles with each term without an entry. */
  static long computeTimeoutMillis(RequestVoteRequest request) {
    long failedTermCount = request.getTerm() - request.getLastLogTerm() - 1;
    return INITIAL_TIMEOUT_MILLIS << Math.clamp(failedTermCount, 0, MAX_BACKOFF_EXPONENT);
  }

  synchronized void recordRequest(long requestTerm, String address) {
    if (requestTerm != term) {
      term = requestTerm;
      addresses.clear();
      failedAddresses.clear();
      hasRejection = false;
      hasReconnectedVoter = false;
    }
    addresses.add(address);
  }

  /** Call it after JRaft has counted {@code response}, which is null if the call has failed. */
  synchronized void recordResult(long requestTerm, String address, @Nullable Message response) {
    if (requestTerm == term) {
      addresses.remove(address);
      hasRejection |= response instanceof RequestVoteResponse vote && !vote.getGranted();
      if (!(response instanceof RequestVoteResponse)) {
        failedAddresses.add(address);
      }
    }
  }

  /**
   * Ends the wait if the vote request to {@code senderAddress} has failed, because JRaft repeats it
   * only in the next term. A suspected sender is ignored: that request would fail too.
   */
  synchronized void recordPreVote(String senderAddress) {
    hasReconnectedVoter |=
        failedAddresses.contains(senderAddress) && !detector.isSuspected(senderAddress);
  }

  /**
   * Returns whether an unsuspected voter has yet to respond in {@code candidateTerm}. A rejection
   * ends the wait, because its sender is a better candidate or has split the vote.
   */
  synchronized boolean isAwaitingVotes(long candidateTerm) {
    return candidateTerm == term
        && !hasRejection
        && !hasReconnectedVoter
        && addresses.stream().anyMatch(address -> !detector.isSuspected(address));
  }
}
