package dev.tessera.gateway.transfer;

import dev.tessera.s3.payload.ByteSource;

/**
 * The process-wide limits on buffers. Each class of transfer has its own, so that it never waits
 * behind another class.
 *
 * @param medium for bodies of at most {@link #MAX_MEDIUM_BYTES}
 * @param large for larger bodies, and those of unknown length
 * @param documents for XML responses that their clients have not received yet
 */
public record TransferBudgets(MemoryBudget medium, MemoryBudget large, MemoryBudget documents) {
  /** A connection buffers this much without a reservation; the connection limit bounds the sum. */
  static final int MAX_UNRESERVED_BYTES = 64 << 10;

  static final int MAX_MEDIUM_BYTES = 256 << 10;

  /** Divides 3/8 of {@code memoryBytes} among the budgets. */
  public static TransferBudgets create(long memoryBytes) {
    return new TransferBudgets(
        new MemoryBudget(memoryBytes / 16),
        new MemoryBudget(memoryBytes / 4),
        new MemoryBudget(memoryBytes / 16));
  }

  public long getReservedBytes() {
    return medium.getReservedBytes() + large.getReservedBytes() + documents.getReservedBytes();
  }

  /** Returns whether a transfer of {@code length} bytes should use smaller and fewer buffers. */
  boolean isUnderPressure(long length) {
    return !isAtMost(length, MAX_MEDIUM_BYTES) && large.isUnderPressure();
  }

  MemoryBudget selectBudget(long length) {
    return isAtMost(length, MAX_MEDIUM_BYTES) ? medium : large;
  }

  static boolean isAtMost(long length, int limit) {
    return length != ByteSource.UNKNOWN_LENGTH && length <= limit;
  }
}
