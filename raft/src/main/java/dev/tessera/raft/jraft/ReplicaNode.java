package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.google.protobuf.Message;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.LeaderMonitor;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.support.TimerFactory;

/** A JRaft node whose lock an event loop can try without waiting. */
final class ReplicaNode extends NodeImpl implements LeaderMonitor.Replica {
  final PendingVotes pendingVotes;
  private final ReplicaDisk disk;
  private final RocksDbStore store;
  private final TimerFactory.ExecutorTimer electionTimer;
  private volatile long sampledAppliedIndex;

  ReplicaNode(
      String groupName,
      PeerId self,
      ReplicaDisk disk,
      RocksDbStore store,
      PendingVotes pendingVotes) {
    super(groupName, self);
    this.disk = disk;
    this.store = store;
    this.pendingVotes = pendingVotes;
    electionTimer = TimerFactory.createElectionTimer("raft-election-timer-" + groupName);
  }

  @Override
  public boolean init(NodeOptions options) {
    return ScopedValue.where(TimerFactory.ELECTION_TIMER, electionTimer)
        .where(TimerFactory.NODE_OPTIONS, options)
        .where(TimerFactory.IS_AWAITING_VOTES, this::isAwaitingVotes)
        .call(() -> super.init(options));
  }

  /**
   * A replica can be elected while its removal is in progress. JRaft would then count it toward the
   * majority of the new voters, which can elect another leader without it.
   */
  @Override
  public void handleReadIndexRequest(
      ReadIndexRequest request, RpcResponseClosure<ReadIndexResponse> done) {
    readLock.lock();
    try {
      if (getNodeState() == State.STATE_LEADER && !getCurrentConf().contains(getServerId())) {
        done.run(new Status(RaftError.EPERM, "The leader is being removed from the voters"));
      } else {
        super.handleReadIndexRequest(request, done);
      }
    } finally {
      readLock.unlock();
    }
  }

  /**
   * Returns whether this replica is a candidate whose votes may still arrive. A candidate takes the
   * node's lock, and so waits until it has stored its own vote and sent its requests.
   */
  boolean isAwaitingVotes() {
    if (getNodeState() != State.STATE_CANDIDATE) {
      return false;
    }
    readLock.lock();
    try {
      return getNodeState() == State.STATE_CANDIDATE
          && pendingVotes.isAwaitingVotes(disk.getRecord().term());
    } finally {
      readLock.unlock();
    }
  }

  /** Skips the pre-vote, which a replica with an empty log rejects. */
  void startElection() {
    handleTimeoutNow(disk.getRecord().term());
  }

  /** Stores {@code term}, which must exceed the current one, and becomes a follower. */
  void raiseTerm(long term) {
    handleTimeoutNow(term);
  }

  private void handleTimeoutNow(long term) {
    handleTimeoutNowRequest(
        TimeoutNowRequest.newBuilder()
            .setGroupId(getGroupId())
            .setServerId(getServerId().toString())
            .setPeerId(getServerId().toString())
            .setTerm(term)
            .build(),
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message response) {}
        });
  }

  @Override
  public boolean isFollowerIn(long term) {
    return getNodeState() == State.STATE_FOLLOWER && term == disk.getRecord().term();
  }

  @Override
  public void expireElectionTimer() {
    electionTimer.expireLastTimeout();
  }

  /**
   * Returns the last applied index. JRaft advances its own only after a whole batch of committed
   * entries, which takes seconds for a backlog. Takes the node's lock.
   */
  long getAppliedIndex() {
    return Math.max(getLastAppliedLogIndex(), store.getAppliedIndex());
  }

  /** Returns the last applied index, or the previous result if that would need a wait. */
  long sampleAppliedIndex() {
    if (readLock.tryLock()) {
      try {
        if (getNodeState().isActive()) {
          sampledAppliedIndex = getAppliedIndex();
        }
      } finally {
        readLock.unlock();
      }
    }
    return sampledAppliedIndex;
  }

  /**
   * Returns whether the apply thread is working through committed entries. Takes the node's lock.
   */
  @Override
  public boolean isApplying() {
    return getLastAppliedLogIndex() < getLastCommittedIndex();
  }

  /** Runs {@code task} with the node's lock, if the lock is free. Returns whether it ran. */
  boolean tryRunLocked(Runnable task) {
    if (!writeLock.tryLock()) {
      return false;
    }
    try {
      task.run();
      return true;
    } finally {
      writeLock.unlock();
    }
  }
}
