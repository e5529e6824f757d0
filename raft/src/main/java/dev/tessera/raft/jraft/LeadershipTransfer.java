package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tessera.rpc.NodeRef;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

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

  private static final long MAX_TARGET_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long POLL_MILLIS = 5;

  private final NodeImpl node;
  private final Followers followers;
  private final ScheduledExecutorService control;
  private boolean awaitingTarget;

  LeadershipTransfer(NodeImpl node, Followers followers, ScheduledExecutorService control) {
    this.node = node;
    this.followers = followers;
    this.control = control;
  }

  /** Runs {@code onStarted} if the transfer starts. Does nothing while another request waits. */
  void requestTransfer(NodeRef target, Runnable onStarted) {
    if (!awaitingTarget && node.isLeader()) {
      awaitTarget(
          target,
          node.getLastCommittedIndex(),
          System.nanoTime() + CATCH_UP_TIMEOUT_NANOS,
          onStarted);
    }
  }

  private void awaitTarget(
      NodeRef target, long committedIndex, long deadlineNanos, Runnable onStarted) {
    awaitingTarget = false;
    Followers.Follower follower = followers.get(target);
    if (follower == null || !canLead(follower)) {
      return;
    }
    if (follower.appliedIndex() >= committedIndex) {
      if (node.transferLeadershipTo(PeerIds.toPeerId(target)).isOk()) {
        onStarted.run();
      }
    } else if (deadlineNanos - System.nanoTime() > 0) {
      awaitingTarget = true;
      control.schedule(
          () -> awaitTarget(target, committedIndex, deadlineNanos, onStarted),
          POLL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  private static boolean canLead(Followers.Follower follower) {
    return !follower.abstaining()
        && !follower.disk().slow()
        && follower.hasRespondedWithin(MAX_TARGET_SILENCE_NANOS);
  }
}
