package dev.tessera.blob.store;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the segments that are rewritten for their layout, whatever their garbage, at a limited
 * rate: shared ones, those without an intact footer, and the short ones of a volume. That migrates
 * the segments of earlier releases too. For the compactor's thread.
 */
final class RewriteSchedule {
  /** A segment of less than {@code segmentBytes} divided by this is short. */
  private static final int SHORT_SEGMENT_DIVISOR = 8;

  /** Unused time counts up to this limit, so that the compactor's pauses do not lower the rate. */
  private static final long MAX_BURST_MILLIS = 1_000;

  private final BlobStore store;
  private final long bytesPerSecond;
  private final long selectionIntervalMillis;
  private final Queue<Integer> selectedIds = new ArrayDeque<>();
  private long nextSelectionMillis;
  private long nextRewriteMillis;

  /** The highest ID at the last selection. Newer segments may still lose most of their blobs. */
  private int maxEligibleId;

  private volatile long pendingBytes;

  RewriteSchedule(
      BlobStore store, long bytesPerSecond, long selectionIntervalMillis, long nowMillis) {
    this.store = store;
    this.bytesPerSecond = bytesPerSecond;
    this.selectionIntervalMillis = selectionIntervalMillis;
    nextSelectionMillis = nowMillis + selectionIntervalMillis;
    nextRewriteMillis = nowMillis;
    maxEligibleId = store.getLastSegmentId();
  }

  /** Returns about how many live bytes the selected segments hold. Thread-safe. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns the segment to rewrite now, if the rate allows one. */
  @Nullable SegmentState takeSegment(long nowMillis) {
    if (!store.usesVolumeSegments()) {
      return null;
    }
    if (nowMillis >= nextSelectionMillis) {
      selectSegments();
      nextSelectionMillis = nowMillis + selectionIntervalMillis;
    }
    while (nowMillis >= nextRewriteMillis
        && !store.getSpace().isNearlyFull()
        && !selectedIds.isEmpty()) {
      SegmentState segment = store.getIndex().getSegment(selectedIds.remove());
      pendingBytes = selectedIds.isEmpty() ? 0 : Math.max(0, pendingBytes - segment.liveBytes());
      // Compaction may have removed the segment since the selection.
      if (segment.sealed()) {
        nextRewriteMillis =
            Math.max(nextRewriteMillis, nowMillis - MAX_BURST_MILLIS)
                + TimeUnit.SECONDS.toMillis(segment.length()) / bytesPerSecond;
        return segment;
      }
    }
    return null;
  }

  private void selectSegments() {
    BlobIndex index = store.getIndex();
    Map<Integer, Long> shortCountsByVolumeId =
        index.listSegments().stream()
            .filter(this::isShort)
            .collect(Collectors.groupingBy(SegmentState::volumeId, Collectors.counting()));
    List<SegmentState> selected =
        index.listSegments().stream()
            .filter(segment -> segment.sealed() && segment.id() <= maxEligibleId)
            .filter(segment ->
                segment.volumeId() == SegmentState.SHARED
                    || segment.footerLength() == 0
                    || store.getCorruptFooterIds().contains(segment.id())
                    || (isShort(segment)
                        && shortCountsByVolumeId.getOrDefault(segment.volumeId(), 0L) > 1))
            .sorted(Comparator.comparingDouble(SegmentState::getLiveFraction))
            .toList();
    selectedIds.clear();
    selected.forEach(segment -> selectedIds.add(segment.id()));
    pendingBytes = selected.stream().mapToLong(SegmentState::liveBytes).sum();
    maxEligibleId = store.getLastSegmentId();
  }

  private boolean isShort(SegmentState segment) {
    return segment.sealed() && segment.length() < store.getSegmentBytes() / SHORT_SEGMENT_DIVISOR;
  }
}
