package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ErasureState;

/**
 * The coordinator's settings.
 *
 * @param groupCount metadata groups for every three storage nodes, and so replicas for each node
 * @param replaceAfterMillis how long a storage node may be down before its replicas are replaced
 * @param expectedStorageCount storage nodes that must run before the cluster forms. The groups of
 *     these nodes divide the key space; later groups start empty.
 * @param erasureDeadlineMillis see {@link ErasureState}
 */
public record CoordinatorSettings(
    int groupCount, long replaceAfterMillis, int expectedStorageCount, long erasureDeadlineMillis) {
  public static final CoordinatorSettings DEFAULTS = new CoordinatorSettings(3, 300_000, 3);

  private static final int MAX_GROUP_COUNT = 64;

  public CoordinatorSettings(int groupCount, long replaceAfterMillis, int expectedStorageCount) {
    this(
        groupCount,
        replaceAfterMillis,
        expectedStorageCount,
        ErasureState.INITIAL.deadlineMillis());
  }

  public CoordinatorSettings {
    if (groupCount < 1 || groupCount > MAX_GROUP_COUNT) {
      throw new IllegalArgumentException(
          "groupCount=%d is outside [1, %d]".formatted(groupCount, MAX_GROUP_COUNT));
    }
    if (replaceAfterMillis < 1) {
      throw new IllegalArgumentException(
          "replaceAfterMillis=%d is not positive".formatted(replaceAfterMillis));
    }
  }
}
