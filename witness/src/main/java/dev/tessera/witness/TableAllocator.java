package dev.tessera.witness;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Allocates one empty table in advance, on another thread. The page faults of a table can block the
 * event loop for longer than the failure detector's timeout.
 */
final class TableAllocator {
  private final int slotCount;
  private final Executor executor;
  private final AtomicReference<@Nullable MarkerTable> spareTable = new AtomicReference<>();

  TableAllocator(int slotCount, Executor executor) {
    this.slotCount = slotCount;
    this.executor = executor;
    allocateSpareTable();
  }

  static MarkerTable createEmptyTable(int slotCount) {
    return new MarkerTable(slotCount, Long.MAX_VALUE);
  }

  /** Allocates on the calling thread if the spare table is not ready. */
  MarkerTable takeTable() {
    MarkerTable table = spareTable.getAndSet(null);
    if (table == null) {
      return createEmptyTable(slotCount);
    }
    allocateSpareTable();
    return table;
  }

  private void allocateSpareTable() {
    executor.execute(() -> spareTable.set(createEmptyTable(slotCount)));
  }
}
