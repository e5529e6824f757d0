package dev.tessera.metadata.state.period;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.period.CallPeriods.Period;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Tells which rows one period certainly lacks, so that the first attempt of a call reads nothing
 * from the store. It is local to a replica, and changes no result. Used on the state machine's
 * thread.
 */
public final class PeriodFilter {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** A page holds a snapshot and a thread for about 10 ms. */
  private static final int PAGE_ROW_COUNT = 16_384;

  private final KeyFilter addedRows;

  /** The rows that were stored before this filter existed, or null while they are being read. */
  private volatile @Nullable KeyFilter storedRows;

  private final boolean hasStoredRows;
  private volatile boolean isClosed;

  /** {@code executor} reads the keys of the rows that {@code store} already has in the period. */
  public PeriodFilter(
      Period period, long expectedRowCount, KeyValueStore store, Executor executor) {
    addedRows = new KeyFilter(expectedRowCount);
    hasStoredRows = period.getStoredRows().hasRows(store);
    if (hasStoredRows) {
      new Loader(period, store, executor).submitPage();
    }
  }

  public static long hashRow(byte[] row) {
    return HASHER.hashBytesToLong(row);
  }

  public long getRowCount() {
    KeyFilter stored = storedRows;
    return addedRows.getHashCount() + (stored == null ? 0 : stored.getHashCount());
  }

  public void addRow(long hash) {
    addedRows.addHash(hash);
  }

  public boolean mayContain(long hash) {
    KeyFilter stored = storedRows;
    return addedRows.mayContain(hash) || (stored == null ? hasStoredRows : stored.mayContain(hash));
  }

  public void close() {
    isClosed = true;
    addedRows.releaseMemory();
    KeyFilter stored = storedRows;
    if (stored != null) {
      stored.releaseMemory();
    }
  }

  /** Reads one page for each task, so that other tasks of the executor run in between. */
  private final class Loader {
    private final Period period;
    private final KeyValueStore store;
    private final Executor executor;
    private final KeyFilter loadedRows = new KeyFilter(0);
    private byte @Nullable [] lastRow;

    Loader(Period period, KeyValueStore store, Executor executor) {
      this.period = period;
      this.store = store;
      this.executor = executor;
    }

    void submitPage() {
      try {
        executor.execute(this::readPage);
      } catch (RejectedExecutionException | RpcException _) {
        loadedRows.releaseMemory(); // Each lookup of this period then reads the store.
      }
    }

    private void readPage() {
      boolean hasMoreRows;
      try (KeyValueStore.Snapshot snapshot = store.openSnapshot();
          KeyValueView.Cursor cursor =
              period.getStoredRows().startAfter(lastRow).openCursor(snapshot)) {
        for (int count = 0; count < PAGE_ROW_COUNT && cursor.isValid(); count++, cursor.next()) {
          lastRow = cursor.getKey();
          loadedRows.addHash(hashRow(period.toLogicalKey(lastRow)));
        }
        hasMoreRows = cursor.isValid();
      } catch (RpcException _) {
        loadedRows.releaseMemory(); // The store has closed, or has reported its own failure.
        return;
      }
      if (isClosed) {
        loadedRows.releaseMemory();
      } else if (hasMoreRows) {
        submitPage();
      } else {
        storedRows = loadedRows;
      }
    }
  }
}
