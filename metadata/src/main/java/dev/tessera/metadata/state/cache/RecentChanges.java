package dev.tessera.metadata.state.cache;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the batches after {@code sinceVersion} have changed the objects below one prefix.
 *
 * @param intervals in the order of their versions. The first may stand for many batches.
 */
record RecentChanges(long sinceVersion, List<Interval> intervals) {
  static final Codec<RecentChanges> CODEC = Codec.of(RecentChanges.class);

  /** Bounds the work for a batch. */
  static final int MAX_INTERVAL_COUNT = 16;

  /** No batch up to {@code version} has changed a key outside [{@code first}, {@code last}]. */
  record Interval(long version, ObjectKey first, ObjectKey last) {
    Interval merge(Interval other) {
      return new Interval(
          Math.max(version, other.version),
          other.first.isBefore(first) ? other.first : first,
          last.isBefore(other.last) ? other.last : last);
    }
  }

  /** The oldest intervals merge, so that ascending names never invalidate the earlier pages. */
  RecentChanges addBatch(long version, List<EncodedPage.Change> changes) {
    List<Interval> added = new ArrayList<>(intervals);
    added.add(
        changes.stream()
            .map(change -> new Interval(version, change.key(), change.key()))
            .reduce(Interval::merge)
            .orElseThrow());
    if (added.size() > MAX_INTERVAL_COUNT) {
      Interval oldest = added.removeFirst();
      added.set(0, oldest.merge(added.getFirst()));
    }
    return new RecentChanges(sinceVersion, added);
  }

  /** Returns whether no key in [{@code first}, {@code last}] has changed after {@code version}. */
  boolean isUnchanged(long version, ObjectKey first, ObjectKey last) {
    if (version < sinceVersion) {
      return false;
    }
    for (Interval interval : intervals) {
      if (interval.version > version
          && !interval.last.isBefore(first)
          && !last.isBefore(interval.first)) {
        return false;
      }
    }
    return true;
  }
}
