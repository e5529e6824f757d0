package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends a follower's election timeout as soon as the failure detector suspects its leader. The
 * follower then requests and grants pre-votes, so an election still needs a majority that suspects
 * the leader. Thread-safe.
 */
final class LeaderMonitor implements AutoCloseable {
  /** The other follower rejects a pre-vote until it suspects the leader too. */
  private static final long PRE_VOTE_PERIOD_MILLIS = 15;

  private record Leader(String address, long term) {}

  /**
   * After {@code deadlineNanos}, the regular election timeout has expired if the leader is down.
   */
  private record Suspicion(Leader leader, long deadlineNanos) {}

  private final ReplicaNode node;
  private final ReplicaDisk disk;
  private final FailureDetector detector;
  private final ScheduledExecutorService control;
  private volatile FailureDetector.Subscription subscription = () -> {};
  private volatile long lastAppendNanos = System.nanoTime();
  private volatile long startupDeadlineNanos = System.nanoTime();
  private volatile @Nullable Leader leader;
  private volatile @Nullable Suspicion suspicion;

  LeaderMonitor(
      ReplicaNode node,
      ReplicaDisk disk,
      FailureDetector detector,
      ScheduledExecutorService control) {
    this.node = node;
    this.disk = disk;
    this.detector = detector;
    this.control = control;
  }

  void start() {
    if (disk.getRecord().term() > 0) {
      startupDeadlineNanos =
          System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ReplicaOptions.ELECTION_TIMEOUT_MILLIS);
    }
    subscription = detector.addListener(control, this::updateSuspicion);
  }

  /** Records an append request, which only the leader of {@code term} sends. */
  void recordAppend(NodeRef sender, long term) {
    Leader known = leader;
    if (known == null || term > known.term()) {
      leader = new Leader(sender.address(), term);
    }
    if (term >= disk.getRecord().term()) {
      lastAppendNanos = System.nanoTime();
    }
    detector.watchPeer(sender.address());
  }

  boolean hasAppendSince(long nanos) {
    return lastAppendNanos - nanos > 0;
  }

  /**
   * Returns whether a replica that has just restarted has not heard from a leader. It need not wait
   * for one, because the other replicas reject its pre-votes if they have a leader.
   */
  boolean hasRestartedWithoutLeader() {
    return leader == null
        && startupDeadlineNanos - System.nanoTime() > 0
        && node.getNodeState() == State.STATE_FOLLOWER;
  }

  boolean isLeaderSuspected() {
    Suspicion current = suspicion;
    return current != null
        && current.deadlineNanos() - System.nanoTime() > 0
        && node.getNodeState() == State.STATE_FOLLOWER
        && current.leader().term() == disk.getRecord().term()
        && detector.isSuspected(current.leader().address());
  }

  /**
   * Returns whether to reject the pre-vote of {@code candidate}. Followers suspect their leader at
   * the same time, and would split the vote if their logs are equal. The lower node ID wins then.
   * Takes the node's lock.
   */
  boolean hasPriorityOver(RequestVoteRequest candidate) {
    if (node.getNodeState() == State.STATE_LEADER) {
      return true; // JRaft's leader grants pre-votes until its first quorum check.
    }
    return isLeaderSuspected()
        && node.getServerId().getIdx() < PeerIds.parseNodeId(candidate.getServerId())
        && node.getLastLogIndex() == candidate.getLastLogIndex()
        && !node.isApplying();
  }

  private void updateSuspicion(String address) {
    Leader known = leader;
    if (known != null && known.address().equals(address) && detector.isSuspected(address)) {
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(ReplicaOptions.ELECTION_TIMEOUT_MILLIS);
      suspicion = new Suspicion(known, System.nanoTime() + timeoutNanos);
      requestPreVotes();
    }
  }

  private void requestPreVotes() {
    if (isLeaderSuspected()) {
      node.expireElectionTimer();
      control.schedule(this::requestPreVotes, PRE_VOTE_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    subscription.cancel();
  }
}
