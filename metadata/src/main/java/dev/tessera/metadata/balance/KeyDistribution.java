package dev.tessera.metadata.balance;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Where in the key space a group's requests fell, in each of a few consecutive periods. */
public final class KeyDistribution {
  /** With ascending names, no range has a part of the requests in each of three periods. */
  private static final int PERIOD_COUNT = 3;

  /** Both lists are sorted. */
  private record Period(List<ObjectKey> readKeys, List<ObjectKey> writtenKeys) {
    Load getShare(KeyRange range) {
      return new Load(countKeys(readKeys, range), countKeys(writtenKeys, range))
          .divide(new Load(readKeys.size(), writtenKeys.size()));
    }
  }

  private final List<Period> periods = new ArrayList<>();
  private final List<ObjectKey> distinctKeys;
  private final int sampleSize;

  /** Both samples are in the order of the requests. */
  KeyDistribution(List<ObjectKey> readKeys, List<ObjectKey> writtenKeys) {
    for (int index = 0; index < PERIOD_COUNT; index++) {
      periods.add(new Period(sortPeriod(readKeys, index), sortPeriod(writtenKeys, index)));
    }
    distinctKeys =
        Stream.concat(readKeys.stream(), writtenKeys.stream()).sorted().distinct().toList();
    sampleSize = readKeys.size() + writtenKeys.size();
  }

  int getSampleSize() {
    return sampleSize;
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
