package dev.tessera.metadata.leader.recovery;

import dev.tessera.metadata.leader.term.LeaderSurvey;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.MoveState.Incoming;
import dev.tessera.metadata.state.MoveState.Outgoing;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives every key exactly one owner again, after a group has lost range moves in a restart or an
 * acceptance, both of which count as restarting here. Of several claims on a range the latest wins,
 * which every restarting group computes alike. If their order is unknown, the groups erase nothing
 * until an operator has chosen one. The restarting group with the lowest ID takes what nobody
 * claims, unless another has imported rows of it.
 */
public final class RestartRanges {
  /** The ownership of a group that has lost nothing, or has finished its restart. */
  private static final long CURRENT_SEQUENCE = Long.MAX_VALUE;

  /** The order of two claims of which at least one has a sequence. */
  private static final Comparator<Claim> CLAIM_ORDER =
      Comparator.comparingLong(Claim::sequence)
          .thenComparing(Claim::isHandOff)
          .thenComparing(Claim::groupId, Comparator.reverseOrder());

  /**
   * {@code groupId} owns {@code range}, or is the destination of its unfinished handoff.
   *
   * @param origin the owner, or the source of the handoff
   * @param sequence 0 if the range has moved only before wire version 3
   * @param yieldedRanges those that an operator has given to another claim
   */
  private record Claim(
      int groupId,
      KeyRange range,
      long sequence,
      boolean isHandOff,
      Report origin,
      List<KeyRange> yieldedRanges) {}

  /** One group, as its leader has reported it. */
  private record Report(
      int groupId, boolean restarting, EpochRecord record, MoveState moves, long restartIndex) {}

  /**
   * Two {@code groups} claim {@code range}, and no record shows which claim is the later one.
   *
   * @param restartingGroupIds those of the two that have yet to decide their ranges
   */
  public record Conflict(
      KeyRange range, List<GroupPlacement> groups, List<Integer> restartingGroupIds) {
    public GroupPlacement getOtherGroup(GroupPlacement group) {
      return groups.getFirst().equals(group) ? groups.getLast() : groups.getFirst();
    }
  }

  private RestartRanges() {}

  /**
   * Returns the change for the group's first epoch, or throws if it must wait for another group.
   *
   * @param earlierLeaders a survey that ended before that of {@code leaders} began. One survey is
   *     not atomic, so it can miss both owners of a range that moves during it.
   */
  static RangeChange.Replace decideRanges(
      int groupId,
      GroupState state,
      List<GroupPlacement> groups,
      List<ReplicaState> earlierLeaders,
      List<ReplicaState> leaders) {
    long restartIndex =
        leaders.stream()
            .filter(leader -> leader.groupId() == groupId)
            .mapToLong(ReplicaState::restartIndex)
            .max()
            .orElse(0);
    Report own = new Report(groupId, true, state.record(), state.moves(), restartIndex);
    List<Report> reports = new ArrayList<>();
    List<Claim> claims = new ArrayList<>();
    for (List<ReplicaState> survey : List.of(earlierLeaders, leaders)) {
      Map<Integer, Report> reportsById = new HashMap<>(Map.of(groupId, own));
      groups.forEach(
          group -> reportsById.computeIfAbsent(group.id(), _ -> getReport(group, survey)));
      reports.addAll(reportsById.values());
      reportsById.values().forEach(report -> addClaims(report, reportsById, groups, claims));
    }
    checkChoiceCounts(groups, reports);
    boolean hasAcceptance = leaders.stream().anyMatch(ReplicaState::followsAcceptance);
    List<KeyRange> ranges = new ArrayList<>(selectUnclaimed(own, reports, claims, hasAcceptance));
    for (Claim claim : claims) {
      if (claim.groupId == groupId) {
        ranges.addAll(KeyRange.subtractAll(subtractLaterClaims(claim, claims), ranges));
      }
    }
    Incoming incoming = state.moves().incoming();
    boolean keepsIncoming = incoming != null && hasSource(incoming, groupId, reports, claims);
    if (incoming != null && keepsIncoming) {
      // The source delivers a handoff itself, with its generation limit and its retries.
      List<KeyRange> unowned = KeyRange.subtractAll(List.of(incoming.range()), listRanges(own));
      ranges = KeyRange.subtractAll(ranges, unowned);
    }
    return new RangeChange.Replace(
        ranges.stream().sorted(Comparator.comparing(KeyRange::start)).toList(),
        incoming != null && !keepsIncoming);
  }

