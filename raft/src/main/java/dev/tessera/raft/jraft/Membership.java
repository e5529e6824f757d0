package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.raft.jraft.support.Statuses;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The leader's membership changes. They run on the replica's control thread. */
final class Membership {
  private static final long POLL_MILLIS = 20;
  private static final long LEARNER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long VOTER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PROMOTION_LAG_ENTRIES = 256;

  /**
   * A replica rejects entries above {@link InboundTransport#MAX_UNAPPLIED_BYTES}, and each commit
   * needs the new voter while the one that it replaces is down.
   */
  private static final long MAX_PROMOTION_UNAPPLIED_BYTES =
      InboundTransport.MAX_UNAPPLIED_BYTES / 4;

  private final NodeImpl node;
  private final SegmentLog log;
  private final Followers followers;
  private final ScheduledExecutorService control;
  private final Map<NodeRef, CompletableFuture<Empty>> additions = new ConcurrentHashMap<>();

  Membership(NodeImpl node, SegmentLog log, Followers followers, ScheduledExecutorService control) {
    this.node = node;
    this.log = log;
    this.followers = followers;
    this.control = control;
  }

  CompletableFuture<Empty> addLearner(NodeRef replica) {
    CompletableFuture<Empty> result = new CompletableFuture<>();
    CompletableFuture<Empty> running = additions.putIfAbsent(replica, result);
    if (running != null) {
      return running.copy();
    }
    runStep(
        result,
        0,
        () -> {
          PeerId peer = PeerIds.toPeerId(replica);
          if (node.listPeers().contains(peer)) {
            confirmConfiguration(result);
            return;
          }
          followers.removeFollower(replica);
          long startNanos = System.nanoTime();
          // This also drops a learner that an abandoned addition has left.
          node.resetLearners(
              additions.keySet().stream().map(PeerIds::toPeerId).toList(),
              continueWith(result, () -> awaitLearner(replica, startNanos, result)));
        });
    return result.whenComplete((_, _) -> additions.remove(replica, result));
  }

  private void awaitLearner(NodeRef replica, long startNanos, CompletableFuture<Empty> result) {
    PeerId peer = PeerIds.toPeerId(replica);
    Followers.Follower learner = followers.findFollower(replica);
    long lastResponseNanos = learner == null ? startNanos : learner.responseNanos();
    if (!node.listLearners().contains(peer)) {
      throw new IllegalStateException("The learner was removed: " + replica);
    }
    if (learner != null && hasCaughtUp(learner)) {
      result.complete(Empty.INSTANCE);
    } else if (System.nanoTime() - lastResponseNanos > LEARNER_SILENCE_NANOS) {
      throw new IllegalStateException("The learner does not respond: " + replica);
    } else {
      runStep(result, POLL_MILLIS, () -> awaitLearner(replica, startNanos, result));
    }
  }

  private boolean hasCaughtUp(Followers.Follower learner) {
    return learner.matchIndex() > 0
        && learner.matchIndex() + MAX_PROMOTION_LAG_ENTRIES >= node.getLastLogIndex()
        && log.countBytesAfter(learner.appliedIndex()) <= MAX_PROMOTION_UNAPPLIED_BYTES;
  }

  CompletableFuture<Empty> promoteLearner(NodeRef replica) {
    CompletableFuture<Empty> result = new CompletableFuture<>();
    runStep(
        result,
        0,
        () -> {
          PeerId peer = PeerIds.toPeerId(replica);
          if (node.listPeers().contains(peer)) {
            confirmConfiguration(result);
          } else {
            // JRaft cannot promote in one step: a learner's replicator never counts toward a
            // commit.
            node.removeLearners(List.of(peer), continueWith(result, () -> addPeer(peer, result)));
          }
        });
    return result;
  }

  boolean isResponsive(NodeRef replica) {
    Followers.Follower follower = followers.findFollower(replica);
    return follower != null && follower.hasRespondedWithin(VOTER_SILENCE_NANOS);
  }

  private void addPeer(PeerId peer, CompletableFuture<Empty> result) {
    node.addPeer(peer, status -> Statuses.completeFuture(result, status));
    runStep(result, POLL_MILLIS, () -> appendNoOps(result));
  }

  /** JRaft can miss that a peer has caught up, and notices only at its next append response. */
  private void appendNoOps(CompletableFuture<Empty> result) {
    node.apply(new Task(ByteBuffer.allocate(0), null));
    runStep(result, POLL_MILLIS, () -> appendNoOps(result));
  }

  CompletableFuture<Empty> removeReplica(NodeRef replica) {
    CompletableFuture<Empty> result = new CompletableFuture<>();
    runStep(
        result,
        0,
        () -> {
          PeerId peer = PeerIds.toPeerId(replica);
          Closure done = status -> Statuses.completeFuture(result, status);
          if (peer.equals(node.getServerId())) {
            // JRaft's ReadIndex would go on counting this replica toward the new majority.
            throw new IllegalStateException("The leader cannot remove itself: " + replica);
          } else if (node.listPeers().contains(peer)) {
            node.removePeer(peer, done);
          } else {
            // This changes nothing for a non-member, but fails while a change is uncommitted.
            node.removeLearners(List.of(peer), done);
          }
        });
    return result.whenComplete((_, _) -> followers.removeFollower(replica));
  }

  /** Succeeds if the leader's newest configuration is committed: JRaft rejects a change before. */
  private void confirmConfiguration(CompletableFuture<Empty> result) {
    node.removeLearners(
        List.of(PeerId.emptyPeer()), status -> Statuses.completeFuture(result, status));
  }

  private Closure continueWith(CompletableFuture<Empty> result, Runnable nextStep) {
    return status -> {
      if (status.isOk()) {
        runStep(result, 0, nextStep);
      } else {
        Statuses.completeFuture(result, status);
      }
    };
  }

  /** JRaft throws if this replica does not lead or is closing. */
  private void runStep(CompletableFuture<Empty> result, long delayMillis, Runnable step) {
    control.schedule(
        () -> {
          try {
            if (!result.isDone()) {
              step.run();
            }
          } catch (RuntimeException rejection) {
            result.completeExceptionally(
                new RpcException(RpcException.Code.UNAVAILABLE, "Raft: " + rejection.getMessage()));
          }
        },
        delayMillis,
        TimeUnit.MILLISECONDS);
  }
}
