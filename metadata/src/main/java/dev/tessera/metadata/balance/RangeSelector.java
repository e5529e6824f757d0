package dev.tessera.metadata.balance;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.metadata.state.KeptRanges;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.tenant.TenantBoundaries;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Selects the range of a planned move, on its source. That is an owned range or one of its ends, so
 * a move adds at most one range to the cluster. It may block on the store.
 */
public final class RangeSelector {
  private static final int MIN_SAMPLE_SIZE = 150;
  private static final double MIN_SCORE =
      MoveEffect.computeLevelingGain(MoveEffect.BALANCED_MARGIN);

  /** A smaller share of the source's reads and of its writes is not worth two epoch changes. */
  private static final double MIN_MOVED_SHARE = 0.02;

  /** A share below this fraction of the drift may consist of late requests for ascending names. */
  private static final double MIN_SHARE_OF_DRIFT = 0.2;

  /** A prefix with fewer distinct sampled keys is not split, so that its LIST has one group. */
  private static final int MIN_SPLIT_PREFIX_KEY_COUNT = 256;

  private static final double SPLIT_PREFIX_DISCOUNT = 0.7;

  /** Joining two ranges gives both the later arrival version, which invalidates cache entries. */
  private static final double ADJACENCY_DISCOUNT = 0.8;

  /** Of the candidates with this fraction of the best score, the smallest moves. */
  private static final double EQUIVALENT_SCORE_RATIO = 0.9;

  /** A move by size takes at least this fraction of the planned size. */
  private static final double MIN_SIZE_FRACTION = 0.1;

  /** The plan is half of the size gap, so twice as much would only reverse the gap. */
  private static final double MAX_SIZE_FRACTION = 1.5;

  private record Boundary(ObjectKey position, double discount) {}

  private record Candidate(KeyRange range, double score) {}

  private final PlannedMove move;
  private final KeyDistribution distribution;
  private final Load drift;

  /** Positive for the kinds of requests that the sample has. */
  private final Load total;

  private final KeyValueStore store;
  private final long wallClockMillis;

  public RangeSelector(
      PlannedMove move, KeyDistribution distribution, KeyValueStore store, long wallClockMillis) {
    this.move = move;
    this.distribution = distribution;
    this.drift = distribution.measureDrift();
    this.total = distribution.getMeanShare(KeyRange.ALL);
    this.store = store;
    this.wallClockMillis = wallClockMillis;
  }

  /** Returns the part of {@code ranges} to move, unless none serves the move's purpose. */
  public Optional<KeyRange> selectRange(List<KeyRange> ranges) {
    return switch (move.reason()) {
      case LOAD -> selectByLoad(ranges);
      case SIZE ->
          ranges.stream()
              .flatMap(range -> SizeSplit.findEnds(store, range, move.sizeBytes()).stream())
              .map(range -> TenantBoundaries.alignRange(store, range, ranges))
              .filter(range -> !range.isEmpty())
              .filter(this::keepsBalance)
              .filter(range -> estimateSize(range) <= MAX_SIZE_FRACTION * move.sizeBytes())
              .max(Comparator.comparingLong(this::estimateSize))
              .filter(range -> estimateSize(range) >= MIN_SIZE_FRACTION * move.sizeBytes());
      case RANGE_COUNT ->
          ranges.stream()
              .filter(range -> isSplitFrom(range, move.destinationRanges()) && canMerge(range))
              .findFirst();
    };
  }

  /** Returns whether {@code range} starts inside a bucket, at the end of one of {@code others}. */
  static boolean isSplitFrom(KeyRange range, List<KeyRange> others) {
    return range.start().bytes().length > ObjectKey.BUCKET_ID_LENGTH
        && others.stream().anyMatch(other -> other.end().equals(range.start()));
  }

