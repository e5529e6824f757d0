package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.ObjectKey;
import java.nio.ByteBuffer;

/**
 * Limits the rate at which calls that free no space store rows on a full disk. The rows expire, so
 * that also bounds their total, to about 20 MiB.
 */
final class FullDiskCallBudget {
  private static final long BYTES_PER_MILLI = 8;
  private static final long MAX_BURST_BYTES = 512 << 10;

  /** A row's size without its key. */
  private static final int FIXED_ROW_BYTES = 64;

  private final long clockMillis;

  /** When the whole burst is available again, on the group's clock. */
  private long refillMillis;

  private boolean changed;

  FullDiskCallBudget(KeyValueView view, long clockMillis) {
    byte[] value = view.get(RowKeys.CALL_BUDGET);
    this.clockMillis = clockMillis;
    this.refillMillis = Math.max(clockMillis, value == null ? 0 : ByteBuffer.wrap(value).getLong());
  }

  /** Returns whether a call may store a row at {@code key}. */
  boolean tryReserveRow(ObjectKey key) {
    if ((refillMillis - clockMillis) * BYTES_PER_MILLI >= MAX_BURST_BYTES) {
      return false;
    }
    refillMillis += Math.ceilDiv(FIXED_ROW_BYTES + key.bytes().length, BYTES_PER_MILLI);
    changed = true;
    return true;
  }

  void saveTo(WriteSet changes) {
    if (changed) {
      changes.put(
          RowKeys.CALL_BUDGET, ByteBuffer.allocate(Long.BYTES).putLong(refillMillis).array());
    }
  }
}