  /**
   * Returns a conflict for which a restart waits, or null. Throws {@code UNAVAILABLE} unless {@code
   * leaders} has every group.
   */
  public static @Nullable Conflict findConflict(
      List<GroupPlacement> groups, List<ReplicaState> leaders) {
    Map<Integer, Report> reportsById = new TreeMap<>();
    groups.forEach(group -> reportsById.put(group.id(), getReport(group, leaders)));
    List<Claim> claims = new ArrayList<>();
    reportsById.values().forEach(report -> addClaims(report, reportsById, groups, claims));
    for (Claim claim : claims) {
      for (Claim other : claims) {
        KeyRange range = findUnorderedRange(claim, other, claims);
        List<GroupPlacement> pair =
            groups.stream()
                .filter(group -> group.id() == claim.groupId || group.id() == other.groupId)
                .toList();
        List<Integer> restartingIds =
            pair.stream()
                .map(GroupPlacement::id)
                .filter(id -> Objects.requireNonNull(reportsById.get(id)).restarting)
                .toList();
        if (range != null && !restartingIds.isEmpty()) {
          return new Conflict(range, pair, restartingIds);
        }
      }
    }
    return null;
  }

  /** Returns the number of operators' choices in {@code groups}, which never falls. */
  static int countChoices(List<GroupPlacement> groups) {
    return groups.stream().mapToInt(group -> GroupRestart.listYieldedRanges(group).size()).sum();
  }

