package dev.tessera.metadata.leader;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides which range a group should give away, and to whom. It has no state and does no I/O. */
final class MovePlanner {
  /** About half of what one group sustains on fast nodes. A second busy group costs two cores. */
  static final int BUSY_WRITES_PER_SECOND = 50_000;

  /** On slower nodes a group is busy at a lower rate, which shows as queueing in its leader. */
  static final int MIN_SATURATED_WRITES_PER_SECOND = 5_000;

  static final long SATURATED_WRITE_MILLIS = 30;

  /**
   * Below this, queueing means that the nodes are overloaded, and a second group there adds load.
   */
  static final int MIN_COLOCATED_SPLIT_WRITES_PER_SECOND = 35_000;

  /** Sizes are balanced only when they differ by this much. */
  static final long MIN_SIZE_GAP_BYTES = 1L << 30;

  static final long MAX_MERGED_BYTES = 16L << 20;
  private static final double MIN_MOVED_SHARE = 0.25;
  private static final double MAX_MOVED_SHARE = 0.65;

  private MovePlanner() {}

  /**
   * Returns the ranges that took a useful share of the writes in every window. The split key comes
   * from the oldest window, so ascending names, whose writes would all follow the range, yield
   * none.
   */
  static List<KeyRange> findLoadSplits(EpochRecord record, List<LoadMeter.Window> windows) {
    if (!windows.stream().allMatch(MovePlanner::isBusy)) {
      return List.of();
    }
    List<ObjectKey> oldestSample = windows.getFirst().writtenKeys();
    List<KeyRange> candidates = new ArrayList<>();
    for (OwnedRange owned : record.ranges()) {
      KeyRange range = owned.range();
      candidates.add(range);
      List<ObjectKey> keys = oldestSample.stream().filter(range::contains).toList();
      if (!keys.isEmpty()) {
        ObjectKey median = keys.get(keys.size() / 2);
        candidates.add(new KeyRange(range.start(), median));
        candidates.add(new KeyRange(median, range.end()));
      }
    }
    return candidates.stream()
        .filter(range -> windows.stream().allMatch(window -> hasUsefulShare(range, window)))
        .toList();
  }

  /**
   * Returns a group that would still carry less than the source does now: the least loaded of those
   * that share the fewest nodes with it.
   */
  static Optional<GroupStatus> findLoadDestination(
      EpochRecord source, int writesPerSecond, List<GroupStatus> peers) {
    return peers.stream()
        .filter(
            peer -> !peer.moving() && peer.writesPerSecond() < writesPerSecond * MIN_MOVED_SHARE)
        .filter(peer ->
            writesPerSecond >= MIN_COLOCATED_SPLIT_WRITES_PER_SECOND
                || Collections.disjoint(source.fenceSet(), peer.record().fenceSet()))
        .min(
            Comparator.<GroupStatus>comparingLong(peer -> countSharedNodes(source, peer.record()))
                .thenComparingInt(GroupStatus::writesPerSecond));
  }

  /** Returns the smallest group, if it is much smaller than the source and not busy. */
  static Optional<GroupStatus> findSizeDestination(long sizeBytes, List<GroupStatus> peers) {
    long maxSizeBytes = sizeBytes - Math.max(MIN_SIZE_GAP_BYTES, sizeBytes / 3);
    return peers.stream()
        .filter(peer ->
            !peer.moving()
                && peer.sizeBytes() < maxSizeBytes
                && peer.writesPerSecond() < BUSY_WRITES_PER_SECOND / 2)
        .min(Comparator.comparingLong(GroupStatus::sizeBytes));
  }

  /** Returns the ranges that start at a split inside a bucket, and had no sampled write. */
  static List<KeyRange> findColdRanges(EpochRecord record, List<LoadMeter.Window> windows) {
    return record.ranges().stream()
        .map(OwnedRange::range)
        .filter(range ->
            range.start().bytes().length > ObjectKey.BUCKET_ID_LENGTH
                && windows.stream()
                    .allMatch(window -> window.writtenKeys().stream().noneMatch(range::contains)))
        .toList();
  }

  /** Returns the owner of the preceding range. Merging in one direction only cannot oscillate. */
  static Optional<GroupStatus> findMergeDestination(KeyRange range, List<GroupStatus> peers) {
    return peers.stream()
        .filter(peer ->
            !peer.moving()
                && peer.record().ranges().stream()
                    .anyMatch(owned -> owned.range().end().equals(range.start())))
        .findAny();
  }

  private static boolean isBusy(LoadMeter.Window window) {
    return window.writesPerSecond()
        >= (window.writeMillis() >= SATURATED_WRITE_MILLIS
            ? MIN_SATURATED_WRITES_PER_SECOND
            : BUSY_WRITES_PER_SECOND);
  }

  private static long countSharedNodes(EpochRecord first, EpochRecord second) {
    return first.fenceSet().stream().filter(second.fenceSet()::contains).count()
        + (first.leader().equals(second.leader()) ? 1 : 0)
        + (first.witness().node().equals(second.witness().node()) ? 1 : 0);
  }

  private static boolean hasUsefulShare(KeyRange range, LoadMeter.Window window) {
    double share =
        (double) window.writtenKeys().stream().filter(range::contains).count()
            / window.writtenKeys().size();
    return share >= MIN_MOVED_SHARE && share <= MAX_MOVED_SHARE;
  }
}
