package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Opens the first epoch of a {@link GroupRestart}, after the seal of the surviving history. */
final class RestartEpoch {
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final long SETTINGS_TIMEOUT_MILLIS = 5_000;
  private static final long CLOCK_TIMEOUT_MILLIS = 2_000;

  /**
   * Gateways keep the highest clock that they have seen. With this factor, each restart moves the
   * group's clock over 30 years ahead, which also expires every request of the lost history.
   */
  private static final long CLOCK_MILLIS_PER_EPOCH = 1 << 20;

  private final LeaderTerm term;
  private final GroupPlacement placement;
  private final GroupRestart restart;

  RestartEpoch(LeaderTerm term, GroupPlacement placement, GroupRestart restart) {
    this.term = term;
    this.placement = placement;
    this.restart = restart;
  }

  /** Returns the record of the opened epoch. A failure is delayed, because the caller retries. */
  CompletableFuture<EpochRecord> openEpoch(CompletableFuture<WitnessIdentity> witness) {
    List<List<KeyRange>> yieldedRanges = listYieldedRanges();
    return checkVoters()
        .thenCompose(_ -> fenceSurvivors())
        .thenCompose(_ -> decideRanges())
        .thenCombine(witness, this::createOpen)
        .thenCompose(open ->
            term.propose(new GroupCommand.Tick(restart.firstEpoch() * CLOCK_MILLIS_PER_EPOCH))
                .thenCompose(_ -> proposeOpen(open, yieldedRanges)))
        .thenApply(result -> result.state().record())
        .exceptionallyCompose(failure -> {
          CompletableFuture<EpochRecord> delayed = new CompletableFuture<>();
          term.schedule(RETRY_DELAY_MILLIS, () -> delayed.completeExceptionally(failure));
          return delayed;
        });
  }

  /** A decision from before an operator's choice could drop a range that was chosen to stay. */
  private CompletableFuture<ApplyResult> proposeOpen(
      GroupCommand.Open open, List<List<KeyRange>> yieldedRanges) {
    return listYieldedRanges().equals(yieldedRanges)
        ? term.propose(open)
        : failedFuture(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The restart decides again, because yieldedRanges have changed"));
  }

  private List<List<KeyRange>> listYieldedRanges() {
    return term.getNode().clusterMap().get().groups().stream()
        .map(GroupRestart::listYieldedRanges)
        .toList();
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

  private CompletableFuture<RangeChange> decideRanges() {
    return LeaderSurvey.surveyLeaders(term)
        .thenCompose(first ->
            LeaderSurvey.surveyLeaders(term).thenCompose(second -> prepareRanges(first, second)));
  }

  private CompletableFuture<RangeChange> prepareRanges(
      List<ReplicaState> first, List<ReplicaState> second) {
    ClusterMap map = term.getNode().clusterMap().get();
    RangeChange.Replace change =
        RestartRanges.decideRanges(term.getGroupId(), term.getState(), map.groups(), first, second);
    if (!map.allowsWireVersion(WireVersions.VERSION_3)) {
      return completedFuture(change);
    }
    long sequence = RestartRanges.computeNextSequence(term.getState(), second);
    CompletableFuture<Empty> merged = completedFuture(Empty.INSTANCE);
    for (ReplicaState leader : second) {
      if (leader.groupId() != term.getGroupId()) {
        for (KeyRange range : change.ranges()) {
          merged = merged.thenCompose(_ -> mergeSettings(leader, range));
        }
      }
    }
    return merged
        .thenCompose(_ -> readMajorityMillis())
        .thenApply(nowMillis ->
            new RangeChange.Replace(
                change.ranges(),
                change.dropsIncoming(),
                sequence,
                RestartDates.computeLostDates(
                    term.getGroupId(), term.getState(), change.ranges(), second, nowMillis)));
  }

  /** Needs every new replica, so that one wrong clock is outvoted in either direction. */
  private CompletableFuture<Long> readMajorityMillis() {
    List<CompletableFuture<ReplicaRpc.ClockReading>> calls =
        placement.replicas().stream()
            .map(replica ->
                term.call(
                    replica.address(),
                    ReplicaRpc.READ_WALL_CLOCK,
                    Empty.INSTANCE,
                    CLOCK_TIMEOUT_MILLIS))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            MajorityClock.findMajorityReading(
                calls.stream().map(call -> call.join().millis()).toList(), calls.size()));
  }

  /**
   * Without the versioning and the locks that its survivor lacks, a write could destroy versions.
   */
  private CompletableFuture<Empty> mergeSettings(ReplicaState leader, KeyRange range) {
    if (range.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    return term.call(
            leader.node().address(),
            RestartRpc.READ_SETTINGS,
            new RestartRpc.SettingsRequest(leader.groupId(), range),
            SETTINGS_TIMEOUT_MILLIS)
        .thenCompose(page ->
            page.entries().isEmpty()
                ? completedFuture(page)
                : term.propose(new GroupCommand.MergeSettings(page.entries())).thenApply(_ -> page))
        .thenCompose(page -> mergeSettings(leader, new KeyRange(page.end(), range.end())));
  }

  private GroupCommand.Open createOpen(RangeChange ranges, WitnessIdentity witness) {
    return new GroupCommand.Open(
        restart.firstEpoch(), term.getNode().self(), witness, placement.replicas(), ranges);
  }
}
