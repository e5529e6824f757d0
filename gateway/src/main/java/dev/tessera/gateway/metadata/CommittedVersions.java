package dev.tessera.gateway.metadata;

import dev.tessera.rpc.Scheduler;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The highest versions that a gateway has seen commit, now and in the recent past. Thread-safe. */
final class CommittedVersions {
  /** A write on a connection that has been idle for longer needs a probe. */
  private static final long HISTORY_MILLIS = 60_000;

  private final Map<Integer, Long> versionsByGroup = new ConcurrentHashMap<>();
  private final NavigableMap<Long, Map<Integer, Long>> samplesByMillis =
      new ConcurrentSkipListMap<>();

  void observeCommit(int groupId, long version) {
    versionsByGroup.merge(groupId, version, Math::max);
  }

  long getLatestVersion(int groupId) {
    return versionsByGroup.getOrDefault(groupId, 0L);
  }

  /** Returns a version that had been seen before {@code millis}, or 0. */
  long getVersionBefore(int groupId, long millis) {
    Map.Entry<Long, Map<Integer, Long>> sample = samplesByMillis.lowerEntry(millis);
    return sample == null ? 0 : sample.getValue().getOrDefault(groupId, 0L);
  }

  void takeSample(Scheduler clock) {
    Map<Integer, Long> sample = Map.copyOf(versionsByGroup);
    long nowMillis = clock.getMillis(); // After the copy, so no version is newer than its time.
    samplesByMillis.put(nowMillis, sample);
    samplesByMillis.headMap(nowMillis - HISTORY_MILLIS).clear();
  }
}
