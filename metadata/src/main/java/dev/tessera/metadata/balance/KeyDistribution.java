package dev.tessera.metadata.balance;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Where in the key space a group's requests fell, in each of a few consecutive periods. */
public final class KeyDistribution {
  /** With ascending names, no range has a part of the requests in each of three periods. */
  private static final int PERIOD_COUNT = 3;

  // The highest share of a stable range is at most about twice its lowest.
  private static final double MAX_RELATIVE_SPREAD = 1;
  private static final double SPREAD_TOLERANCE = 0.01;

  /** The shares of fewer reads or writes say nothing about stability. */
  private static final int MIN_STABLE_KEY_COUNT = 150;

  private static final int DRIFT_KEY_STEP = 16;

  /** Both lists are sorted. */
  private record Period(List<ObjectKey> readKeys, List<ObjectKey> writtenKeys) {
    Load getShare(KeyRange range) {
      return new Load(countKeys(readKeys, range), countKeys(writtenKeys, range))
          .divide(new Load(readKeys.size(), writtenKeys.size()));
    }
  }

  private final List<Period> periods = new ArrayList<>();
  private final Period nextPeriod;
  private final List<ObjectKey> distinctKeys;
  private final int readCount;
  private final int writeCount;

  /** Both samples are in the order of the requests. */
  KeyDistribution(List<ObjectKey> readKeys, List<ObjectKey> writtenKeys) {
    for (int index = 0; index < PERIOD_COUNT; index++) {
      periods.add(new Period(sortPeriod(readKeys, index), sortPeriod(writtenKeys, index)));
    }
    nextPeriod =
        new Period(
            periods.getLast().readKeys(),
            sortPeriod(AscendingWrites.predictKeys(writtenKeys), PERIOD_COUNT - 1));
    distinctKeys =
        Stream.concat(readKeys.stream(), writtenKeys.stream()).sorted().distinct().toList();
    readCount = readKeys.size();
    writeCount = writtenKeys.size();
  }

  int getSampleSize() {
    return readCount + writeCount;
  }

  /** Returns the distinct sampled keys in {@code range}, in order. */
  List<ObjectKey> listKeys(KeyRange range) {
    return distinctKeys.subList(
        countBefore(distinctKeys, range.start()), countBefore(distinctKeys, range.end()));
  }

  /** Returns the fractions of the reads and writes that {@code range} had, for each period. */
  Stream<Load> getShares(KeyRange range) {
    return periods.stream().map(period -> period.getShare(range));
  }

  /**
   * Returns the largest share of the reads, and of the writes, that has crossed one position
   * between the first period and the last. It is near 0 for random names, and 1 for ascending ones.
   */
  Load measureDrift() {
    double reads = 0;
    double writes = 0;
    for (int index = 0; index < distinctKeys.size(); index += DRIFT_KEY_STEP) {
      KeyRange head = new KeyRange(ObjectKey.MIN, distinctKeys.get(index));
      Load change =
          periods.getFirst().getShare(head).add(periods.getLast().getShare(head).multiply(-1));
      reads = Math.max(reads, Math.abs(change.reads()));
      writes = Math.max(writes, Math.abs(change.writes()));
    }
    return new Load(reads, writes);
  }

  /**
   * Returns whether the requests inside and outside {@code range} keep their shares over the
   * periods. Late requests for ascending names give a range a share in each, but a falling one.
   */
  boolean isStable(KeyRange range) {
    List<Load> shares = getShares(range).toList();
    return (readCount < MIN_STABLE_KEY_COUNT || isStable(shares.stream().mapToDouble(Load::reads)))
        && (writeCount < MIN_STABLE_KEY_COUNT
            || isStable(shares.stream().mapToDouble(Load::writes)));
  }

  private static boolean isStable(DoubleStream shares) {
    DoubleSummaryStatistics statistics = shares.summaryStatistics();
    double minShare = Math.min(statistics.getMin(), 1 - statistics.getMax());
    return statistics.getMax() - statistics.getMin()
        <= MAX_RELATIVE_SPREAD * minShare + SPREAD_TOLERANCE;
  }

  /** Returns the share of {@code range} in the last period, once ascending names have advanced. */
  Load predictShare(KeyRange range) {
    return nextPeriod.getShare(range);
  }

  /** Returns the mean of {@link #getShares}. */
  public Load getMeanShare(KeyRange range) {
    return getShares(range).reduce(Load.ZERO, Load::add).multiply(1.0 / PERIOD_COUNT);
  }

  private static List<ObjectKey> sortPeriod(List<ObjectKey> keys, int index) {
    return keys
        .subList(keys.size() * index / PERIOD_COUNT, keys.size() * (index + 1) / PERIOD_COUNT)
        .stream()
        .sorted()
        .toList();
  }

  private static int countKeys(List<ObjectKey> sortedKeys, KeyRange range) {
    return countBefore(sortedKeys, range.end()) - countBefore(sortedKeys, range.start());
  }

  private static int countBefore(List<ObjectKey> sortedKeys, ObjectKey position) {
    // The comparator never returns 0, so the result is the insertion point before equal keys.
    return ~Collections.binarySearch(
        sortedKeys, position, (key, bound) -> key.isBefore(bound) ? -1 : 1);
  }
}
