package dev.tessera.witness;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc.GroupEpoch;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The responses of one shard that wait for a majority of the fence set to confirm their epoch. */
final class EpochConfirmation {
  private final GroupEpoch groupEpoch;
  private final EpochRecord record;

  /** For each member of the fence set, the latest round in which it confirmed the epoch. */
  private final long[] confirmedRounds;

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long newestMinRound;
  private boolean ended;

  private record Waiter(long minRound, long arrivalMillis, CompletableFuture<Empty> future) {}

  EpochConfirmation(int groupId, EpochRecord record) {
    this.groupEpoch = new GroupEpoch(groupId, record.epoch());
    this.record = record;
    this.confirmedRounds = new long[record.fenceSet().size()];
  }

  GroupEpoch getGroupEpoch() {
    return groupEpoch;
  }

  List<NodeRef> getFenceSet() {
    return record.fenceSet();
  }

  /** Completes when a majority has confirmed the epoch in rounds from {@code minRound} on. */
  CompletableFuture<Empty> awaitRound(long minRound, long nowMillis) {
    if (ended) {
      return failedFuture(createEndedException());
    }
    Waiter waiter = new Waiter(minRound, nowMillis, new CompletableFuture<>());
    waiters.add(waiter);
    newestMinRound = minRound;
    return waiter.future();
  }

  /** The followers are a majority by themselves, and the leader is the busiest replica. */
  boolean isSpare(NodeRef node) {
    return node.equals(record.leader()) && record.fenceSet().size() > record.getMajority();
  }

  /** Returns whether a response that arrived before {@code round} had started is waiting. */
  boolean isWaitingFor(long round) {
    return !waiters.isEmpty() && waiters.element().minRound() <= round;
  }

  /** Returns whether a confirmation from {@code node} would help a waiting response. */
  boolean needsConfirmationFrom(NodeRef node) {
    return !waiters.isEmpty() && confirmedRounds[record.fenceSet().indexOf(node)] < newestMinRound;
  }

  void recordConfirmation(NodeRef node, long round) {
    confirmedRounds[record.fenceSet().indexOf(node)] = round;
    while (!waiters.isEmpty() && hasMajority(waiters.element().minRound())) {
      waiters.remove().future().complete(Empty.INSTANCE);
    }
  }

  boolean canReachMajority(FailureDetector detector) {
    return record.canReachMajority(detector);
  }

  private boolean hasMajority(long minRound) {
    int count = 0;
    for (long round : confirmedRounds) {
      count += round >= minRound ? 1 : 0;
    }
    return count >= record.getMajority();
  }

  /**
   * Fails the responses that arrived before {@code cutoffMillis}, and returns whether there were
   * any.
   */
  boolean expireWaiters(long cutoffMillis) {
    boolean expired = false;
    while (!waiters.isEmpty() && waiters.element().arrivalMillis() < cutoffMillis) {
      waiters
          .remove()
          .future()
          .completeExceptionally(
              new RpcException(
                  RpcException.Code.UNAVAILABLE, "No majority confirmed " + groupEpoch));
      expired = true;
    }
    return expired;
  }

  void checkNotEnded() {
    if (ended) {
      throw createEndedException();
    }
  }

  /** Fails all present and future responses, because the epoch is sealed or the shard is gone. */
  void endEpoch() {
    ended = true;
    while (!waiters.isEmpty()) {
      waiters.remove().future().completeExceptionally(createEndedException());
    }
  }

  private RpcException createEndedException() {
    return new RpcException(RpcException.Code.UNAVAILABLE, groupEpoch + " has ended");
  }
}
