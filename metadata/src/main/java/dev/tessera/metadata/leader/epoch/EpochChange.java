package dev.tessera.metadata.leader.epoch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.recovery.RangeRecovery;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.FenceRequest;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Quorums;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One attempt at seal, fence, open: the only way in which a group's witness, leader, ranges or
 * fence set change. The old witness is never asked. It cannot validate once a majority of its fence
 * set knows of the seal, and the new epoch accepts no write before that.
 */
public final class EpochChange {
  /** Far below {@link GroupRestart#SKIPPED_EPOCH_COUNT}, so that a restart skips these too. */
  public static final int ACCEPTANCE_EPOCH_GAP = 1 << 16;

  private final boolean followsAcceptance;
  private final LeaderTerm term;
  private final Supplier<CompletableFuture<RangeChange>> whileSealed;

  /** {@code whileSealed} runs when no write can commit any more, and decides the new ranges. */
  public EpochChange(LeaderTerm term, Supplier<CompletableFuture<RangeChange>> whileSealed) {
    this.term = term;
    this.whileSealed = whileSealed;
    followsAcceptance = term.followsAcceptance();
  }

  /** Returns the record of the opened epoch. */
  public CompletableFuture<EpochRecord> openNextEpoch(CompletableFuture<WitnessIdentity> witness) {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    if (placement != null && placement.isRestarting(term.getState().record().epoch())) {
      RestartEpoch restart = new RestartEpoch(term, placement, requireNonNull(placement.restart()));
      return term.propose(new GroupCommand.Seal()).thenCompose(_ -> restart.openEpoch(witness));
    }
    return term.propose(new GroupCommand.Seal())
        .thenCompose(sealResult -> {
          EpochRecord sealed = sealResult.state().record();
          RangeRecovery recovery = followsAcceptance ? new RangeRecovery(term) : null;
          CompletableFuture<RangeChange> decision =
              recovery != null ? recoverRanges(recovery) : decideRanges(sealed);
          // During a move, the witness validates reads until this fence.
          CompletableFuture<Empty> fenced = decision.thenCompose(_ -> fenceEpoch(sealed));
          return decision
              .thenCombine(
                  witness,
                  (rangeChange, identity) ->
                      new GroupCommand.Open(
                          computeNextEpoch(sealed),
                          term.getNode().self(),
                          identity,
                          ReplicaReconciler.selectFenceSet(term),
                          rangeChange))
              .thenCompose(open ->
                  fenced.thenCompose(
                      _ -> recovery != null ? recovery.proposeOpen(open) : term.propose(open)));
        })
        .thenApply(openResult -> openResult.state().record());
  }

  private int computeNextEpoch(EpochRecord sealed) {
    return sealed.epoch() + (followsAcceptance ? ACCEPTANCE_EPOCH_GAP : 1);
  }

  /** The abandoned entries may have moved ranges. Only this change may skip epochs. */
  private static CompletableFuture<RangeChange> recoverRanges(RangeRecovery recovery) {
    return recovery.decideRanges().exceptionallyCompose(recovery::delayFailure);
  }

  private CompletableFuture<RangeChange> decideRanges(EpochRecord sealed) {
    if (sealed.epoch() > 0) {
      return whileSealed.get();
    }
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    return placement == null
        ? failedFuture(
            new RpcException(RpcException.Code.UNAVAILABLE, "The cluster map lacks the group"))
        : completedFuture(new RangeChange.Initialize(placement.initialRanges()));
  }

  /** Completes when a majority of the sealed epoch's fence set will never confirm it again. */
  private CompletableFuture<Empty> fenceEpoch(EpochRecord sealed) {
    if (sealed.epoch() == 0) {
      return completedFuture(Empty.INSTANCE);
    }
    return fenceNodes(term, sealed.fenceSet(), sealed.getMajority(), computeNextEpoch(sealed) - 1);
  }

  /** Completes when {@code requiredCount} of {@code nodes} will confirm only later epochs. */
  static CompletableFuture<Empty> fenceNodes(
      LeaderTerm term, List<NodeRef> nodes, int requiredCount, int epoch) {
    return Quorums.callNodes(
        nodes,
        requiredCount,
        member ->
            term.call(
                member.address(),
                MetadataRpc.FENCE,
                new FenceRequest(member.id(), term.getGroupId(), epoch)));
  }
}
