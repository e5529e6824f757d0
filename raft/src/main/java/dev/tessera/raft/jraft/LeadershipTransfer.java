package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to a replica that can serve at once. Confined to the replica's control thread.
 *
 * <p>JRaft stops writes at the start of a transfer and waits only for the target's log, but a new
 * leader serves nothing until it has applied that log. So the transfer starts only if the target,
 * within {@link #CATCH_UP_TIMEOUT_NANOS}, applies everything that was committed at the request.
 * What remains for it to apply is then at most the writes of that interval.
 */
final class LeadershipTransfer {
  /** An idle follower needs one heartbeat to learn of a commit, and one more to report it. */
  private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A resignation within this time of the previous one is its retry. */
  private static final long RETRY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long POLL_MILLIS = 5;

  /** An attempt to resign, and the applied index of its target when it started. */
  private record Resignation(long startNanos, long targetAppliedIndex) {}

  private final NodeImpl node;
  private final Followers followers;
  private final ProposalGate proposals;
  private final ScheduledExecutorService control;
  private boolean awaitingTarget;
  private @Nullable Resignation lastResignation;

  LeadershipTransfer(
      NodeImpl node,
      Followers followers,
      ProposalGate proposals,
      ScheduledExecutorService control) {
    this.node = node;
    this.followers = followers;
    this.proposals = proposals;
    this.control = control;
  }

  /** Runs {@code onStarted} if the transfer starts. Does nothing while another request waits. */
  void requestTransfer(NodeRef target, Runnable onStarted) {
    if (canStartAttempt()) {
      awaitTarget(
          target,
          node.getLastCommittedIndex(),
          System.nanoTime() + CATCH_UP_TIMEOUT_NANOS,
          onStarted);
    }
  }

  /** Requests a transfer that is optional, and so is not worth a leader with a slow disk. */
  void requestOptionalTransfer(NodeRef target) {
    if (isPreferable(target)) {
      requestTransfer(target, () -> {});
    }
  }

  /**
   * The first attempt follows the order of {@code successors}. A retry takes the one that has
   * applied the most, and delays proposals if that one is making progress.
   */
  void resignLeadership(List<NodeRef> successors) {
    NodeRef mostApplied = followers.findMostApplied(successors, _ -> true);
    Followers.Follower follower = mostApplied == null ? null : followers.findFollower(mostApplied);
    if (mostApplied == null || follower == null || !canStartAttempt()) {
      return;
    }
    Resignation previous = lastResignation;
    long nowNanos = System.nanoTime();
    lastResignation = new Resignation(nowNanos, follower.appliedIndex());
    if (previous == null || nowNanos - previous.startNanos() > RETRY_WINDOW_NANOS) {
      requestTransfer(
          successors.stream().filter(this::isPreferable).findFirst().orElse(mostApplied), () -> {});
      return;
    }
    requestTransfer(mostApplied, () -> {});
    if (awaitingTarget && follower.appliedIndex() > previous.targetAppliedIndex()) {
      proposals.pauseProposals();
    }
  }

  private boolean canStartAttempt() {
    return !awaitingTarget && node.isLeader();
  }

  private boolean isPreferable(NodeRef target) {
    Followers.Follower follower = followers.findFollower(target);
    return follower != null && follower.canLead() && !follower.disk().slow();
  }

  private void awaitTarget(
      NodeRef target, long committedIndex, long deadlineNanos, Runnable onStarted) {
    Followers.Follower follower = followers.findFollower(target);
    boolean eligible = follower != null && follower.canLead();
    boolean caughtUp = follower != null && follower.appliedIndex() >= committedIndex;
    awaitingTarget = eligible && !caughtUp && deadlineNanos - System.nanoTime() > 0;
    if (awaitingTarget) {
      control.schedule(
          () -> awaitTarget(target, committedIndex, deadlineNanos, onStarted),
          POLL_MILLIS,
          TimeUnit.MILLISECONDS);
      return;
    }
    try {
      if (eligible && caughtUp && node.transferLeadershipTo(PeerIds.toPeerId(target)).isOk()) {
        onStarted.run();
      }
    } finally {
      proposals.resumeProposals();
    }
  }
}
