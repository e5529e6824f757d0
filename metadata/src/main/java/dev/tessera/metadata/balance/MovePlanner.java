package dev.tessera.metadata.balance;

import dev.tessera.metadata.balance.PlannedMove.Reason;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Decides for the whole cluster which groups give a range to which. It runs in rounds of about a
 * second. Each group is in one move at a time, and all such pairs move in parallel.
 *
 * <p>The end of a move by load starts a follow-up round, which predicts the loads of its two groups
 * instead of waiting for their reports. So the groups of a hot bucket double with each move.
 */
public final class MovePlanner {
  /**
   * Added to the margin for a share from one report, and less for more reports. So one report
   * starts a move only from three times the mean, and clients that start a second apart cause none.
   */
  private static final double NOISE_MARGIN = 2;

  /**
   * The margin for a share that is only predicted. It also applies to all groups while one above it
   * is moving, because that one needs the idle groups next.
   */
  private static final double PREDICTION_MARGIN = 0.6;

  /** The fraction of a destination's gain that it loses if its nodes follow the source's load. */
  private static final double BUSY_PEERS_DISCOUNT = 0.2;

  /** A margin is at least this many standard errors of the share, or noise would cause moves. */
  private static final double MIN_STANDARD_ERROR_COUNT = 5;

  /** A group below this load has proportionally less noise. */
  private static final double TYPICAL_MIN_LOAD = 0.5;

  /** Balancing continues toward the narrower margin for this many rounds after a move by load. */
  private static final int BALANCING_ROUND_COUNT = 10;

  /**
   * {@link #PREDICTION_MARGIN} also applies for this many rounds after a group has got another
   * witness or leader. Returning witnesses get their shards back one by one, which needs no move.
   */
  private static final int SETTLING_ROUND_COUNT = 10;

  /** A group that moved nothing is no source for the same reason for this many rounds. */
  private static final int RETRY_ROUND_COUNT = 3;

  /**
   * Loads that drift, as under a hypervisor, would keep ranges moving, which costs more than the
   * imbalance (journal/balancer-drift.md). So a <i>correction</i> waits until the load of one of
   * its groups has been beyond the margin by this sum over the rounds, in multiples of the mean.
   */
  private static final double MIN_IMBALANCE_SUM = 2;

  /** What the required sum grows by, if the cluster makes one correction for each group. */
  private static final double IMBALANCE_SUM_PER_CORRECTION = 60;

  /** The count of corrections halves in 600 rounds. */
  private static final double CORRECTION_DECAY = Math.pow(0.5, 1 / 600.0);

  /** A move to a group below this load, or from one above the next, starts a <i>spreading</i>. */
  private static final double MAX_IDLE_LOAD = 0.25;

  private static final double MIN_HOT_LOAD = 2.5;

  /** A spreading lasts this long after such a move. Any other move by load is a correction. */
  private static final int SPREADING_ROUND_COUNT = 30;

  private static final double RATE_SMOOTHING = 0.3;

  /**
   * A total below this share of the recent peak is a <i>decline</i>, whose reports are ignored. No
   * group is a bottleneck merely because other clients have stopped, and a move leaves its small
   * blobs on the source's cell (journal/blob-locality.md).
   */
  private static final double DECLINE_SHARE = 0.8;

  /** A group with this many times the mean load of that peak ends a decline. */
  private static final double MAX_DECLINE_LOAD = 2;

  /** That peak halves in 60 rounds. */
  private static final double PEAK_DECAY = Math.pow(0.5, 1 / 60.0);

  private static final int CELL_NODE_COUNT = 3;

  /**
   * In a cluster of one cell, every node applies every write, and more active groups mean smaller
   * batches. So a group splits only near the writes that it sustains on a busy machine. Reads do
   * not count, because they already run on all threads of the leader.
   */
  static final double MIN_SINGLE_CELL_WRITES_PER_SECOND = 32_000;

  static final long MIN_SIZE_GAP_BYTES = 256L << 20;
  static final long MIN_SINGLE_CELL_SIZE_GAP_BYTES = 1L << 30;
  private static final long MAX_MOVED_BYTES = 1L << 30;

