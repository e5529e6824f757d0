package dev.tessera.simulation;

import dev.tessera.raft.LeaderMonitor;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * The pre-votes and votes of one replica, which the production {@link LeaderMonitor} starts and
 * grants. All logs count as equal, so simultaneous candidates split the vote.
 */
final class SimulatedVoter implements LeaderMonitor.Replica {
  private static final int MAX_PRE_VOTE_DELAY_MILLIS = 5;

  /** Includes the fsync of the vote file. */
  private static final int MAX_VOTE_DELAY_MILLIS = 15;

  private final SimulatedGroup group;
  private final SimulatedReplica replica;
  private final Simulator simulator;
  private final LeaderMonitor monitor;

  /** The last term that this replica has left as a candidate. */
  private long campaignTerm;

  SimulatedVoter(SimulatedGroup group, SimulatedReplica replica, Scheduler scheduler) {
    this.group = group;
    this.replica = replica;
    this.simulator = replica.getNode().simulator;
    this.monitor =
        new LeaderMonitor(
            replica.getSelf().id(),
            this,
            replica.getNode().createClient(scheduler).getFailureDetector(),
            scheduler,
            () -> 0);
    monitor.start(0);
  }

  LeaderMonitor getMonitor() {
    return monitor;
  }

  @Override
  public boolean isFollowerIn(long term) {
    return term == group.getTerm() && term != campaignTerm && !replica.isLeaderOf(term);
  }

  @Override
  public long getLastLogIndex() {
    return group.getCommitIndex();
  }

  @Override
  public boolean isApplying() {
    return replica.isApplying();
  }

  @Override
  public void expireElectionTimer() {
    long appendCount = monitor.getAppendCount();
    requestGrants(
        MAX_PRE_VOTE_DELAY_MILLIS,
        voter ->
            !voter.monitor.contestPreVote(replica.getSelf().id(), getLastLogIndex())
                && voter.monitor.getElectionTimeoutMillis() == 0,
        () -> {
          if (monitor.getAppendCount() == appendCount && isFollowerIn(group.getTerm())) {
            requestVotes();
          }
        });
  }

  private void requestVotes() {
    campaignTerm = group.getTerm();
    requestGrants(
        MAX_VOTE_DELAY_MILLIS,
        voter -> voter.campaignTerm != campaignTerm,
        () -> simulator.countPathIf(group.electLeader(replica), RarePath.ELECTION_AFTER_SUSPICION));
  }

  /** Runs {@code onMajority} once a majority has granted the request in the current term. */
  private void requestGrants(
      int maxDelayMillis, Predicate<SimulatedVoter> isGranted, Runnable onMajority) {
    AtomicInteger missingCount = new AtomicInteger(group.getVoters().size() / 2);
    Runnable countGrant =
        () -> {
          if (missingCount.decrementAndGet() == 0) {
            onMajority.run();
          }
        };
    for (SimulatedReplica peer : group.getVotingReplicas()) {
      if (!peer.equals(replica)) {
        sendMessage(
            peer,
            maxDelayMillis,
            () -> {
              if (isGranted.test(peer.getVoter())) {
                sendMessage(peer, maxDelayMillis, countGrant);
              }
            });
      }
    }
  }

  private void sendMessage(SimulatedReplica peer, int maxDelayMillis, Runnable onDelivery) {
    long term = group.getTerm();
    simulator.scheduleWithin(
        1,
        maxDelayMillis,
        () -> {
          if (term == group.getTerm() && group.isConnected(replica, peer)) {
            onDelivery.run();
          }
        });
  }
}
