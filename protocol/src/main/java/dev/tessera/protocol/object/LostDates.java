package dev.tessera.protocol.object;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.util.Comparator;
import java.util.List;

/**
 * The dates that writes in {@code range} may have had before a group restart lost them. Both bounds
 * are inclusive, and stand for their whole seconds.
 */
public record LostDates(KeyRange range, long startMillis, long endMillis) {
  /** Returns the elements of {@code all} that apply to {@code key}, ordered by their ends. */
  public static List<LostDates> selectForKey(List<LostDates> all, ObjectKey key) {
    return all.isEmpty()
        ? all
        : all.stream()
            .filter(dates -> dates.range.contains(key))
            .sorted(Comparator.comparingLong(LostDates::endMillis))
            .toList();
  }

  /**
   * Returns {@code object} with a date conflict if a lost write may have had its own date.
   *
   * @param keyDates the result of {@link #selectForKey}
   */
  public static ObjectRecord markConflict(List<LostDates> keyDates, ObjectRecord object) {
    ObjectRecord marked = object;
    for (LostDates dates : keyDates) {
      if (dates.containsSecond(marked.getChangedMillis() / 1_000)) {
        marked = marked.withReplacedMillis(dates.endMillis);
      }
    }
    return marked;
  }

  /** Returns these dates for all of each bucket that {@link #range} has a part of. */
  public LostDates widenToBuckets() {
    return new LostDates(
        new KeyRange(findBucket(range.start()).start(), findBucket(range.end()).end()),
        startMillis,
        endMillis);
  }

  /** Returns an empty range for a position that is not inside a bucket. */
  private static KeyRange findBucket(ObjectKey position) {
    return position.bytes().length > ObjectKey.BUCKET_ID_LENGTH
        ? KeyRange.ofBucket(position.getBucketId())
        : new KeyRange(position, position);
  }

  public boolean containsSecond(long dateSeconds) {
    return startMillis / 1_000 <= dateSeconds && dateSeconds <= endMillis / 1_000;
  }
}