  /** Every status and every applied entry encodes all ranges of its group. */
  static final int MAX_RANGE_COUNT = 16;

  /** Well below the gap that causes a move by size. */
  private static final long MAX_MERGED_BYTES = MIN_SIZE_GAP_BYTES / 4;

  /** How often each group looks for an empty range to merge. DeleteBucket visits every range. */
  private static final int EMPTY_RANGE_ROUND_COUNT = 30;

  private record Group(GroupPlacement placement, GroupStatus status, LoadHistory history) {
    boolean hasTooManyRanges() {
      return status.record().ranges().size() > MAX_RANGE_COUNT;
    }

    List<KeyRange> listRanges() {
      return status.record().ranges().stream().map(OwnedRange::range).toList();
    }
  }

  private record Survey(
      List<GroupPlacement> placements,
      Map<Integer, GroupStatus> statuses,
      Set<Integer> healthyGroupIds) {}

  private record Attempt(int sourceGroupId, Reason reason) {}

  private final Map<Integer, LoadHistory> histories = new HashMap<>();
  private final Map<Attempt, Long> retryRounds = new HashMap<>();

  /** For the destinations of failed moves, the first round in which they may receive again. */
  private final Map<Integer, Long> receivingRounds = new HashMap<>();

  private final Map<Integer, Integer> mergeAttemptCounts = new HashMap<>();
  private Survey survey = new Survey(List.of(), Map.of(), Set.of());

  /** The groups whose move has ended since {@link #survey}, which may show them as moving. */
  private final Set<Integer> finishedGroupIds = new HashSet<>();

  /** The groups whose last move starts a spreading, if it succeeds. */
  private final Set<Integer> spreadingSourceIds = new HashSet<>();

  private Load clusterRates = Load.ZERO;
  private double peakLeaderCost;

  /** About the standard deviation of one report's share, relative to that share. */
  private double noise;

  private double correctionCount;
  private long spreadingEndRound;
  private long roundIndex;
  private long balancingEndRound;
  private long settlingEndRound;

  /**
   * Returns the moves to start. The caller must pass the outcome of each to {@link #finishMove},
   * {@link #failMove} or {@link #cancelMove}.
   *
   * @param statuses the reports of the leaders that responded, by group ID
   * @param healthyGroupIds the groups that may receive a range
   */
  public List<PlannedMove> planMoves(
      List<GroupPlacement> placements,
      Map<Integer, GroupStatus> statuses,
      Set<Integer> healthyGroupIds) {
    roundIndex++;
    correctionCount *= CORRECTION_DECAY;
    Load total = statuses.values().stream().map(LoadHistory::getRates).reduce(Load.ZERO, Load::add);
    clusterRates = clusterRates.multiply(1 - RATE_SMOOTHING).add(total.multiply(RATE_SMOOTHING));
    peakLeaderCost = Math.max(PEAK_DECAY * peakLeaderCost, clusterRates.getLeaderCost());
    boolean isDecline = isDecline(statuses, total);
    statuses.forEach((groupId, status) -> getHistory(groupId).addReport(status, total, isDecline));
    measureNoise();
    if (hasReassignedGroup(placements)) {
      settlingEndRound = roundIndex + SETTLING_ROUND_COUNT;
    }
    survey = new Survey(placements, statuses, healthyGroupIds);
    finishedGroupIds.clear();
    Round round = new Round();
    if (!isDecline) {
      round.sumImbalances();
    }
    return round.planMoves();
  }

