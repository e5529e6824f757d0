package dev.tessera.blob.store;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Reclaims the space of deleted blobs: copies a segment's live records, then deletes it. Copying
 * competes with clients for the disk, and a segment that is still losing blobs gets cheaper by
 * waiting, so how much garbage is tolerated depends on the free space and on the segment's
 * activity.
 */
public final class Compactor {
  /** The fractions of a segment that may be live for it to be compacted. */
  private static final double MAX_LIVE_FRACTION_WHEN_EMPTY = 0.05;

  private static final double MAX_LIVE_FRACTION_UNDER_PRESSURE = 0.6;
  private static final double MAX_LIVE_FRACTION_WHEN_IDLE = 0.75;
  private static final double MAX_LIVE_FRACTION_WHEN_FULL = 0.95;

  /** Less than this could be the padding of the copy, which would then be compacted again. */
  private static final int MIN_GARBAGE_BYTES = 64 << 10;

  /** Bounds the age of the selection, because other segments may have emptied meanwhile. */
  private static final int MAX_COPIES_PER_ROUND = 4;

  /** A deletion can block the disk, so a pause of this multiple of its duration follows each. */
  private static final int REMOVAL_PAUSE_FACTOR = 3;

  private final BlobStore store;
  private final BlobIndex index;
  private final LongSupplier clockMillis;
  private final long idleMillis;
  private final SegmentReader reader;
  private final Counter reclaimedCounter;
  private final Map<Integer, Observation> observations = new HashMap<>();

  /** A segment's state, and since when it has had it. */
  private record Observation(SegmentState state, long sinceMillis, boolean failed) {}

  /** Creates a compactor for which a segment is idle after {@code idleMillis} without a change. */
  public Compactor(
      BlobStore store, LongSupplier clockMillis, long idleMillis, MeterRegistry metrics) {
    this.store = store;
    this.clockMillis = clockMillis;
    this.idleMillis = idleMillis;
    index = store.getIndex();
    reader = new SegmentReader(store);
    reclaimedCounter = metrics.counter("tessera.blob.compacted.bytes");
  }

  /**
   * Deletes the segments without live records, and compacts those with the fewest. Returns whether
   * to call again at once; a segment that is compacted only because it is idle can wait.
   */
  public boolean compactSegments() throws IOException, InterruptedException {
    index.indexQueuedCommits();
    store.getSpace().refreshUsableBytes();
    store.getSpareFiles().deleteUnneededFile(clockMillis.getAsLong() - idleMillis);
    double maxLiveFraction = computeMaxLiveFraction();
    boolean deletedAny = false;
    int copyCount = 0;
    for (SegmentState segment : selectSegments(maxLiveFraction)) {
      deletedAny |= compactSegment(segment.id());
      if (getLiveFraction(segment) > maxLiveFraction) {
        return false;
      }
      if (segment.liveBytes() > 0 && ++copyCount == MAX_COPIES_PER_ROUND) {
        break;
      }
    }
    return deletedAny;
  }

  private List<SegmentState> selectSegments(double maxLiveFraction) {
    long nowMillis = clockMillis.getAsLong();
    List<SegmentState> selected = new ArrayList<>();
    for (SegmentState segment : index.listSegments()) {
      int garbageBytes = segment.length() - segment.liveBytes();
      if (segment.liveBytes() > 0
          && (garbageBytes < MIN_GARBAGE_BYTES
              || getLiveFraction(segment) > MAX_LIVE_FRACTION_WHEN_FULL)) {
        continue;
      }
      Observation observation = observations.get(segment.id());
      if (observation == null || !observation.state().equals(segment)) {
        observation = new Observation(segment, nowMillis, false);
        observations.put(segment.id(), observation);
      }
      boolean idle = nowMillis - observation.sinceMillis() >= idleMillis;
      double limit =
          idle ? Math.max(maxLiveFraction, MAX_LIVE_FRACTION_WHEN_IDLE) : maxLiveFraction;
      if (getLiveFraction(segment) <= limit
          && (idle || (segment.sealed() && !observation.failed()))) {
        selected.add(segment);
      }
    }
    selected.sort(Comparator.comparingDouble(Compactor::getLiveFraction));
    return selected;
  }

  private double computeMaxLiveFraction() {
    if (store.getSpace().isNearlyFull()) {
      return MAX_LIVE_FRACTION_WHEN_FULL;
    }
    long garbageBytes = index.getDiskBytes() - index.computeLiveBytes();
    return Math.clamp(
        (double) garbageBytes / Math.max(1, store.getSpace().getFreeBytes()),
        MAX_LIVE_FRACTION_WHEN_EMPTY,
        MAX_LIVE_FRACTION_UNDER_PRESSURE);
  }

  private static double getLiveFraction(SegmentState segment) {
    return (double) segment.liveBytes() / Math.max(1, segment.length());
  }

  private boolean compactSegment(int segmentId) throws IOException, InterruptedException {
    store.sealSegment(segmentId);
    if (index.getSegment(segmentId).liveBytes() > 0) {
      copyLiveRecords(segmentId);
    }
    SegmentState segment = index.getSegment(segmentId);
    if (segment.liveBytes() > 0) {
      // The disk is full, or a corrupt record awaits its repair.
      observations.put(segmentId, new Observation(segment, clockMillis.getAsLong(), true));
      return false;
    }
    removeSegment(segment);
    observations.remove(segmentId);
    reclaimedCounter.increment(segment.length());
    return true;
  }

  private void removeSegment(SegmentState segment) throws IOException, InterruptedException {
    long startMillis = clockMillis.getAsLong();
    store.removeSegment(segment, startMillis);
    if (!store.getSpace().isNearlyFull()) {
      Thread.sleep(REMOVAL_PAUSE_FACTOR * (clockMillis.getAsLong() - startMillis));
    }
  }

  private void copyLiveRecords(int segmentId) throws InterruptedException {
    reader.readSegment(
        segmentId,
        (records, _) -> records.isEmpty() || store.getCopyLog().appendEntries(records).join());
    index.indexQueuedCommits();
  }
}
