package dev.tessera.metadata.leader.write;

import java.util.Arrays;

/**
 * Upper bounds on the first versions of the writes that have passed a {@link WriteFence}, by hash.
 * A set-associative table: the bound is exact for a hash that it holds, and otherwise the highest
 * version that the hash's set has evicted.
 */
final class FirstVersionTable {
  private static final int SET_COUNT = 1 << 14;
  private static final int ENTRIES_PER_SET = 8;

  private final int[] hashes = new int[SET_COUNT * ENTRIES_PER_SET];
  private final long[] versions = new long[SET_COUNT * ENTRIES_PER_SET];
  private final long[] evictedVersions = new long[SET_COUNT];

  /** The writes before {@code openVersion} are unknown, so no bound is below it. */
  FirstVersionTable(long openVersion) {
    Arrays.fill(evictedVersions, openVersion);
  }

  long getVersion(int hash) {
    int index = findEntry(hash);
    return hashes[index] == hash && versions[index] != 0
        ? versions[index]
        : evictedVersions[index / ENTRIES_PER_SET];
  }

  void raiseVersion(int hash, long version) {
    long raisedVersion = Math.max(version, getVersion(hash));
    int index = findEntry(hash);
    if (hashes[index] != hash) {
      int set = index / ENTRIES_PER_SET;
      evictedVersions[set] = Math.max(evictedVersions[set], versions[index]);
      hashes[index] = hash;
    }
    versions[index] = raisedVersion;
  }

  /** Returns the entry of {@code hash}, or else the one with the lowest version in its set. */
  private int findEntry(int hash) {
    int start = (hash & (SET_COUNT - 1)) * ENTRIES_PER_SET;
    int oldest = start;
    for (int index = start; index < start + ENTRIES_PER_SET; index++) {
      if (hashes[index] == hash) {
        return index;
      }
      oldest = versions[index] < versions[oldest] ? index : oldest;
    }
    return oldest;
  }
}
