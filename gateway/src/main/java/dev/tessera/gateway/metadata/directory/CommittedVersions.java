package dev.tessera.gateway.metadata.directory;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The highest versions that a gateway has seen commit, now and in the past. Thread-safe. */
final class CommittedVersions {
  /** For each group. A history that reaches it loses every other entry of its older half. */
  private static final int MAX_ENTRY_COUNT = 1_024;

  private final LongSupplier nanoClock;
  private final Map<Integer, History> historiesByGroup = new ConcurrentHashMap<>();

  CommittedVersions(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void observeCommit(int groupId, long version) {
    if (version > getLatestVersion(groupId)) {
      historiesByGroup.computeIfAbsent(groupId, _ -> new History()).addVersion(version);
    }
  }

  long getLatestVersion(int groupId) {
    History history = historiesByGroup.get(groupId);
    return history == null ? 0 : history.latestVersion;
  }

  /** Returns a version that had been seen before {@code nanos}, or 0. */
  long getVersionBefore(int groupId, long nanos) {
    History history = historiesByGroup.get(groupId);
    return history == null ? 0 : history.findVersionBefore(nanos);
  }

  private final class History {
    private final long[] observedNanos = new long[MAX_ENTRY_COUNT];
    private final long[] versions = new long[MAX_ENTRY_COUNT];
    private int entryCount;
    private volatile long latestVersion;

    synchronized void addVersion(long version) {
      if (version <= latestVersion) {
        return;
      }
      if (entryCount == MAX_ENTRY_COUNT) {
        entryCount = 0;
        for (int index = 0; index < MAX_ENTRY_COUNT; index += index < MAX_ENTRY_COUNT / 2 ? 2 : 1) {
          observedNanos[entryCount] = observedNanos[index];
          versions[entryCount++] = versions[index];
        }
      }
      observedNanos[entryCount] = nanoClock.getAsLong();
      versions[entryCount++] = version;
      latestVersion = version;
    }

    synchronized long findVersionBefore(long nanos) {
      int position = Arrays.binarySearch(observedNanos, 0, entryCount, nanos - 1);
      int index = position >= 0 ? position : -position - 2;
      return index < 0 ? 0 : versions[index];
    }
  }
}
