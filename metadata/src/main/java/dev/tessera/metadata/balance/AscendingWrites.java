package dev.tessera.metadata.balance;

import dev.tessera.protocol.ObjectKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Recognizes ascending names that arrive seconds out of order. Each part of their window has a
 * stable share of a short sample, but will get no later write (journal/balancer-drift.md).
 */
final class AscendingWrites {
  private static final int MIN_KEY_COUNT = 150;

  /** In a random order, so many keys exceed all of as many earlier ones once in 1,000 samples. */
  private static final int MIN_NEW_MAXIMUM_COUNT = 10;

  private AscendingWrites() {}

  /**
   * Returns {@code writtenKeys}, which are in the order of the requests, with each key of an
   * ascending prefix replaced by that prefix's highest key.
   */
  static List<ObjectKey> predictKeys(List<ObjectKey> writtenKeys) {
    Map<ObjectKey, ObjectKey> highestKeysByPrefix = new HashMap<>();
    writtenKeys.stream()
        .collect(Collectors.groupingBy(ObjectKey::getParent))
        .forEach((prefix, keys) -> {
          if (keys.size() >= MIN_KEY_COUNT && isAscending(keys)) {
            highestKeysByPrefix.put(prefix, Collections.max(keys));
          }
        });
    return writtenKeys.stream()
        .map(key -> highestKeysByPrefix.getOrDefault(key.getParent(), key))
        .toList();
  }

  /** The median must follow the maximum, which a few appends among overwrites raise alone. */
  private static boolean isAscending(List<ObjectKey> keys) {
    int count = keys.size() / 3;
    List<ObjectKey> first = keys.subList(0, count).stream().sorted().toList();
    List<ObjectKey> last = keys.subList(keys.size() - count, keys.size());
    long aboveMaximumCount = last.stream().filter(first.getLast()::isBefore).count();
    long aboveMedianCount = last.stream().filter(first.get(count / 2)::isBefore).count();
    return aboveMaximumCount >= MIN_NEW_MAXIMUM_COUNT
        && aboveMedianCount - count / 2 >= aboveMaximumCount / 3;
  }
}
