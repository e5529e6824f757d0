package dev.tessera.metadata.state.tenant;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The parts of one bucket in which every tenant is counted. They stay so, because a new tenant is
 * counted with its first write. Only the parts that the group owns are meaningful.
 *
 * @param ranges in key order; no two of them overlap or adjoin
 */
public record CountedRanges(List<KeyRange> ranges) {
  private static final Codec<CountedRanges> CODEC = Codec.of(CountedRanges.class);

  static CountedRanges readFrom(KeyValueView view, long bucketId) {
    byte[] value = view.get(RowKeys.getNumberedRow(TenantRows.COUNTED_RANGES, bucketId));
    return value == null ? new CountedRanges(List.of()) : CODEC.decode(value);
  }

  /** Adds {@code range}, which lies in one bucket. */
  public static void addRange(KeyRange range, KeyValueView view, WriteSet changes) {
    long bucketId = range.start().getBucketId();
    saveRanges(bucketId, readFrom(view, bucketId).ranges, List.of(range), changes);
  }

  public static boolean isRow(byte[] row) {
    return row[0] == TenantRows.COUNTED_RANGES;
  }

  /** Stores what the source of a move has counted of {@code movedRange}. */
  public static void importRow(
      byte[] row, byte[] value, KeyRange movedRange, KeyValueView view, WriteSet changes) {
    long bucketId = ByteBuffer.wrap(row).getLong(1);
    saveRanges(
        bucketId,
        readFrom(view, bucketId).ranges,
        CODEC.decode(value).ranges.stream().map(movedRange::intersect).toList(),
        changes);
  }

  static void removeRange(KeyRange range, KeyValueView view, WriteSet changes) {
    removeRanges(range, List.of(range), view, changes);
  }

  private static void removeRanges(
      KeyRange buckets, List<KeyRange> removed, KeyValueView view, WriteSet changes) {
    RowKeys.getBucketRows(TenantRows.COUNTED_RANGES, buckets)
        .forEachRow(
            view,
            (row, value) ->
                saveRanges(
                    ByteBuffer.wrap(row).getLong(1),
                    KeyRange.subtractAll(CODEC.decode(value).ranges, removed),
                    List.of(),
                    changes));
  }

  /**
   * Forgets what lies outside {@code ownedRanges}, and with it the boundaries of earlier epochs.
   */
  public static void retainRanges(List<KeyRange> ownedRanges, KeyValueView view, WriteSet changes) {
    removeRanges(
        KeyRange.ALL, KeyRange.subtractAll(List.of(KeyRange.ALL), ownedRanges), view, changes);
  }

  List<KeyRange> listUncountedParts(KeyRange range) {
    return range.isEmpty() ? List.of() : KeyRange.subtractAll(List.of(range), ranges);
  }

  /** The complement of the complement is the union in its canonical form. */
  private static void saveRanges(
      long bucketId, List<KeyRange> first, List<KeyRange> second, WriteSet changes) {
    List<KeyRange> bucket = List.of(KeyRange.ofBucket(bucketId));
    List<KeyRange> added = second.stream().filter(range -> !range.isEmpty()).toList();
    List<KeyRange> union =
        KeyRange.subtractAll(
            bucket, KeyRange.subtractAll(KeyRange.subtractAll(bucket, first), added));
    changes.put(
        RowKeys.getNumberedRow(TenantRows.COUNTED_RANGES, bucketId),
        CODEC.encode(new CountedRanges(union)));
  }
}
