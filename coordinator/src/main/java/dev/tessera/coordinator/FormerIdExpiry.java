package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.metadata.CallRetention;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Removes the former bucket IDs and deleted keys that one leader has seen, on its monotonic clock,
 * for as long as groups remember calls. A wrong wall clock or a new leader therefore cannot remove
 * one early.
 */
final class FormerIdExpiry {
  private static final long PERIOD_MILLIS = CallRetention.MILLIS / 30;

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
    state.deletedKeys().values().stream()
        .filter(key -> key.baseVersion() < expiredVersion)
        .forEach(key -> changes.add(new StateChange.PutDeletedKey(key.id(), null)));
    planExpiredDate(state, expiredVersion).ifPresent(changes::add);
    return changes;
  }

  /** The date of an expired ID still matters if the clocks are set back to before it. */
  private static Optional<StateChange> planExpiredDate(ClusterState state, long expiredVersion) {
    List<FormerBucketId> keptIds =
        state.formerBucketIds().getOrDefault(FormerBucketId.EXPIRED_NAME, List.of());
    long keptMillis = keptIds.isEmpty() ? 0 : keptIds.getFirst().dateMillis();
    return state.formerBucketIds().values().stream()
        .flatMap(List::stream)
        .filter(former -> former.baseVersion() < expiredVersion && former.dateMillis() > keptMillis)
        .max(Comparator.comparingLong(FormerBucketId::dateMillis))
        .map(former ->
            new StateChange.PutFormerIds(
                FormerBucketId.EXPIRED_NAME,
                List.of(new FormerBucketId(former.id(), Long.MAX_VALUE, former.dateMillis()))));
  }

  private long pollExpiredVersion(long nowMillis) {
    long version = 0;
    while (samples.getFirst().timeMillis() <= nowMillis - CallRetention.MILLIS) {
      version = samples.removeFirst().version();
    }
    return version;
  }
}
