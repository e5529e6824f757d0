package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.tenant.TenantRows;
import dev.tessera.protocol.KeyRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a bucket leaves in a group: open uploads, the rows of its tenants, and the prefixes in its
 * settings. A group knows only that a bucket is closed, which a failed deletion can undo.
 */
public final class DeletedBuckets {
  private DeletedBuckets() {}

  /**
   * Returns the buckets with such rows that the group has closed, and with {@code includesMoved}
   * also those of which it has given up all ranges.
   */
  public static List<Long> listCandidateIds(
      KeyValueView view, GroupState state, boolean includesMoved) {
    List<Long> bucketIds = new ArrayList<>();
    RowKeys.getBucketFenceRows(KeyRange.ALL)
        .forEachRow(
            view,
            (row, value) -> {
              long bucketId = ByteBuffer.wrap(row).getLong(1);
              BucketFence fence = BucketFence.CODEC.decode(value);
              KeyRange range = KeyRange.ofBucket(bucketId);
              if ((fence.closed() || (includesMoved && !state.record().overlaps(range)))
                  && (fence.getSettings().hasPrefixes()
                      || RowKeys.getUploadRows(range).hasRows(view)
                      || TenantRows.hasRows(range, view))) {
                bucketIds.add(bucketId);
              }
            });
    return bucketIds;
  }

  /**
   * Removes all but the uploads, which need mutations. Returns false while any remain, and for an
   * open bucket: the coordinators may lack that because they have lost their state.
   */
  static boolean eraseRows(long bucketId, GroupState state, KeyValueView view, WriteSet changes) {
    BucketFence fence = BucketFence.readFrom(view, bucketId);
    KeyRange range = KeyRange.ofBucket(bucketId);
    if (state.moves().isMoving()
        || (!fence.closed() && state.record().overlaps(range))
        || RowKeys.getUploadRows(range).hasRows(view)) {
      return false;
    }
    TenantRows.clearRange(range, view, changes);
    if (fence.getSettings().hasPrefixes()) {
      changes.put(
          BucketFence.getRow(bucketId),
          BucketFence.CODEC.encode(
              new BucketFence(
                  fence.attempt(), fence.closed(), fence.getSettings().withoutPrefixes())));
    }
    return true;
  }
}