  /**
   * Throws while a group may still open an epoch that it has decided with other choices. Both
   * groups of a choice could then drop its range, or both keep it.
   */
  private static void checkChoiceCounts(List<GroupPlacement> groups, List<Report> reports) {
    int choiceCount = countChoices(groups);
    for (Report report : reports) {
      if (report.restarting && report.moves.choiceCount() != choiceCount) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "The restart waits, because groupId=%d has acknowledged choiceCount=%d, and the map has %d"
                .formatted(report.groupId, report.moves.choiceCount(), choiceCount));
      }
    }
  }

  /** Returns a {@link MoveState#sequence} that orders the restart after every move. */
  static long computeNextSequence(GroupState state, List<ReplicaState> leaders) {
    return 1
        + Stream.concat(Stream.of(state.moves()), leaders.stream().map(RestartRanges::getMoves))
            .mapToLong(MoveState::sequence)
            .max()
            .orElseThrow();
  }

  private static void addClaims(
      Report report,
      Map<Integer, Report> reportsById,
      List<GroupPlacement> groups,
      List<Claim> claims) {
    long sequence = report.restarting ? report.moves.sequence() : CURRENT_SEQUENCE;
    listRanges(report)
        .forEach(range ->
            claims.add(
                new Claim(
                    report.groupId,
                    range,
                    sequence,
                    false,
                    report,
                    findYieldedRanges(groups, report.groupId, sequence))));
    Outgoing move = report.moves.outgoing();
    if (move != null && move.phase() == MoveState.Phase.HANDED_OFF) {
      MoveState.MoveId id = new MoveState.MoveId(report.groupId, move.number());
      Report destination = reportsById.get(move.destinationGroupId());
      if (destination == null
          || destination.moves.isImporting(id)
          || !destination.moves.hasSeen(id)) {
        // An intact destination has not adopted the range yet, so no later owner exists.
        boolean isCurrent =
            destination == null || (!destination.restarting && destination.moves.isImporting(id));
        long moveSequence = move.sequence() == 0 && isCurrent ? CURRENT_SEQUENCE : move.sequence();
        claims.add(
            new Claim(
                move.destinationGroupId(),
                move.range(),
                moveSequence,
                true,
                report,
                findYieldedRanges(groups, move.destinationGroupId(), moveSequence)));
      }
    }
  }

  /** A claim with a sequence arose after any choice of an operator, and needs none. */
  private static List<KeyRange> findYieldedRanges(
      List<GroupPlacement> groups, int groupId, long sequence) {
    return groups.stream()
        .filter(group -> group.id() == groupId && sequence == 0)
        .flatMap(group -> GroupRestart.listYieldedRanges(group).stream())
        .toList();
  }

  /** Throws if a claim that may be either earlier or later overlaps the result. */
  private static List<KeyRange> subtractLaterClaims(Claim claim, List<Claim> claims) {
    for (Claim other : claims) {
      KeyRange range = findUnorderedRange(claim, other, claims);
      if (range != null) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "The restart erases nothing and waits, because it is unknown whether groupId=%d or groupId=%d has the newer objects of range=%s. Run 'tessera group restart' to choose"
                .formatted(claim.groupId, other.groupId, range));
      }
    }
    return listRemainingRanges(claim, claims);
  }

  /** Returns a range that remains to the claims of two groups, or null. */
  private static @Nullable KeyRange findUnorderedRange(
      Claim claim, Claim other, List<Claim> claims) {
    if (claim.groupId == other.groupId || !claim.range.overlaps(other.range)) {
      return null;
    }
    List<KeyRange> otherRanges = listRemainingRanges(other, claims);
    return listRemainingRanges(claim, claims).stream()
        .flatMap(range -> otherRanges.stream().map(range::intersect))
        .filter(range -> !range.isEmpty())
        .findFirst()
        .orElse(null);
  }

  /** Returns the parts of {@code claim} that it has neither yielded nor lost to a later claim. */
  private static List<KeyRange> listRemainingRanges(Claim claim, List<Claim> claims) {
    return KeyRange.subtractAll(
        listLatestRanges(claim, claims), listEffectiveYields(claim, claims));
  }

  /**
   * Returns the yielded parts of {@code claim} that have a remaining claim with fewer yields. The
   * chosen group may have dropped the range by a decision from before the choice.
   */
  private static List<KeyRange> listEffectiveYields(Claim claim, List<Claim> claims) {
    List<KeyRange> result = new ArrayList<>();
    if (claim.yieldedRanges.isEmpty()) {
      return result;
    }
    for (Claim other : claims) {
      if (other.groupId != claim.groupId && other.range.overlaps(claim.range)) {
        // Each yield of the other claim cancels one of this claim.
        List<KeyRange> otherYields = other.yieldedRanges;
        List<KeyRange> otherRanges = listLatestRanges(other, claims);
        for (KeyRange yielded : claim.yieldedRanges) {
          List<KeyRange> excess = List.of(yielded);
          List<KeyRange> unusedYields = new ArrayList<>();
          for (KeyRange otherYield : otherYields) {
            unusedYields.addAll(KeyRange.subtractAll(List.of(otherYield), excess));
            excess = KeyRange.subtractAll(excess, List.of(otherYield));
          }
          otherYields = unusedYields;
          result.addAll(KeyRange.subtractAll(excess, KeyRange.subtractAll(excess, otherRanges)));
        }
      }
    }
    return result;
  }

  /** Returns the parts of {@code claim} that no provably later claim overlaps. */
  private static List<KeyRange> listLatestRanges(Claim claim, List<Claim> claims) {
    return KeyRange.subtractAll(
        List.of(claim.range),
        claims.stream()
            .filter(later -> later.groupId != claim.groupId && isLater(later, claim))
            .map(Claim::range)
            .toList());
  }

  private static boolean isLater(Claim claim, Claim other) {
    return (claim.sequence > 0 || other.sequence > 0)
        ? CLAIM_ORDER.compare(claim, other) > 0
        : hasLaterHistory(claim, other) && !hasLaterHistory(other, claim);
  }

  /** Returns whether the records of moves prove that {@code claim} arose after {@code other}. */
  private static boolean hasLaterHistory(Claim claim, Claim other) {
    Report earlier = other.origin;
    if (claim.origin.groupId == earlier.groupId) {
      return other.isHandOff; // The range has returned to the source of the handoff.
    }
    // An earlier restart has repeated move numbers, and may have taken a range without an import.
    if (!earlier.restarting
        || earlier.restartIndex == 0
        || earlier.record.epoch() >= GroupRestart.SKIPPED_EPOCH_COUNT) {
      return false;
    }
    boolean isInitialOwnership = !other.isHandOff && earlier.moves.lastImports().isEmpty();
    return isInitialOwnership || (!claim.isHandOff && hasSeenLostEntry(claim.origin, earlier));
  }

  /**
   * Returns whether {@code destination} has seen the start or the end of a move that {@code source}
   * has lost, so that its whole state is the later one. That holds for an aborted move too.
   */
  private static boolean hasSeenLostEntry(Report destination, Report source) {
    if (destination.moves.hasSeen(new MoveState.MoveId(source.groupId, source.restartIndex))) {
      return true;
    }
    Outgoing move = source.moves.outgoing();
    if (move == null || move.phase() != MoveState.Phase.COPYING) {
      return false;
    }
    MoveState.MoveId id = new MoveState.MoveId(source.groupId, move.number());
    return destination.moves.hasSeen(id) && !destination.moves.isImporting(id);
  }

  /**
   * Returns whether the source will abort the import, or hand off a range that is still its to
   * give.
   */
  private static boolean hasSource(
      Incoming incoming, int groupId, List<Report> reports, List<Claim> claims) {
    List<Outgoing> moves =
        reports.stream()
            .filter(report -> report.groupId == incoming.id().sourceGroupId())
            .flatMap(report -> Stream.ofNullable(report.moves.outgoing()))
            .filter(move -> move.number() == incoming.id().number())
            .filter(move -> move.destinationGroupId() == groupId)
            .toList();
    return !moves.isEmpty()
        && claims.stream()
            .filter(claim -> claim.groupId == groupId && claim.isHandOff)
            .filter(claim -> claim.range.overlaps(incoming.range()))
            .allMatch(claim -> subtractLaterClaims(claim, claims).equals(List.of(claim.range)));
  }

  private static List<KeyRange> selectUnclaimed(
      Report own, List<Report> reports, List<Claim> claims, boolean hasAcceptance) {
    List<KeyRange> unclaimed =
        KeyRange.subtractAll(List.of(KeyRange.ALL), claims.stream().map(Claim::range).toList());
    List<Report> restarting = reports.stream().filter(Report::restarting).toList();
    int firstGroupId = restarting.stream().mapToInt(Report::groupId).min().orElseThrow();
    List<KeyRange> imported = selectImported(unclaimed, own);
    if (firstGroupId != own.groupId) {
      if (!imported.isEmpty()) {
        throw createUnclaimedException(firstGroupId);
      }
      return List.of();
    }
    List<Report> others =
        restarting.stream().filter(report -> report.groupId != own.groupId).toList();
    // Another importer waits for this group, and then takes the rest.
    List<KeyRange> selected =
        others.stream().allMatch(other -> selectImported(unclaimed, other).isEmpty())
            ? unclaimed
            : imported;
    for (Report other : others) {
      // An acceptance reaches groups at different times, so the other may have been the first.
      if (hasAcceptance && !selected.isEmpty() && selectImported(unclaimed, other).isEmpty()) {
        throw createUnclaimedException(other.groupId);
      }
    }
    return selected;
  }

  private static RpcException createUnclaimedException(int groupId) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The restart waits for that of groupId=" + groupId + " to take an unclaimed range");
  }

  private static List<KeyRange> selectImported(List<KeyRange> ranges, Report report) {
    Incoming incoming = report.moves.incoming();
    if (incoming == null) {
      return List.of();
    }
    return ranges.stream()
        .map(incoming.range()::intersect)
        .filter(range -> !range.isEmpty())
        .toList();
  }

  /** A leader without an epoch of its own may be in a restart that this node's map lacks. */
  private static Report getReport(GroupPlacement group, List<ReplicaState> survey) {
    ReplicaState leader = LeaderSurvey.getLeader(group.id(), survey);
    boolean restarting = group.isRestarting(leader.record().epoch()) || leader.followsAcceptance();
    if (!restarting && leader.record().term() < leader.log().lastTerm()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The restart waits for an epoch of groupId=" + group.id() + " to compare ranges");
    }
    return new Report(
        group.id(), restarting, leader.record(), getMoves(leader), leader.restartIndex());
  }

  private static MoveState getMoves(ReplicaState leader) {
    return Objects.requireNonNullElse(
        leader.moves(), new MoveState(leader.move(), null, List.of()));
  }

  private static List<KeyRange> listRanges(Report report) {
    return report.record.ranges().stream().map(OwnedRange::range).toList();
  }
}
