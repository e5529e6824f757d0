package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.nio.ByteBuffer;

/**
 * Limits the rate at which calls that free no space store rows on a full disk. The rows expire, so
 * that also bounds their total, to about 70 MiB. Every upload is rejected then, so rejections have
 * their own token bucket, and cannot exhaust that of deletions.
 */
public final class FullDiskCallBudget {
  private static final long BYTES_PER_MILLI = 8;
  private static final long MAX_BURST_BYTES = 512 << 10;
  private static final long MAX_REJECTION_BURST_BYTES = 16 << 20;

  /** A row's size without its key. */
  private static final int FIXED_ROW_BYTES = 64;

  private final long clockMillis;

  /** When the whole burst is available again, on the group's clock. */
  private long refillMillis;

  private long rejectionRefillMillis;
  private boolean changed;

  FullDiskCallBudget(KeyValueView view, long clockMillis) {
    byte[] value = view.get(RowKeys.CALL_BUDGET);
    ByteBuffer buffer = ByteBuffer.wrap(value == null ? new byte[0] : value);
    this.clockMillis = clockMillis;
    this.refillMillis = Math.max(clockMillis, buffer.hasRemaining() ? buffer.getLong() : 0);
    this.rejectionRefillMillis =
        Math.max(clockMillis, buffer.hasRemaining() ? buffer.getLong() : 0);
  }

  /** Returns whether {@code invocation} may store a row at the key of {@code mutation}. */
  boolean tryReserveRow(Mutation mutation, Invocation invocation) {
    // The empty key has the errors of DeleteObjects, whose other keys may have been deleted.
    boolean isRejection =
        invocation.kind() == Invocation.Kind.REJECTION && mutation.key().getName().length > 0;
    long usedBytes =
        ((isRejection ? rejectionRefillMillis : refillMillis) - clockMillis) * BYTES_PER_MILLI;
    if (usedBytes >= (isRejection ? MAX_REJECTION_BURST_BYTES : MAX_BURST_BYTES)) {
      return false;
    }
    long rowMillis = Math.ceilDiv(FIXED_ROW_BYTES + mutation.key().bytes().length, BYTES_PER_MILLI);
    if (isRejection) {
      rejectionRefillMillis += rowMillis;
    } else {
      refillMillis += rowMillis;
    }
    changed = true;
    return true;
  }

  void saveTo(WriteSet changes) {
    if (changed) {
      changes.put(
          RowKeys.CALL_BUDGET,
          ByteBuffer.allocate(2 * Long.BYTES)
              .putLong(refillMillis)
              .putLong(rejectionRefillMillis)
              .array());
    }
  }
}
