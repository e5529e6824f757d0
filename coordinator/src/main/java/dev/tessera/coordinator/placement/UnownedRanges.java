package dev.tessera.coordinator.placement;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Detects keys whose only owner a resume has lost. One view does not show that, because the reports
 * of two leaders can both lack a range that moves between them. Not thread-safe.
 */
public final class UnownedRanges {
  /** Exceeds the age of a live node's report, and the duration of a handoff. */
  static final int MIN_VIEW_COUNT = 10;

  /** The ranges that had no owner in any of the last {@link #viewCount} views. */
  private List<KeyRange> ranges = List.of();

  private int viewCount;

  /**
   * Returns whether some key has had no owner in {@link #MIN_VIEW_COUNT} consecutive views, up to
   * {@code view}. Call it at most once a second.
   */
  public boolean recordView(ClusterView view) {
    List<KeyRange> current = view.getMap().followsResume() ? listRanges(view) : null;
    if (current == null) {
      current = List.of();
    }
    ranges = KeyRange.subtractAll(ranges, KeyRange.subtractAll(ranges, current));
    if (ranges.isEmpty()) {
      ranges = current;
      viewCount = 0;
    }
    viewCount = Math.min(viewCount + 1, MIN_VIEW_COUNT);
    return viewCount == MIN_VIEW_COUNT;
  }

  /** Returns the ranges that no group of the map owns, or null while a group has no leader. */
  static @Nullable List<KeyRange> listRanges(ClusterView view) {
    List<KeyRange> ownedRanges = new ArrayList<>();
    for (GroupPlacement group : view.getMap().groups()) {
      GroupStatus status = view.findLeaderReport(group.id());
      if (status == null) {
        return null;
      }
      status.record().ranges().stream().map(OwnedRange::range).forEach(ownedRanges::add);
    }
    return KeyRange.subtractAll(List.of(KeyRange.ALL), ownedRanges);
  }
}
