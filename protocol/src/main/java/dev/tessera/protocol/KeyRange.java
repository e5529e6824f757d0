package dev.tessera.protocol;

import java.util.List;
import java.util.stream.Stream;

/** The positions from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyRange(ObjectKey start, ObjectKey end) {
  public static final KeyRange ALL = new KeyRange(ObjectKey.MIN, ObjectKey.MAX);

  /** Returns the range of the keys that start with {@code prefix}. */
  public static KeyRange ofPrefix(ObjectKey prefix) {
    return new KeyRange(prefix, prefix.getPrefixEnd());
  }

  public static KeyRange ofKey(ObjectKey key) {
    return new KeyRange(key, key.getSuccessor());
  }

  public static KeyRange ofBucket(long bucketId) {
    return ofPrefix(ObjectKey.of(bucketId, ""));
  }

  public boolean isEmpty() {
    return !start.isBefore(end);
  }

  public boolean contains(ObjectKey key) {
    return !key.isBefore(start) && key.isBefore(end);
  }

  public boolean overlaps(KeyRange other) {
    return start.isBefore(other.end) && other.start.isBefore(end);
  }

  public boolean adjoins(KeyRange other) {
    return end.equals(other.start) || start.equals(other.end);
  }

  /** Returns the common part of both ranges, which may be empty. */
  public KeyRange intersect(KeyRange other) {
    return new KeyRange(
        start.isBefore(other.start) ? other.start : start,
        end.isBefore(other.end) ? end : other.end);
  }

  /** Returns the parts of this range before and after {@code removed}. */
  public List<KeyRange> subtract(KeyRange removed) {
    return Stream.of(
            new KeyRange(ObjectKey.MIN, removed.start), new KeyRange(removed.end, ObjectKey.MAX))
        .map(this::intersect)
        .filter(part -> !part.isEmpty())
        .toList();
  }

  /** Returns the parts of {@code ranges} that none of {@code removed} contains, in their order. */
  public static List<KeyRange> subtractAll(List<KeyRange> ranges, List<KeyRange> removed) {
    List<KeyRange> remaining = ranges;
    for (KeyRange other : removed) {
      remaining = remaining.stream().flatMap(range -> range.subtract(other).stream()).toList();
    }
    return remaining;
  }
}
