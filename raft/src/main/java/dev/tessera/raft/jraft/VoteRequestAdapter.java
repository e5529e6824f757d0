package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.tessera.raft.jraft.storage.SegmentLogStorage;
import java.util.List;

/**
 * Rewrites the vote requests that JRaft would reject although an election during a membership
 * change depends on them. JRaft still applies its term, lease and log checks to the result. See
 * journal/election-during-membership-change.md.
 */
final class VoteRequestAdapter {
  private final ReplicaNode node;
  private final SegmentLogStorage logStorage;

  VoteRequestAdapter(ReplicaNode node, SegmentLogStorage logStorage) {
    this.node = node;
    this.logStorage = logStorage;
  }

  RequestVoteRequest adaptRequest(RequestVoteRequest request) {
    RequestVoteRequest.Builder adapted = request.toBuilder();
    List<PeerId> voters = node.getCurrentConf().getPeers();
    // JRaft rejects a candidate that this replica's log has not added yet. A pre-vote stores
    // nothing, so the ID of any known voter can replace the candidate's.
    if (request.getPreVote() && !voters.isEmpty()) {
      adapted.setServerId(voters.getFirst().toString());
    }
    if (!voters.contains(node.getServerId())) {
      ignoreEntriesAfterRemoval(adapted);
    }
    return adapted.build();
  }

  /**
   * JRaft starts no election on a replica whose log has removed it, but a candidate that lacks the
   * removal may need its vote. If that candidate has the committed joint configuration, it also
   * needs a majority of the new voters, which has every committed entry.
   */
  private void ignoreEntriesAfterRemoval(RequestVoteRequest.Builder request) {
    // Read first: JRaft rejects the request if an entry is appended after this one.
    LogEntry last = logStorage.getEntry(logStorage.getLastLogIndex());
    LogId jointId = logStorage.getConfigurations().findRemovalStart(node.getServerId());
    LogId candidateId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    if (last != null && jointId != null && candidateId.compareTo(jointId) >= 0) {
      request.setLastLogIndex(last.getId().getIndex()).setLastLogTerm(last.getId().getTerm());
    }
  }
}