  /**
   * Records that a range has moved, and returns the moves to start next, like {@link #planMoves}.
   *
   * @param movedShare the range's fractions of its source's reads and writes
   */
  public List<PlannedMove> finishMove(PlannedMove move, Load movedShare) {
    LoadHistory source = getHistory(move.sourceGroupId());
    Load clusterShare = source.getShareBeforeMove().multiply(movedShare);
    source.finishMove(clusterShare.multiply(-1));
    getHistory(move.destinationGroupId()).finishMove(clusterShare);
    finishedGroupIds.addAll(List.of(move.sourceGroupId(), move.destinationGroupId()));
    retryRounds.remove(new Attempt(move.sourceGroupId(), move.reason()));
    if (move.reason() != Reason.LOAD) {
      return List.of();
    }
    if (spreadingSourceIds.contains(move.sourceGroupId())) {
      spreadingEndRound = roundIndex + SPREADING_ROUND_COUNT;
    } else if (roundIndex >= spreadingEndRound) {
      correctionCount++;
    }
    balancingEndRound = roundIndex + BALANCING_ROUND_COUNT;
    return new Round().planMovesByLoad();
  }

  /** Records that the source of {@code move} has no suitable range. */
  public void cancelMove(PlannedMove move) {
    getHistory(move.sourceGroupId()).cancelMove();
    getHistory(move.destinationGroupId()).cancelMove();
    retryRounds.put(
        new Attempt(move.sourceGroupId(), move.reason()), roundIndex + RETRY_ROUND_COUNT);
  }

  /**
   * Records a failure. The destination is the likelier cause, so the source first tries another.
   */
  public void failMove(PlannedMove move) {
    Attempt attempt = new Attempt(move.sourceGroupId(), move.reason());
    boolean isFirstFailure = !retryRounds.containsKey(attempt);
    cancelMove(move);
    if (isFirstFailure) {
      retryRounds.put(attempt, roundIndex);
    }
    receivingRounds.put(move.destinationGroupId(), roundIndex + RETRY_ROUND_COUNT);
  }

  private boolean hasReassignedGroup(List<GroupPlacement> placements) {
    Map<Integer, GroupPlacement> previousById = new HashMap<>();
    survey.placements.forEach(group -> previousById.put(group.id(), group));
    return placements.stream()
        .anyMatch(group -> {
          GroupPlacement previous = previousById.getOrDefault(group.id(), group);
          return previous.preferredWitness() != group.preferredWitness()
              || !previous.replicas().getFirst().equals(group.replicas().getFirst());
        });
  }

  private boolean isDecline(Map<Integer, GroupStatus> statuses, Load total) {
    double maxCost = MAX_DECLINE_LOAD * peakLeaderCost / statuses.size();
    return total.getLeaderCost() < DECLINE_SHARE * peakLeaderCost
        && statuses.values().stream()
            .allMatch(status -> LoadHistory.getRates(status).getLeaderCost() < maxCost);
  }

  /** The median ignores the groups whose load has really shifted. */
  private void measureNoise() {
    double[] changes =
        histories.values().stream()
            .flatMapToDouble(history -> history.findLastChange().stream())
            .sorted()
            .toArray();
    if (changes.length > 0) {
      noise += RATE_SMOOTHING * (changes[changes.length / 2] - noise);
    }
  }

  private LoadHistory getHistory(int groupId) {
    return histories.computeIfAbsent(groupId, _ -> new LoadHistory());
  }

  private Load getRates(GroupPlacement group) {
    return getHistory(group.id()).getShare().multiply(clusterRates);
  }

  private final class Round {
    private final ProcessLoads loads;
    private final boolean singleCell;
    private final boolean isSpreading;

    /** The groups that may still get a move in this round. */
    private final List<Group> available = new ArrayList<>();

    private final List<PlannedMove> moves = new ArrayList<>();

    Round() {
      List<GroupPlacement> placements = survey.placements;
      loads = new ProcessLoads(placements, MovePlanner.this::getRates);
      singleCell =
          placements.stream().flatMap(group -> group.replicas().stream()).distinct().count()
              <= CELL_NODE_COUNT;
      isSpreading =
          placements.stream()
              .anyMatch(group ->
                  getHistory(group.id()).isMoving()
                      && loads.getLeaderLoad(group) > 1 + PREDICTION_MARGIN);
      for (GroupPlacement placement : placements) {
        GroupStatus status = survey.statuses.get(placement.id());
        LoadHistory history = getHistory(placement.id());
        if (status != null
            && (finishedGroupIds.contains(placement.id())
                || (!status.moving() && !status.record().sealed()))
            && history.isKnown()) {
          available.add(new Group(placement, status, history));
        }
      }
    }

