package dev.tessera.metadata.leader.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.balance.KeyDistribution;
import dev.tessera.metadata.balance.Load;
import dev.tessera.metadata.balance.LoadMeter;
import dev.tessera.metadata.balance.MovePlanner;
import dev.tessera.metadata.balance.PlannedMove;
import dev.tessera.metadata.balance.RangeSelector;
import dev.tessera.metadata.balance.SettledPlacements;
import dev.tessera.metadata.leader.move.MoveRpc.BalanceResponse;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * A leader's part in balancing. The leader of the first group plans the moves of all groups, and
 * the leader of each source selects the range and moves it. Safety needs neither one planner nor
 * current reports: the state machines reject a move that conflicts with another.
 */
public final class RangeBalancer {
  private static final long DESCRIBE_TIMEOUT_MILLIS = 500;

  /** A longer move continues, and its groups report that they are moving. */
  private static final long MOVE_TIMEOUT_MILLIS = 30_000;

  /** A source that has just received its range waits this long for a sample of its keys. */
  private static final long SAMPLE_TIMEOUT_MILLIS = 1_500;

  private static final long SAMPLE_POLL_MILLIS = 50;

  private record Selection(KeyRange range, Load share) {}

  private final LeaderTerm term;
  private final RangeMover mover;
  private final LoadMeter load;
  private final MovePlanner planner = new MovePlanner();
  private final SettledPlacements placements = new SettledPlacements();
  private Map<Integer, GroupStatus> leaders = Map.of();

  public RangeBalancer(LeaderTerm term, RangeMover mover, LoadMeter load) {
    this.term = term;
    this.mover = mover;
    this.load = load;
  }

  /** Completes when this round's moves have been requested. */
  public CompletableFuture<?> planMoves() {
    ClusterMap map = term.getNode().clusterMap().get();
    List<GroupPlacement> groups = map.groups();
    if (groups.size() < 2
        || groups.getFirst().id() != term.getGroupId()
        || !mover.canStartMoves()) {
      return completedFuture(Empty.INSTANCE);
    }
    return GroupSurvey.describeGroups(
            term::call,
            groups.stream().flatMap(group -> group.replicas().stream()),
            DESCRIBE_TIMEOUT_MILLIS)
        .thenAccept(statuses -> {
          leaders = selectLeaders(statuses);
          planner
              .planMoves(
                  placements.listPlacements(map, term.getMillis()),
                  leaders,
                  findHealthyGroupIds(groups, statuses))
              .forEach(this::requestMove);
        });
  }

  /** On the source: completes when a range has moved, or none is suitable. */
  public CompletableFuture<BalanceResponse> runMove(PlannedMove move) {
    if (!mover.canStartMoves()) {
      return completedFuture(BalanceResponse.NOT_MOVED);
    }
    boolean isUrgent = move.reason() == PlannedMove.Reason.LOAD;
    CompletableFuture<Empty> sampled = new CompletableFuture<>();
    awaitSample(term.getMillis() + (isUrgent ? SAMPLE_TIMEOUT_MILLIS : 0), sampled);
    return sampled
        .thenCompose(_ -> selectRange(move))
        .thenCompose(selection ->
            selection.isEmpty()
                ? completedFuture(BalanceResponse.NOT_MOVED)
                : mover
                    .moveRange(selection.get().range, move.destinationGroupId(), isUrgent)
                    .thenApply(_ -> BalanceResponse.of(selection.get().share)));
  }

  private void awaitSample(long deadlineMillis, CompletableFuture<Empty> sampled) {
    if (load.hasEnoughKeys(term.getMillis()) || term.getMillis() >= deadlineMillis) {
      sampled.complete(Empty.INSTANCE);
    } else {
      term.schedule(SAMPLE_POLL_MILLIS, () -> awaitSample(deadlineMillis, sampled));
    }
  }

  private CompletableFuture<Optional<Selection>> selectRange(PlannedMove move) {
    List<KeyRange> ranges =
        term.getState().record().ranges().stream().map(OwnedRange::range).toList();
    long wallClockMillis = term.getNode().wallClock().millis();
    return term.readStore(store -> {
      KeyDistribution distribution = load.getDistribution();
      return new RangeSelector(move, distribution, store, wallClockMillis)
          .selectRange(ranges)
          .map(range -> new Selection(range, distribution.getMeanShare(range)));
    });
  }

  private void requestMove(PlannedMove move) {
    GroupStatus source = Objects.requireNonNull(leaders.get(move.sourceGroupId()));
    Futures.onComplete(
        term.call(source.record().leader().address(), MoveRpc.BALANCE, move, MOVE_TIMEOUT_MILLIS),
        response -> {
          if (response.moved()) {
            planner.finishMove(move, response.getMovedShare()).forEach(this::requestMove);
          } else {
            planner.cancelMove(move);
          }
        },
        failure -> {
          planner.failMove(move);
          term.logFailure("The range balancing", failure);
        });
  }

  /** Returns the groups whose replicas all responded, and have caught up. */
  private static Set<Integer> findHealthyGroupIds(
      List<GroupPlacement> groups, List<GroupStatus> statuses) {
    Map<Integer, Long> replicaCounts =
        statuses.stream()
            .filter(GroupStatus::confirming)
            .collect(Collectors.groupingBy(GroupStatus::groupId, Collectors.counting()));
    return groups.stream()
        .filter(group -> replicaCounts.getOrDefault(group.id(), 0L) >= group.replicas().size())
        .map(GroupPlacement::id)
        .collect(Collectors.toSet());
  }

  private static Map<Integer, GroupStatus> selectLeaders(List<GroupStatus> statuses) {
    Map<Integer, GroupStatus> leaders = new TreeMap<>();
    for (GroupStatus status : statuses) {
      if (status.leading()) {
        leaders.merge(
            status.groupId(),
            status,
            BinaryOperator.maxBy(Comparator.comparingInt(report -> report.record().epoch())));
      }
    }
    return leaders;
  }
}
