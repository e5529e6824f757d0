package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.cluster.StateChange;
import java.util.ArrayList;
import java.util.List;

/**
 * Removes the former bucket IDs that one leader has seen for a whole period of its monotonic clock.
 * A wrong wall clock or a new leader therefore cannot remove one early.
 */
final class FormerIdExpiry {
  /** Longer than a group's retention of retries. */
  private static final long PERIOD_MILLIS = 70_000;

  private long periodEndMillis = Long.MIN_VALUE;
  private long periodStartVersion;

  List<StateChange> planRemovals(ClusterState state, long nowMillis) {
    if (nowMillis < periodEndMillis) {
      return List.of();
    }
    List<StateChange> changes = new ArrayList<>();
    state
        .formerBucketIds()
        .forEach((name, ids) -> {
          List<FormerBucketId> recentIds =
              ids.stream().filter(former -> former.baseVersion() >= periodStartVersion).toList();
          if (recentIds.size() < ids.size()) {
            changes.add(new StateChange.PutFormerIds(name, recentIds));
          }
        });
    periodEndMillis = nowMillis + PERIOD_MILLIS;
    periodStartVersion = state.version();
    return changes;
  }
}