    /** A light load leaves groups idle on purpose. */
    void sumImbalances() {
      if (survey.placements.stream().anyMatch(group -> loads.getMaxLoad(group) > 1)) {
        for (GroupPlacement group : survey.placements) {
          double excess = loads.getMaxLoad(group) - (1 + MoveEffect.UNBALANCED_MARGIN);
          double deficit = 1 - 2 * MoveEffect.UNBALANCED_MARGIN - loads.getLeaderLoad(group);
          getHistory(group.id()).addImbalance(Math.max(excess, deficit));
        }
      }
    }

    List<PlannedMove> planMovesByLoad() {
      pairGroups(
          Reason.LOAD,
          group -> getRates(group.placement).getLeaderCost(),
          this::findLoadDestination);
      return moves;
    }

    List<PlannedMove> planMoves() {
      planMovesByLoad();
      // The other moves are not urgent, and need sizes and loads from after the last move.
      available.removeIf(group -> !group.history.isMeasured());
      pairGroups(
          Reason.SIZE, group -> (double) group.status.sizeBytes(), this::findSizeDestination);
      pairGroups(
          Reason.RANGE_COUNT,
          group -> group.status.record().ranges().size(),
          this::findMergeDestination);
      return moves;
    }

    private void pairGroups(
        Reason reason,
        ToDoubleFunction<Group> getPriority,
        Function<Group, Optional<Group>> findDestination) {
      List<Group> sources = new ArrayList<>(available);
      sources.sort(Comparator.comparingDouble(getPriority).reversed());
      for (Group source : sources) {
        Attempt attempt = new Attempt(source.placement.id(), reason);
        if (source.history.isKnown() && roundIndex >= retryRounds.getOrDefault(attempt, 0L)) {
          findDestination
              .apply(source)
              .ifPresent(destination -> addMove(reason, source, destination));
        }
      }
    }

    private void addMove(Reason reason, Group source, Group destination) {
      spreadingSourceIds.remove(source.placement.id());
      if (startsSpreading(source, destination)) {
        spreadingSourceIds.add(source.placement.id());
      }
      MoveEffect effect = predictEffect(source, destination);
      long sizeGapBytes = source.status.sizeBytes() - destination.status.sizeBytes();
      moves.add(
          new PlannedMove(
              source.placement.id(),
              destination.placement.id(),
              destination.listRanges(),
              reason,
              effect,
              switch (reason) {
                case LOAD -> 0;
                case SIZE -> Math.min(MAX_MOVED_BYTES, sizeGapBytes / 2);
                case RANGE_COUNT -> source.hasTooManyRanges() ? MAX_MERGED_BYTES : 0;
              }));
      // A source with one hot key never moves anything, and must not cause moves of other groups.
      Load movedShare =
          reason == Reason.LOAD
                  && !retryRounds.containsKey(new Attempt(source.placement.id(), reason))
              ? source.history.getShare().multiply(effect.findBestShare())
              : Load.ZERO;
      loads.moveLoad(source.placement, destination.placement, movedShare.multiply(clusterRates));
      source.history.startMove(movedShare.multiply(-1));
      destination.history.startMove(movedShare);
      available.removeIf(group -> !group.history.isKnown());
    }

    /** An overloaded source may choose any group, and one above the mean an underloaded group. */
    private Optional<Group> findLoadDestination(Group source) {
      double sourceLoad = loads.getMaxLoad(source.placement);
      if (sourceLoad <= 1
          || (singleCell
              && getRates(source.placement).writes() < MIN_SINGLE_CELL_WRITES_PER_SECOND)) {
        return Optional.empty();
      }
      boolean overloaded = sourceLoad > 1 + getMargin(source);
      Group best = null;
      double bestScore = 0;
      for (Group group : available) {
        if ((overloaded || loads.getLeaderLoad(group.placement) < 1 - 2 * getMargin(group))
            && isMoveDue(source, group)) {
          MoveEffect effect = predictEffect(source, group);
          double gain = effect.computeGain(effect.findBestShare());
          double minGain =
              MoveEffect.computeLevelingGain(Math.max(getMargin(source), getMargin(group)));
          double peerLoad = Math.min(1, loads.getPeerLoad(group.placement) / sourceLoad);
          double score = gain * (1 - BUSY_PEERS_DISCOUNT * peerLoad);
          if (gain > minGain && score > bestScore && acceptsRange(group)) {
            best = group;
            bestScore = score;
          }
        }
      }
      return Optional.ofNullable(best);
    }

