package dev.tessera.raft;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. Methods are callable from any thread and do not block. Futures
 * complete on an arbitrary thread, and fail with {@link RpcException}.
 *
 * @param <R> the result type of the group's {@link StateMachine}
 */
public interface ReplicatedLog<R> {
  /** The size limit of an entry, which must neither be empty nor start with the byte 255. */
  int MAX_ENTRY_BYTES = 8 << 20;

  /**
   * Appends {@code entry} if this replica leads in {@code term}, and returns the result of applying
   * it. Entries proposed by one thread keep their order. After a failure the entry may still
   * commit.
   */
  CompletableFuture<R> propose(byte[] entry, long term);

  /** Completes when this replica has applied every entry committed before the call (ReadIndex). */
  CompletableFuture<Empty> awaitReadIndex();

  /**
   * Returns the replica that this one believes to lead. It reflects this replica's own step-down
   * even before {@link StateMachine#onLeaderStop}.
   */
  @Nullable NodeRef getLeader();

  /** Returns the voting replicas of the newest configuration that this replica has applied. */
  List<NodeRef> getVoters();

  /**
   * On the leader: returns whether the disk of any replica is nearly full. The remaining space is
   * for deletions, so the caller should then reject to add data.
   */
  default boolean isDiskFull() {
    return false;
  }

  /**
   * On the leader: returns whether every majority of the running voters includes one without free
   * blocks. Further entries would stop that replica, and with it the reads, so the caller should
   * propose only what reads need.
   */
  default boolean isDiskExhausted() {
    return false;
  }

  /**
   * Returns whether this replica has installed a snapshot since a comparison last found all
   * replicas equal. Its rows then are no evidence for those of the snapshot's source.
   */
  default boolean isUnverifiedCopy() {
    return false;
  }

  /** On the leader: starts a comparison of the replicas, after the one that may be running. */
  default void requestComparison() {}

  /**
   * Returns a lower bound on the time since this replica has received the entry with {@code index}
   * and {@code term}. Callable from any thread.
   */
  default long getEntryAgeNanos(long index, long term) {
    return 0;
  }

  /**
   * On the leader: copies the group to {@code node} as a learner, removes the voters that have
   * failed, and then makes {@code node} a voter. Idempotent.
   */
  default CompletableFuture<Empty> addVoter(NodeRef node) {
    return VoterAddition.addVoter(this, node);
  }

  /** The first step of {@link #addVoter}. Completes when {@code node} has caught up or votes. */
  CompletableFuture<Empty> addLearner(NodeRef node);

  /** The last step of {@link #addVoter}. */
  CompletableFuture<Empty> promoteLearner(NodeRef node);

  /** On the leader: returns whether {@code node} is this replica or has responded recently. */
  boolean isResponsive(NodeRef node);

  /** On the leader: removes another voter or a learner. Idempotent. */
  CompletableFuture<Empty> removeReplica(NodeRef node);

  /**
   * On the leader: starts to hand leadership to {@code node}, unless it has a slow disk, is being
   * rebuilt, or needs more than a moment to apply the log.
   */
  void transferLeadership(NodeRef node);

  /**
   * On a leader that must leave: starts to hand leadership to one of {@code successors}, which are
   * in order of preference. Call it repeatedly. If none of them keeps up with the log, later calls
   * delay proposals, by at most 300 ms each, until one does.
   */
  void resignLeadership(List<NodeRef> successors);
}
