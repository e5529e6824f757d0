package dev.tessera.metadata.balance;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the part of a group that has a given size, from the store's estimates and without a scan.
 */
final class SizeSplit {
  /** The bucket ID, the longest key, and the byte that its successor adds. */
  private static final int POSITION_LENGTH = ObjectKey.BUCKET_ID_LENGTH + 1_024 + 1;

  /** The bisection ends after about 128 bytes, unless much data shares that prefix. */
  private static final int OPTIONAL_BIT_COUNT = Byte.SIZE * (POSITION_LENGTH - 128);

  /** A boundary moves to the start of its prefix if that holds at most this part of the target. */
  private static final double MAX_ROUNDING_FRACTION = 0.25;

  private SizeSplit() {}

  /**
   * Returns about the last and the first {@code targetBytes} of {@code range}, or all of it if it
   * is smaller.
   */
  static List<KeyRange> findEnds(KeyValueStore store, KeyRange range, long targetBytes) {
    long sizeBytes = RangeRows.estimateSize(store, range);
    if (sizeBytes <= targetBytes) {
      return List.of(range);
    }
    long roundingBytes = (long) (MAX_ROUNDING_FRACTION * targetBytes);
    return Stream.of(
            new KeyRange(findBoundary(store, range, targetBytes, roundingBytes), range.end()),
            new KeyRange(
                range.start(), findBoundary(store, range, sizeBytes - targetBytes, roundingBytes)))
        .map(range::intersect)
        .filter(end -> !end.isEmpty())
        .toList();
  }

  /** Returns the last {@code tailBytes} of {@code range}, and up to {@code roundingBytes} more. */
  static KeyRange findTail(
      KeyValueStore store, KeyRange range, long tailBytes, long roundingBytes) {
    return bisectRange(store, range, tailBytes, roundingBytes, Integer.MAX_VALUE);
  }

  /** Within {@code roundingBytes}, the last {@code optionalBitCount} bits are not searched. */
  private static KeyRange bisectRange(
      KeyValueStore store,
      KeyRange range,
      long tailBytes,
      long roundingBytes,
      int optionalBitCount) {
    BigInteger low = toNumber(range.start());
    BigInteger high = toNumber(range.end());
    long lowBytes = RangeRows.estimateSize(store, range);
    long highBytes = 0;
    while (high.subtract(low).bitLength()
        > (lowBytes - highBytes > roundingBytes ? 1 : optionalBitCount)) {
      BigInteger middle = low.add(high).shiftRight(1);
      long middleBytes =
          RangeRows.estimateSize(store, new KeyRange(toPosition(middle), range.end()));
      if (middleBytes > tailBytes) {
        low = middle;
        lowBytes = middleBytes;
      } else {
        high = middle;
        highBytes = middleBytes;
      }
    }
    return range.intersect(new KeyRange(toPosition(low), range.end()));
  }

  /** Returns a position that has about {@code tailBytes} of {@code range} after it. */
  private static ObjectKey findBoundary(
      KeyValueStore store, KeyRange range, long tailBytes, long roundingBytes) {
    KeyRange tail = bisectRange(store, range, tailBytes, roundingBytes, OPTIONAL_BIT_COUNT);
    ObjectKey firstKey;
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      firstKey = RangeRows.findFirstKey(snapshot, tail);
    }
    if (firstKey == null) {
      return range.end();
    }
    long prefixBytes = RangeRows.estimateSize(store, KeyRange.ofPrefix(firstKey.getParent()));
    return SplitPoints.findBefore(firstKey, /* maySplitPrefix= */ prefixBytes > roundingBytes);
  }

  private static BigInteger toNumber(ObjectKey position) {
    return new BigInteger(1, Arrays.copyOf(position.bytes(), POSITION_LENGTH));
  }

  private static ObjectKey toPosition(BigInteger number) {
    // The added bit fixes the length of the array, and is then cut off.
    byte[] bytes = number.setBit(Byte.SIZE * POSITION_LENGTH).toByteArray();
    return new ObjectKey(Arrays.copyOfRange(bytes, 1, bytes.length));
  }
}