    private boolean startsSpreading(Group source, Group destination) {
      return loads.getMaxLoad(source.placement) > MIN_HOT_LOAD
          || loads.getLeaderLoad(destination.placement) < MAX_IDLE_LOAD;
    }

    private boolean isMoveDue(Group source, Group destination) {
      double requiredSum =
          MIN_IMBALANCE_SUM
              + IMBALANCE_SUM_PER_CORRECTION * correctionCount / survey.placements.size();
      return roundIndex < spreadingEndRound
          || startsSpreading(source, destination)
          || Math.max(source.history.getImbalanceSum(), destination.history.getImbalanceSum())
              >= requiredSum;
    }

    private Optional<Group> findSizeDestination(Group source) {
      long sizeBytes = source.status.sizeBytes();
      long minGapBytes =
          Math.max(singleCell ? MIN_SINGLE_CELL_SIZE_GAP_BYTES : MIN_SIZE_GAP_BYTES, sizeBytes / 3);
      return available.stream()
          .filter(
              group -> sizeBytes - group.status.sizeBytes() > minGapBytes && acceptsRange(group))
          .min(Comparator.comparingLong(group -> group.status.sizeBytes()));
    }

    /** Takes the owners of preceding ranges in turn; only the source knows which range is cold. */
    private Optional<Group> findMergeDestination(Group source) {
      // In a common round, a group with nothing to merge would always occupy the others' partner.
      if (!source.hasTooManyRanges()
          && (roundIndex + source.placement.id()) % EMPTY_RANGE_ROUND_COUNT != 0) {
        return Optional.empty();
      }
      List<KeyRange> ranges = source.listRanges();
      List<Group> predecessors =
          available.stream()
              .filter(group -> group.placement.id() != source.placement.id() && acceptsRange(group))
              .filter(group ->
                  ranges.stream()
                      .anyMatch(range -> RangeSelector.isSplitFrom(range, group.listRanges())))
              .toList();
      int attemptCount = mergeAttemptCounts.merge(source.placement.id(), 1, Integer::sum);
      return predecessors.isEmpty()
          ? Optional.empty()
          : Optional.of(predecessors.get(Math.floorMod(attemptCount, predecessors.size())));
    }

    private boolean isHealthy(GroupPlacement group) {
      return survey.healthyGroupIds.contains(group.id());
    }

    private boolean acceptsRange(Group group) {
      return isHealthy(group.placement)
          && roundIndex >= receivingRounds.getOrDefault(group.placement.id(), 0L);
    }

    private double getMargin(Group group) {
      if (!group.history.isMeasured()) {
        return PREDICTION_MARGIN;
      }
      double sampleCount = group.history.getEffectiveSampleCount();
      // The noise is relative, so an idle group is idle however much the others fluctuate.
      double deviation =
          noise * Math.min(1, loads.getLeaderLoad(group.placement) / TYPICAL_MIN_LOAD);
      double margin =
          isSpreading || roundIndex < settlingEndRound
              ? PREDICTION_MARGIN
              : roundIndex < balancingEndRound
                  ? MoveEffect.BALANCED_MARGIN
                  : MoveEffect.UNBALANCED_MARGIN;
      return Math.max(
          margin + NOISE_MARGIN / (sampleCount * sampleCount),
          MIN_STANDARD_ERROR_COUNT * deviation / Math.sqrt(sampleCount));
    }

    private MoveEffect predictEffect(Group source, Group destination) {
      return loads.predictEffect(
          source.placement, destination.placement, getRates(source.placement));
    }
  }
}
