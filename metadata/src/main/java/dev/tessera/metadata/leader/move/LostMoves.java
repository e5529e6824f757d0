package dev.tessera.metadata.leader.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.GroupCaller;
import dev.tessera.metadata.leader.term.LeaderSurvey;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.rpc.Empty;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the moves that a group has lost in a restart or an acceptance, so that their peers can move
 * again.
 */
public final class LostMoves {
  private final LeaderTerm term;
  private boolean importsAborted;

  public LostMoves(LeaderTerm term) {
    this.term = term;
  }

  /** Aborts the imports from this group that it does not know, until a survey finds none. */
  public CompletableFuture<?> abortLostImports() {
    ClusterMap map = term.getNode().clusterMap().get();
    if (importsAborted || !hasRestarted()) {
      return completedFuture(Empty.INSTANCE);
    }
    // An import begins after its StartMove has committed, so the ReadIndex makes that visible.
    return LeaderSurvey.surveyLeaders(term)
        .thenCompose(leaders ->
            term.completeOnScheduler(term.getLog().awaitReadIndex())
                .thenCompose(_ -> abortImports(map.groups(), leaders)));
  }

  /**
   * Acknowledges the handoff {@code id} if this group has lost its import. The restart has already
   * given the range an owner.
   */
  CompletableFuture<?> markLostImportSeen(MoveState.MoveId id) {
    return hasRestarted() && !term.getState().moves().hasSeen(id)
        ? term.propose(new GroupCommand.AbortImport(id))
        : completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<?> abortImports(
      List<GroupPlacement> groups, List<ReplicaState> leaders) {
    for (ReplicaState leader : leaders) {
      MoveState.Incoming incoming = leader.moves() == null ? null : leader.moves().incoming();
      if (incoming != null && isLost(incoming.id(), leader.groupId())) {
        return new GroupCaller(term, leader.groupId())
            .callLeader(
                MoveRpc.IMPORT,
                new MoveRpc.ImportRequest(
                    leader.groupId(), new GroupCommand.AbortImport(incoming.id())));
      }
    }
    importsAborted =
        groups.stream()
            .allMatch(group -> LeaderSurvey.getLeader(group.id(), leaders).moves() != null);
    return completedFuture(Empty.INSTANCE);
  }

  private boolean isLost(MoveState.MoveId id, int destinationGroupId) {
    MoveState.Outgoing outgoing = term.getState().moves().outgoing();
    return id.sourceGroupId() == term.getGroupId()
        && (outgoing == null
            || outgoing.number() != id.number()
            || outgoing.destinationGroupId() != destinationGroupId);
  }

  private boolean hasRestarted() {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    boolean hasAcceptedDisk = AcceptanceTerms.getAcceptanceNumber(term.getTerm()) > 0;
    return (hasAcceptedDisk || (placement != null && placement.restart() != null))
        && !term.isRestarting();
  }
}
