package dev.tessera.metadata.leader.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.epoch.EpochSupervisor;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.rpc.Empty;
import java.util.concurrent.CompletableFuture;

/** Moves a range boundary forward, by giving the first part of a range to the preceding one. */
public record BoundaryMover(LeaderTerm term, RangeMover mover, EpochSupervisor epochs) {
  private static final long SURVEY_TIMEOUT_MILLIS = 500;

  /** Does nothing if no leader owns the range before {@code part}. */
  public CompletableFuture<Empty> joinPreviousRange(KeyRange part) {
    if (hasRangeBefore(term.getState().record(), part)) {
      return epochs.changeEpoch("it joins two adjacent ranges");
    }
    return GroupSurvey.describeGroups(
            term::call,
            term.getNode().clusterMap().get().groups().stream()
                .flatMap(group -> group.replicas().stream()),
            SURVEY_TIMEOUT_MILLIS)
        .thenCompose(statuses ->
            statuses.stream()
                .filter(status -> status.leading() && hasRangeBefore(status.record(), part))
                .findFirst()
                .map(owner -> mover.moveRange(part, owner.groupId(), /* isUrgent= */ false))
                .orElse(completedFuture(Empty.INSTANCE)));
  }

  public static boolean hasRangeBefore(EpochRecord record, KeyRange part) {
    return record.ranges().stream().anyMatch(owned -> owned.range().end().equals(part.start()));
  }
}
