package dev.tessera.gateway.metadata.directory;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The versions that a gateway has seen commit, and when. Thread-safe. */
public final class CommittedVersions {
  /** For each group. A history that reaches it loses every other entry of its older half. */
  private static final int MAX_ENTRY_COUNT = 1_024;

  private final LongSupplier nanoClock;

  /** When each version was first seen. */
  private final Map<Integer, History> observationsByGroup = new ConcurrentHashMap<>();

  /** When a request of this gateway that each batch contained was first sent. */
  private final Map<Integer, History> requestsByGroup = new ConcurrentHashMap<>();

  CommittedVersions(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void observeCommit(int groupId, long version) {
    if (version > getLatestVersion(groupId)) {
      observationsByGroup
          .computeIfAbsent(groupId, _ -> new History())
          .addVersion(version, nanoClock.getAsLong());
    }
  }

  /** Records that the batch {@code version} had a request that did not exist at {@code nanos}. */
  public void observeWrite(int groupId, long version, long nanos) {
    observeCommit(groupId, version);
    requestsByGroup.computeIfAbsent(groupId, _ -> new History()).addVersion(version, nanos);
  }

  public long getLatestVersion(int groupId) {
    History history = observationsByGroup.get(groupId);
    return history == null ? 0 : history.latestVersion;
  }

  /** Returns a version that had been seen before {@code nanos}, or 0. */
  public long getVersionBefore(int groupId, long nanos) {
    History history = observationsByGroup.get(groupId);
    return history == null ? 0 : history.findVersionBefore(nanos);
  }

  /** Returns a version whose batch was formed after {@code nanos}, or 0. */
  public long getVersionAfter(int groupId, long nanos) {
    History history = requestsByGroup.get(groupId);
    return history == null ? 0 : history.findVersionAfter(nanos);
  }

  /** Ascending versions with ascending times. Omitting an entry only weakens a lookup's result. */
  private static final class History {
    private final long[] times = new long[MAX_ENTRY_COUNT];
    private final long[] versions = new long[MAX_ENTRY_COUNT];
    private int entryCount;
    private volatile long latestVersion;

    synchronized void addVersion(long version, long nanos) {
      if (version <= latestVersion) {
        return;
      }
      latestVersion = version;
      if (entryCount > 0 && nanos < times[entryCount - 1]) {
        return;
      }
      if (entryCount == MAX_ENTRY_COUNT) {
        entryCount = 0;
        for (int index = 0; index < MAX_ENTRY_COUNT; index += index < MAX_ENTRY_COUNT / 2 ? 2 : 1) {
          times[entryCount] = times[index];
          versions[entryCount++] = versions[index];
        }
      }
      times[entryCount] = nanos;
      versions[entryCount++] = version;
    }

    synchronized long findVersionBefore(long nanos) {
      int position = Arrays.binarySearch(times, 0, entryCount, nanos - 1);
      int index = position >= 0 ? position : -position - 2;
      return index < 0 ? 0 : versions[index];
    }

    synchronized long findVersionAfter(long nanos) {
      int position = Arrays.binarySearch(times, 0, entryCount, nanos + 1);
      int index = position >= 0 ? position : -position - 1;
      return index == entryCount ? 0 : versions[index];
    }
  }
}
