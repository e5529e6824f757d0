package dev.tessera.metadata.leader.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.term.LeaderSurvey;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.MajorityClock;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.leader.term.RestartRpc;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides the ranges, bucket settings and lost dates of a sealed group whose log may have lost its
 * end, by a restart or by the acceptance of an old disk.
 */
public final class RangeRecovery {
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final long SETTINGS_TIMEOUT_MILLIS = 5_000;
  private static final long CLOCK_TIMEOUT_MILLIS = 2_000;

  private final LeaderTerm term;
  private final int initialChoiceCount;

  public RangeRecovery(LeaderTerm term) {
    this.term = term;
    initialChoiceCount = countChoices();
  }

  /** Call it only when every {@code Open} of an earlier decision is in the log or has failed. */
  public CompletableFuture<RangeChange> decideRanges() {
    return acknowledgeChoices()
        .thenCompose(_ -> LeaderSurvey.surveyLeaders(term))
        .thenCompose(first ->
            LeaderSurvey.surveyLeaders(term).thenCompose(second -> prepareRanges(first, second)));
  }

  /** A decision from before an operator's choice is safe, but may contradict that choice. */
  public CompletableFuture<ApplyResult> proposeOpen(GroupCommand.Open open) {
    return countChoices() == initialChoiceCount
        ? term.propose(open)
        : failedFuture(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The restart decides again, because yieldedRanges have changed"));
  }

  private int countChoices() {
    return RestartRanges.countChoices(term.getNode().clusterMap().get().groups());
  }

  /** Limits the rate of surveys, because the caller retries after {@code failure}. */
  public <T> CompletableFuture<T> delayFailure(Throwable failure) {
    CompletableFuture<T> delayed = new CompletableFuture<>();
    term.schedule(RETRY_DELAY_MILLIS, () -> delayed.completeExceptionally(failure));
    return delayed;
  }

  private CompletableFuture<?> acknowledgeChoices() {
    int choiceCount = countChoices();
    return choiceCount > term.getState().moves().choiceCount()
        ? term.propose(new GroupCommand.AcknowledgeChoices(choiceCount))
        : completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<RangeChange> prepareRanges(
      List<ReplicaState> first, List<ReplicaState> second) {
    // Only its own report shows whether this group follows an acceptance.
    LeaderSurvey.getLeader(term.getGroupId(), second);
    ClusterMap map = term.getNode().clusterMap().get();
    RangeChange.Replace change =
        RestartRanges.decideRanges(term.getGroupId(), term.getState(), map.groups(), first, second);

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

  /** Needs every voter, or a majority that agrees, so that one wrong clock decides nothing. */
  private CompletableFuture<Long> readMajorityMillis() {
    List<NodeRef> voters = term.getLog().getVoters();
    return Futures.collectSuccesses(
            voters.stream()
                .map(voter ->
                    term.call(
                        voter.address(),
                        ReplicaRpc.READ_WALL_CLOCK,
                        Empty.INSTANCE,
                        CLOCK_TIMEOUT_MILLIS))
                .toList())
        .thenApply(readings ->
            selectMillis(
                readings.stream().map(ReplicaRpc.ClockReading::millis).toList(), voters.size()));
  }

  private static long selectMillis(List<Long> readings, int voterCount) {
    if (readings.size() == voterCount) {
      return MajorityClock.findMajorityReading(readings, voterCount);
    }
    if (readings.size() <= voterCount / 2
        || Collections.max(readings) - Collections.min(readings)
            > MajorityClock.MAX_DISAGREEMENT_MILLIS) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The group waits for the clocks of voterCount=%d replicas, or of a majority that agrees; readings=%s"
              .formatted(voterCount, readings));
    }
    return Collections.max(readings);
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
}
