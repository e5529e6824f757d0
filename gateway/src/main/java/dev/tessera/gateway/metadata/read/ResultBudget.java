package dev.tessera.gateway.metadata.read;

import java.util.concurrent.atomic.AtomicLong;

/** Limits the heap of the results that waiting reads hold, on all event loops. Thread-safe. */
final class ResultBudget {
  /** A read holds this much without a reservation; the connection limit bounds the sum. */
  private static final int MAX_UNRESERVED_BYTES = 32 << 10;

  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  ResultBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Changes one reservation. Returns false, and keeps it, if {@code newBytes} do not fit. */
  boolean tryResize(long oldBytes, long newBytes) {
    long growth =
        Math.max(newBytes, MAX_UNRESERVED_BYTES) - Math.max(oldBytes, MAX_UNRESERVED_BYTES);
    if (growth != 0 && reservedBytes.addAndGet(growth) > capacityBytes && growth > 0) {
      reservedBytes.addAndGet(-growth);
      return false;
    }
    return true;
  }
}
