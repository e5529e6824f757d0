package dev.tessera.metadata.state;

import dev.tessera.raft.KeyValueView;
import dev.tessera.rpc.Codec;

/**
 * Whether a bucket is closed in this group, as of deletion {@code attempt}. States are ordered by
 * attempt, and a reopen follows the close of the same attempt, so a late close changes nothing.
 */
record BucketFence(int attempt, boolean closed) {
  static final Codec<BucketFence> CODEC = Codec.of(BucketFence.class);
  private static final BucketFence NEVER_CLOSED = new BucketFence(0, false);

  static byte[] getRow(long bucketId) {
    return RowKeys.getNumberedRow(RowKeys.BUCKET_FENCES, bucketId);
  }

  static BucketFence readFrom(KeyValueView view, byte[] row) {
    byte[] value = view.get(row);
    return value == null ? NEVER_CLOSED : CODEC.decode(value);
  }

  /** Returns the later of the two states. */
  BucketFence merge(BucketFence other) {
    return other.attempt > attempt || (other.attempt == attempt && !other.closed) ? other : this;
  }
}
