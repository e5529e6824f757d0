package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Upload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the range boundaries that may name a removed key. A boundary is a key or a prefix that the
 * bucket once had, and says nothing new while it is also a prefix of a stored key.
 */
public final class RangeBoundaries {
  private RangeBoundaries() {}

  /**
   * Returns the first part of each of the group's ranges whose start is no such prefix. That part
   * has no key, and the boundary is harmless once it belongs to the preceding range.
   */
  public static List<KeyRange> listExposedParts(KeyValueView view, EpochRecord record) {
    List<KeyRange> parts = new ArrayList<>();
    for (OwnedRange owned : record.ranges()) {
      byte[] start = owned.range().start().bytes();
      if (start.length <= ObjectKey.BUCKET_ID_LENGTH) {
        continue;
      }
      KeyRange inBucket =
          owned.range().intersect(KeyRange.ofBucket(owned.range().start().getBucketId()));
      ObjectKey first = findFirstKey(view, inBucket);
      if (first == null) {
        parts.add(inBucket);
        continue;
      }
      int commonLength = Arrays.mismatch(start, first.bytes());
      if (commonLength >= 0 && commonLength < start.length) {
        // No longer than the old boundary, so it divides no tenant if that divided none.
        parts.add(
            new KeyRange(
                inBucket.start(), new ObjectKey(Arrays.copyOf(first.bytes(), commonLength + 1))));
      }
    }
    return parts;
  }

  private static @Nullable ObjectKey findFirstKey(KeyValueView view, KeyRange range) {
    return Stream.concat(
            Stream.ofNullable(RangeRows.findFirstKey(view, range)),
            QueryEvaluator.listUploads(view, range, "", 1).stream().map(Upload::key))
        .min(Comparator.naturalOrder())
        .orElse(null);
  }
}
