package dev.tessera.raft.jraft.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * The newest log entries. JRaft drops an entry from memory once it is applied, and then reads the
 * whole entry again to learn its term for each later message. Thread-safe.
 */
final class RecentEntries {
  private static final int MAX_ENTRIES = 1024;
  private static final long MAX_BYTES = 4 << 20;

  private final @Nullable LogEntry[] ring = new LogEntry[MAX_ENTRIES];
  private long firstIndex;
  private int entryCount;
  private long totalBytes;

  /** Adds an entry that follows the previous one, if there is any. */
  synchronized void add(LogEntry entry) {
    totalBytes += entry.getData().remaining();
    while (entryCount == MAX_ENTRIES || (entryCount > 0 && totalBytes > MAX_BYTES)) {
      removeOldest();
    }
    if (entryCount == 0) {
      firstIndex = entry.getId().getIndex();
    }
    ring[toSlot(firstIndex + entryCount++)] = entry;
  }

  synchronized @Nullable LogEntry get(long index) {
    return index >= firstIndex && index < firstIndex + entryCount ? ring[toSlot(index)] : null;
  }

  synchronized void clear() {
    while (entryCount > 0) {
      removeOldest();
    }
  }

  private void removeOldest() {
    totalBytes -= requireNonNull(ring[toSlot(firstIndex)]).getData().remaining();
    ring[toSlot(firstIndex++)] = null;
    entryCount--;
  }

  private static int toSlot(long index) {
    return (int) (index % MAX_ENTRIES);
  }
}
