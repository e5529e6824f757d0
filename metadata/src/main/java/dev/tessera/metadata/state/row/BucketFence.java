package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's row in one group: its settings, and whether it is closed as of deletion {@code
 * attempt}. States are ordered by attempt, and a reopen follows the close of the same attempt, so a
 * late close changes nothing.
 *
 * @param settings null if they were never changed
 */
public record BucketFence(int attempt, boolean closed, @Nullable BucketSettings settings) {
  public static final Codec<BucketFence> CODEC = Codec.of(BucketFence.class);
  private static final BucketFence NEVER_CLOSED = new BucketFence(0, false, null);

  public static byte[] getRow(long bucketId) {
    return RowKeys.getNumberedRow(RowKeys.BUCKET_FENCES, bucketId);
  }

  public static BucketFence readFrom(KeyValueView view, byte[] row) {
    byte[] value = view.get(row);
    return value == null ? NEVER_CLOSED : CODEC.decode(value);
  }

  /**
   * Returns the settings revision of each open bucket that has lifecycle rules, by bucket ID. The
   * rules of all buckets may exceed the heap.
   */
  public static Map<Long, Long> readRuleRevisions(KeyValueView view) {
    Map<Long, Long> revisionsById = new TreeMap<>();
    RowKeys.getBucketFenceRows(KeyRange.ALL)
        .forEachRow(
            view,
            (row, value) -> {
              BucketFence fence = CODEC.decode(value);
              if (!fence.closed && fence.getSettings().encodedRules().length > 0) {
                revisionsById.put(ByteBuffer.wrap(row).getLong(1), fence.getSettings().revision());
              }
            });
    return revisionsById;
  }

  public static BucketFence readFrom(KeyValueView view, long bucketId) {
    return readFrom(view, getRow(bucketId));
  }

  /** Returns the settings of a bucket, or the initial ones if it is closed. */
  public static BucketSettings readOpenSettings(KeyValueView view, long bucketId) {
    BucketFence fence = readFrom(view, bucketId);
    return fence.closed ? BucketSettings.INITIAL : fence.getSettings();
  }

  public BucketSettings getSettings() {
    return settings == null ? BucketSettings.INITIAL : settings;
  }

  public boolean isVersioned() {
    return getSettings().versioning() != BucketSettings.Versioning.NEVER_ENABLED;
  }

  /** Returns whether this state has notification rules, which {@code earlier} may lack. */
  public boolean mayChangeRules(BucketFence earlier) {
    return getSettings().notifications() != null
        && getSettings().revision() != earlier.getSettings().revision();
  }

  /** Returns the later of the two states, with the later of the two settings. */
  public BucketFence merge(BucketFence other) {
    BucketFence later =
        other.attempt > attempt || (other.attempt == attempt && !other.closed) ? other : this;
    return new BucketFence(
        later.attempt,
        later.closed,
        other.getSettings().revision() > getSettings().revision() ? other.settings : settings);
  }
}
