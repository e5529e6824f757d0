package dev.tessera.raft;

import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives a follower's election timeout from the failure detector. A follower that suspects its
 * leader requests and grants pre-votes at once, so an election still needs a majority that suspects
 * the leader. Thread-safe.
 */
public final class LeaderMonitor implements AutoCloseable {
  /** Applies to a leader that sends nothing although its process is not suspected. */
  public static final int MIN_ELECTION_TIMEOUT_MILLIS = 600;

  /** The other follower rejects a pre-vote until it suspects the leader too. */
  private static final long PRE_VOTE_PERIOD_MILLIS = 15;

  /** The local Raft replica. */
  public interface Replica {
    boolean isFollowerIn(long term);

    long getLastLogIndex();

    /** Returns whether committed entries wait to be applied, which rules out a candidacy. */
    boolean isApplying();

    /** Requests pre-votes now, if the election timeout has passed. */
    void expireElectionTimer();
  }

  private record Leader(String address, long term) {}

  /**
   * After {@code deadlineMillis}, the regular election timeout has expired if the leader is down.
   */
  private record Suspicion(Leader leader, long deadlineMillis) {}

  private final int nodeId;
  private final Replica replica;
  private final FailureDetector detector;
  private final Scheduler scheduler;
  private final IntSupplier electionDelayMillis;
  private final AtomicLong appendCount = new AtomicLong();
  private volatile FailureDetector.Subscription subscription = () -> {};
  private volatile long startupTerm;
  private volatile long startupDeadlineMillis;
  private volatile @Nullable Leader leader;
  private volatile @Nullable Suspicion suspicion;

  /**
   * A positive {@code electionDelayMillis} extends every timeout, and a suspicion then starts no
   * election. It suits a group whose elections cost more than its outages.
   */
  public LeaderMonitor(
      int nodeId,
      Replica replica,
      FailureDetector detector,
      Scheduler scheduler,
      IntSupplier electionDelayMillis) {
    this.electionDelayMillis = electionDelayMillis;
    this.nodeId = nodeId;
    this.replica = replica;
    this.detector = detector;
    this.scheduler = scheduler;
  }

  /** Starts the monitor. {@code storedTerm} is 0 for a new replica. */
  public void start(long storedTerm) {
    startupDeadlineMillis = scheduler.getMillis() + MIN_ELECTION_TIMEOUT_MILLIS;
    startupTerm = storedTerm;
    subscription = detector.addListener(scheduler, this::updateSuspicion);
  }

  /** Records an append request of the current or a later {@code term}, which its leader sent. */
  public void recordAppend(NodeRef sender, long term) {
    Leader known = leader;
    if (known == null || term > known.term()) {
      leader = new Leader(sender.address(), term);
    }
    appendCount.incrementAndGet();
    detector.watchPeer(sender.address());
  }

  /** Returns the number of recorded append requests. A change invalidates pending pre-votes. */
  public long getAppendCount() {
    return appendCount.get();
  }

  /** Returns how long after the last append request this replica requests and grants pre-votes. */
  public int getElectionTimeoutMillis() {
    if (isLeaderSuspected() || hasRestartedWithoutLeader()) {
      return 0;
    }
    Leader known = leader;
    return known == null || detector.isSuspected(known.address())
        ? MIN_ELECTION_TIMEOUT_MILLIS + electionDelayMillis.getAsInt()
        : getQuorumTimeoutMillis();
  }

  /** Returns how long a leader or a candidate waits for the responses of a majority. */
  public int getQuorumTimeoutMillis() {
    return Math.toIntExact(
        MIN_ELECTION_TIMEOUT_MILLIS
            + electionDelayMillis.getAsInt()
            + detector.getStarvationMarginMillis());
  }

  /**
   * Returns whether this replica rejects a pre-vote to break a tie. Followers suspect their leader
   * at the same time, and would split the vote if their logs are equal. The lower node ID wins
   * then. The better candidate repeats its own request at once, because the sender will now grant
   * it.
   */
  public boolean contestPreVote(int candidateId, long candidateLastLogIndex) {
    if (!isLeaderSuspected() || replica.isApplying()) {
      return false;
    }
    long lastLogIndex = replica.getLastLogIndex();
    boolean winsTie = lastLogIndex == candidateLastLogIndex && nodeId < candidateId;
    if (winsTie || lastLogIndex > candidateLastLogIndex) {
      replica.expireElectionTimer();
    }
    return winsTie;
  }

  private boolean isLeaderSuspected() {
    Suspicion current = suspicion;
    return current != null
        && electionDelayMillis.getAsInt() == 0
        && scheduler.getMillis() < current.deadlineMillis()
        && replica.isFollowerIn(current.leader().term())
        && detector.isSuspected(current.leader().address());
  }

  /**
   * Returns whether a replica that has just restarted has not heard from a leader. It need not wait
   * for one, because the other replicas reject its pre-votes if they have a leader.
   */
  private boolean hasRestartedWithoutLeader() {
    return leader == null
        && startupTerm > 0
        && scheduler.getMillis() < startupDeadlineMillis
        && replica.isFollowerIn(startupTerm);
  }

  private void updateSuspicion(String address) {
    Leader known = leader;
    if (known != null && known.address().equals(address) && detector.isSuspected(address)) {
      suspicion = new Suspicion(known, scheduler.getMillis() + MIN_ELECTION_TIMEOUT_MILLIS);
      requestPreVotes();
    }
  }

  private void requestPreVotes() {
    if (isLeaderSuspected()) {
      replica.expireElectionTimer();
      scheduler.schedule(PRE_VOTE_PERIOD_MILLIS, this::requestPreVotes);
    }
  }

  @Override
  public void close() {
    subscription.cancel();
  }
}
