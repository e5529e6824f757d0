package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Removes the former bucket IDs that one leader has seen, on its monotonic clock, for as long as
 * groups remember calls. A wrong wall clock or a new leader therefore cannot remove one early.
 */
final class FormerIdExpiry {
  private static final long PERIOD_MILLIS = 70_000;

  /** The state had {@code version} at {@code timeMillis}. */
  private record Sample(long version, long timeMillis) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  List<StateChange> planRemovals(ClusterState state, long nowMillis) {
    if (!samples.isEmpty() && nowMillis < samples.getLast().timeMillis() + PERIOD_MILLIS) {
      return List.of();
    }
    samples.add(new Sample(state.version(), nowMillis));
    long expiredVersion = pollExpiredVersion(nowMillis);
    List<StateChange> changes = new ArrayList<>();
    state
        .formerBucketIds()
        .forEach((name, ids) -> {
          List<FormerBucketId> recentIds =
              ids.stream().filter(former -> former.baseVersion() >= expiredVersion).toList();
          if (recentIds.size() < ids.size()) {
            changes.add(new StateChange.PutFormerIds(name, recentIds));
          }
        });
    return changes;
  }

  private long pollExpiredVersion(long nowMillis) {
    long version = 0;
    while (samples.getFirst().timeMillis()
        <= nowMillis - WriteRequest.Invocation.RETENTION_MILLIS) {
      version = samples.removeFirst().version();
    }
    return version;
  }
}