  private boolean canMerge(KeyRange range) {
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      if (KeptRanges.isKept(snapshot, range, wallClockMillis)) {
        return false;
      }
      return move.sizeBytes() > 0
          ? keepsBalance(range) && estimateSize(range) <= move.sizeBytes()
          : distribution.listKeys(range).isEmpty()
              && RangeRows.findFirstKey(snapshot, range) == null;
    }
  }

  private Optional<KeyRange> selectByLoad(List<KeyRange> ranges) {
    if (distribution.getSampleSize() < MIN_SAMPLE_SIZE) {
      return Optional.empty();
    }
    List<Candidate> candidates = new ArrayList<>();
    for (KeyRange range : ranges) {
      List<Boundary> boundaries = listBoundaries(range);
      findBestCandidate(boundaries, end -> new KeyRange(range.start(), end))
          .ifPresent(candidates::add);
      findBestCandidate(boundaries.reversed(), start -> new KeyRange(start, range.end()))
          .ifPresent(candidates::add);
    }
    double bestScore = candidates.stream().mapToDouble(Candidate::score).max().orElse(0);
    return candidates.stream()
        .filter(candidate -> candidate.score >= EQUIVALENT_SCORE_RATIO * bestScore)
        .map(Candidate::range)
        .min(Comparator.comparingLong(this::estimateSize));
  }

  private Optional<Candidate> findBestCandidate(
      List<Boundary> boundaries, Function<ObjectKey, KeyRange> toRange) {
    return boundaries.stream()
        .map(boundary -> {
          KeyRange range = toRange.apply(boundary.position);
          double discount =
              boundary.discount * (move.adjoinsDestination(range) ? ADJACENCY_DISCOUNT : 1);
          return new Candidate(range, discount * computeLowestGain(range));
        })
        .filter(candidate -> candidate.score >= MIN_SCORE && distribution.isStable(candidate.range))
        .max(Comparator.comparingDouble(Candidate::score));
  }

  /** The worst period counts, because the requests for ascending names would follow a range. */
  private double computeLowestGain(KeyRange range) {
    return Stream.concat(distribution.getShares(range), Stream.of(distribution.predictShare(range)))
        .mapToDouble(share ->
            isSubstantial(share, MIN_MOVED_SHARE)
                    && isSubstantial(new Load(1 - share.reads(), 1 - share.writes()), 0)
                ? move.effect().computeGain(share)
                : 0)
        .min()
        .orElse(0);
  }

  /** Returns whether {@code share} has more than late requests, among its reads or its writes. */
  private boolean isSubstantial(Load share, double minShare) {
    return (total.reads() > 0
            && share.reads() >= Math.max(minShare, MIN_SHARE_OF_DRIFT * drift.reads()))
        || (total.writes() > 0
            && share.writes() >= Math.max(minShare, MIN_SHARE_OF_DRIFT * drift.writes()));
  }

  /** Returns the ends of {@code range}, and a position between each two sampled keys, in order. */
  private List<Boundary> listBoundaries(KeyRange range) {
    List<Boundary> boundaries = new ArrayList<>(List.of(new Boundary(range.start(), 1)));
    List<ObjectKey> keys = distribution.listKeys(range);
    for (int index = 1; index < keys.size(); index++) {
      ObjectKey key = keys.get(index);
      SplitPoints.SplitPoint point = SplitPoints.findBetween(keys.get(index - 1), key);
      if (!TenantBoundaries.alignBoundary(store, point.position()).equals(point.position())) {
        continue;
      }
      if (!point.splitsPrefix()) {
        boundaries.add(new Boundary(point.position(), 1));
      } else if (distribution.listKeys(KeyRange.ofPrefix(key.getParent())).size()
          >= MIN_SPLIT_PREFIX_KEY_COUNT) {
        boundaries.add(new Boundary(point.position(), SPLIT_PREFIX_DISCOUNT));
      }
    }
    boundaries.add(new Boundary(range.end(), 1));
    return boundaries;
  }

  private boolean keepsBalance(KeyRange range) {
    return distribution.getShares(range).allMatch(move.effect()::keepsBalance);
  }

  private long estimateSize(KeyRange range) {
    return RangeRows.estimateSize(store, range);
  }
}
