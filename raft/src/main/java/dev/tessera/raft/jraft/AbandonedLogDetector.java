package dev.tessera.raft.jraft;

import static dev.tessera.raft.AcceptanceTerms.followsAcceptance;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import org.jspecify.annotations.Nullable;

/**
 * Has a replica rebuilt if it has committed entries that the leader lacks, which only the {@link
 * AcceptanceTerms acceptance} of an old disk can cause. Raft replaces any other conflicting entry,
 * but a state machine cannot undo one. Thread-safe.
 */
final class AbandonedLogDetector {
  private final ReplicaNode node;
  private final ReplicaDisk disk;
  private final ReplicaFailure failure;

  /** The last entry that has passed {@link #admitEntry}. It may be committed but not durable. */
  private long admittedTerm;

  private long admittedIndex;

  AbandonedLogDetector(ReplicaNode node, ReplicaDisk disk, ReplicaFailure failure) {
    this.node = node;
    this.disk = disk;
    this.failure = failure;
  }

  /** Returns false if {@code request} would replace a committed entry. */
  boolean admitRequest(Message request) {
    if (request instanceof InstallSnapshotRequest install) {
      return admitEntry(
          install.getMeta().getLastIncludedIndex(), install.getMeta().getLastIncludedTerm());
    }
    if (request instanceof AppendEntriesRequest append
        && disk.precedesAcceptance(append.getTerm())) {
      for (int offset = 0; offset < append.getEntriesCount(); offset++) {
        if (!admitEntry(
            append.getPrevLogIndex() + 1 + offset, append.getEntries(offset).getTerm())) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Stops the replica if {@code response} says that a committed entry differs from the leader's.
   */
  void checkResponse(Message request, @Nullable Message response) {
    if (request instanceof AppendEntriesRequest append
        && response instanceof AppendEntriesResponse result
        && !result.getSuccess()
        && result.getTerm() == append.getTerm()
        && disk.precedesAcceptance(append.getTerm())) {
      checkUncommitted(append.getPrevLogIndex());
    }
  }

  private boolean admitEntry(long index, long term) {
    if (!disk.precedesAcceptance(term) || hasAdmitted(index, term)) {
      return true;
    }
    if (!checkUncommitted(index)) {
      return false;
    }
    recordAdmission(index, term);
    return true;
  }

  private synchronized boolean hasAdmitted(long index, long term) {
    return index >= admittedIndex && !followsAcceptance(term, admittedTerm);
  }

  private synchronized void recordAdmission(long index, long term) {
    admittedIndex = index;
    admittedTerm = term;
  }

  /** Returns whether {@code index} is uncommitted, and otherwise stops the replica. */
  private boolean checkUncommitted(long index) {
    long committedIndex = Math.max(node.getLastCommittedIndex(), node.getAppliedIndex());
    if (index > committedIndex) {
      return true;
    }
    failure.report(
        new CorruptDataException(
            "An operator has accepted an old disk, and the leader of group=%s has another entry at index=%d than this replica with committedIndex=%d"
                .formatted(node.getGroupId(), index, committedIndex)));
    return false;
  }
}
