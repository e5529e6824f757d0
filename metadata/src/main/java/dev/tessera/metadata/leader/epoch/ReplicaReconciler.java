package dev.tessera.metadata.leader.epoch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Moves a group's replicas toward the coordinator's placement, one step at a time: add a voter,
 * open an epoch whose fence set is the target, and only then remove the old voter. The addition
 * itself removes a voter that has failed. That replica keeps its files while it is in the fence
 * set. It then keeps the leadership on the preferred replica.
 */
public final class ReplicaReconciler {

  private static final long NEW_GROUP_MILLIS = 5_000;

  private final LeaderTerm term;
  private final EpochSupervisor epochs;
  private final HandoverBackoff handovers;

  public ReplicaReconciler(LeaderTerm term, EpochSupervisor epochs, HandoverBackoff handovers) {
    this.term = term;
    this.epochs = epochs;
    this.handovers = handovers;

    handovers.startTerm(term.getMillis());
  }

  /** Returns the fence set of the next epoch: the target replicas, once all of them are voters. */
  static List<NodeRef> selectFenceSet(LeaderTerm term) {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    List<NodeRef> voters = term.getLog().getVoters();
    if (placement != null && voters.containsAll(placement.replicas())) {
      return placement.replicas();
    }
    List<NodeRef> current = term.getState().record().fenceSet();
    return current.isEmpty() ? voters : current;
  }

  public CompletableFuture<?> runStep() {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    EpochRecord record = term.getState().record();
    if (placement == null || (epochs.isChanging() && !term.isRestarting())) {
      return completedFuture(Empty.INSTANCE);
    }
    List<NodeRef> target = placement.replicas();
    List<NodeRef> voters = term.getLog().getVoters();
    for (NodeRef replica : target) {
      if (!voters.contains(replica)) {
        return term.completeOnScheduler(term.getLog().addVoter(replica));
      }
    }
    if (epochs.isChanging()) {
      return completedFuture(Empty.INSTANCE); // The first epoch of a restart awaits the additions.
    }
    if (!Set.copyOf(record.fenceSet()).equals(Set.copyOf(target))) {
      return epochs.changeEpoch("the replicas changed");
    }
    NodeRef self = term.getNode().self();
    for (NodeRef voter : voters) {
      if (!target.contains(voter) && !voter.equals(self)) {
        return term.completeOnScheduler(term.getLog().removeReplica(voter));
      }
    }
    if (!target.contains(self)) {
      term.getLog().resignLeadership(target);
    } else if (target.getFirst().equals(self)) {
      return completedFuture(Empty.INSTANCE);
    } else if (isNewGroup()) {
      term.getLog().transferLeadership(target.getFirst());
    } else {
      returnLeadership(target.getFirst());
    }
    return completedFuture(Empty.INSTANCE);
  }

  /**
   * Implements {@link ReplicaRpc#CONFIRM_REMOVAL}. The ReadIndex shows that no later leader was
   * elected before the call. The removal fails while a change of voters is uncommitted.
   */
  public CompletableFuture<Empty> confirmRemoval(NodeRef node, boolean ignoresPlacement) {
    return term.completeOnScheduler(term.getLog().awaitReadIndex())
        .thenCompose(_ ->
            isFormerReplica(node, ignoresPlacement)
                ? term.getLog().removeReplica(node)
                : failedFuture(
                    new RpcException(
                        RpcException.Code.UNAVAILABLE,
                        "node=" + node + " may be a replica of groupId=" + term.getGroupId())));
  }

  private void returnLeadership(NodeRef preferred) {
    boolean isSuspected =
        term.getNode().rpc().getFailureDetector().isSuspected(preferred.address());
    if (handovers.tryStartHandover(isSuspected, term.getMillis())) {
      term.getLog().transferLeadership(preferred);
    }
  }

  private boolean isFormerReplica(NodeRef node, boolean ignoresPlacement) {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    return term.isActive()
        && placement != null
        && Stream.of(
                ignoresPlacement ? List.<NodeRef>of() : placement.replicas(),
                term.getState().record().fenceSet(),
                term.getLog().getVoters())
            .flatMap(List::stream)
            .noneMatch(replica -> replica.id() == node.id());
  }

  /**
   * The first election ignores the preference. Correcting it at once avoids a handover under load.
   */
  private boolean isNewGroup() {
    return term.getState().clockMillis() < NEW_GROUP_MILLIS;
  }
}
