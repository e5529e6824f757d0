package dev.tessera.protocol;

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

  /** Returns the common part of both ranges, which may be empty. */
  public KeyRange intersect(KeyRange other) {
    return new KeyRange(
        start.isBefore(other.start) ? other.start : start,
        end.isBefore(other.end) ? end : other.end);
  }
}
