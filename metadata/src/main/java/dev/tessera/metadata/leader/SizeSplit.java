package dev.tessera.metadata.leader;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Finds the part of a group that has a given size, from the store's estimates and without a scan.
 */
final class SizeSplit {
  /** Keys that differ only after this many bytes are not told apart. */
  private static final int POSITION_LENGTH = 128;

  private SizeSplit() {}

  /**
   * Returns about the last {@code targetBytes} of the largest range, or all of it if it is smaller.
   */
  static KeyRange findTail(KeyValueStore store, EpochRecord record, long targetBytes) {
    KeyRange range =
        record.ranges().stream()
            .map(OwnedRange::range)
            .max(Comparator.comparingLong(candidate -> RangeRows.estimateSize(store, candidate)))
            .orElseThrow();
    if (RangeRows.estimateSize(store, range) <= targetBytes) {
      return range;
    }
    BigInteger low = toNumber(range.start());
    BigInteger high = toNumber(range.end());
    while (high.subtract(low).bitLength() > 1) {
      BigInteger middle = low.add(high).shiftRight(1);
      if (RangeRows.estimateSize(store, new KeyRange(toPosition(middle), range.end()))
          > targetBytes) {
        low = middle;
      } else {
        high = middle;
      }
    }
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      ObjectKey firstKey =
          RangeRows.findFirstKey(
              snapshot, range.intersect(new KeyRange(toPosition(low), range.end())));
      return new KeyRange(firstKey == null ? range.end() : firstKey, range.end());
    }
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
