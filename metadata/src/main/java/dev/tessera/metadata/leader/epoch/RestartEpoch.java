package dev.tessera.metadata.leader.epoch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.recovery.RangeRecovery;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/** Opens the first epoch of a {@link GroupRestart}, after the seal of the surviving history. */
public final class RestartEpoch {
  /**
   * Gateways keep the highest clock that they have seen. With this factor, each restart moves the
   * group's clock over 30 years ahead, which also expires every request of the lost history.
   */
  private static final long CLOCK_MILLIS_PER_EPOCH = 1 << 20;

  private final LeaderTerm term;
  private final GroupPlacement placement;
  private final GroupRestart restart;

  public RestartEpoch(LeaderTerm term, GroupPlacement placement, GroupRestart restart) {
    this.term = term;
    this.placement = placement;
    this.restart = restart;
  }

  /** Returns the record of the opened epoch. A failure is delayed, because the caller retries. */
  public CompletableFuture<EpochRecord> openEpoch(CompletableFuture<WitnessIdentity> witness) {
    RangeRecovery recovery = new RangeRecovery(term);
    return checkVoters()
        .thenCompose(_ -> fenceSurvivors())
        .thenCompose(_ -> recovery.decideRanges())
        .thenCombine(witness, this::createOpen)
        .thenCompose(open ->
            term.propose(new GroupCommand.Tick(restart.firstEpoch() * CLOCK_MILLIS_PER_EPOCH))
                .thenCompose(_ -> recovery.proposeOpen(open)))
        .thenApply(result -> result.state().record())
        .exceptionallyCompose(recovery::delayFailure);
  }

  /** The group stays sealed until then, so that no write is acknowledged with a single copy. */
  private CompletableFuture<Empty> checkVoters() {
    return term.getLog().getVoters().containsAll(placement.replicas())
        ? completedFuture(Empty.INSTANCE)
        : failedFuture(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The restart waits until replicas=" + placement.replicas() + " have a copy"));
  }

  /** No other node can confirm an earlier epoch: it is lost, or has no log from before the seal. */
  private CompletableFuture<Empty> fenceSurvivors() {
    return EpochChange.fenceNodes(
        term, restart.survivors(), restart.survivors().size(), restart.firstEpoch() - 1);
  }

  private GroupCommand.Open createOpen(RangeChange ranges, WitnessIdentity witness) {
    return new GroupCommand.Open(
        restart.firstEpoch(), term.getNode().self(), witness, placement.replicas(), ranges);
  }
}
