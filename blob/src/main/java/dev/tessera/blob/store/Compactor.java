package dev.tessera.blob.store;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Reclaims the space of deleted blobs: copies a segment's live records, then deletes it. Copying
 * competes with clients for the disk, and a segment that is still losing blobs gets cheaper by
 * waiting, so how much garbage is tolerated depends on the free space and on the segment's
 * activity. When it has caught up, it rewrites the segments of the {@link RewriteSchedule}.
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

  /**
   * A deletion can block the disk, so while clients write, it is followed by this multiple of its
   * duration.
   */
  private static final int REMOVAL_PAUSE_FACTOR = 3;

  /** While clients write, an idle segment's copy is followed by this multiple of its duration. */
  private static final int COPY_PAUSE_FACTOR = 1;

  /** Clients count as active for this time after a write. */
  private static final long CLIENT_ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The interval of the {@link RewriteSchedule}'s selections, as a multiple of the idle time. */
  private static final int REWRITE_INTERVAL_FACTOR = 25;

  private final BlobStore store;
  private final BlobIndex index;
  private final LongSupplier clockMillis;
  private final long idleMillis;
  private final SegmentRewriter rewriter;
  private final RewriteSchedule schedule;
  private final Counter reclaimedCounter;

  /** Held during each round, and by the {@link SegmentEraser} for each segment. */
  final ReentrantLock lock = new ReentrantLock(true);

  private final Map<Integer, Observation> observations = new HashMap<>();

  /** A segment's state, and since when it has had it. */
  private record Observation(SegmentState state, long sinceMillis, boolean failed) {}

  /**
   * Creates a compactor.
   *
   * @param idleMillis the time without a change after which a segment is idle
   * @param rewriteBytesPerSecond the rate of the {@link RewriteSchedule}
   */
  public Compactor(
      BlobStore store,
      LongSupplier clockMillis,
      long idleMillis,
      long rewriteBytesPerSecond,
      MeterRegistry metrics) {
    this.store = store;
    this.clockMillis = clockMillis;
    this.idleMillis = idleMillis;
    index = store.getIndex();
    rewriter = new SegmentRewriter(store);
    schedule =
        new RewriteSchedule(
            store,
            rewriteBytesPerSecond,
            REWRITE_INTERVAL_FACTOR * idleMillis,
            clockMillis.getAsLong());
    reclaimedCounter = metrics.counter("tessera.blob.compacted.bytes");
    metrics.gauge("tessera.blob.rewrite.pending.bytes", schedule, RewriteSchedule::getPendingBytes);
  }

  /**
   * Deletes the segments without live records, and compacts those with the fewest. Returns whether
   * to call again at once.
   */
  public boolean compactSegments() throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      return runRound();
    } finally {
      lock.unlock();
    }
  }

  private boolean runRound() throws IOException, InterruptedException {
    index.indexQueuedCommits();
    store.getSpace().refreshUsableBytes();
    long startMillis = clockMillis.getAsLong();
    boolean deletedAny = store.getSpareFiles().deleteUnneededFile(startMillis - idleMillis);
    pauseForClients(startMillis, REMOVAL_PAUSE_FACTOR);
    double maxLiveFraction = computeMaxLiveFraction();
    int copyCount = 0;
    for (SegmentState segment : selectSegments(maxLiveFraction)) {
      boolean canWait = segment.getLiveFraction() > maxLiveFraction;
      deletedAny |= compactSegment(segment, canWait);
      if (segment.liveBytes() > 0 && ++copyCount == MAX_COPIES_PER_ROUND) {
        break;
      }
    }
    SegmentState scheduled =
        copyCount == MAX_COPIES_PER_ROUND ? null : schedule.takeSegment(clockMillis.getAsLong());
    return (scheduled != null && compactSegment(scheduled, true)) || deletedAny;
  }

  private List<SegmentState> selectSegments(double maxLiveFraction) {
    long nowMillis = clockMillis.getAsLong();
    List<SegmentState> selected = new ArrayList<>();
    for (SegmentState segment : index.listSegments()) {
      if (segment.liveBytes() > 0
          && (segment.getGarbageBytes() < MIN_GARBAGE_BYTES
              || segment.getLiveFraction() > MAX_LIVE_FRACTION_WHEN_FULL)) {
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
      // The handover of a removed volume is about to discard the remaining records.
      boolean isDue =
          store.isOfRemovedVolume(segment)
              ? segment.liveBytes() == 0
              : segment.sealed() && !observation.failed();
      if (segment.getLiveFraction() <= limit && (idle || isDue)) {
        selected.add(segment);
      }
    }
    selected.sort(Comparator.comparingDouble(SegmentState::getLiveFraction));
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

  /** Returns whether the segment is gone. A copy that {@code canWait} yields to clients. */
  boolean compactSegment(SegmentState segment, boolean canWait)
      throws IOException, InterruptedException {
    long startMillis = clockMillis.getAsLong();
    if (!rewriter.copyLiveRecords(segment.id())) {
      observations.put(
          segment.id(),
          new Observation(index.getSegment(segment.id()), clockMillis.getAsLong(), true));
      return false;
    }
    pauseForClients(startMillis, canWait ? COPY_PAUSE_FACTOR : 0);
    SegmentState emptySegment = index.getSegment(segment.id());
    startMillis = clockMillis.getAsLong();
    store.removeSegment(emptySegment, startMillis);
    observations.remove(segment.id());
    reclaimedCounter.increment(emptySegment.length());
    pauseForClients(startMillis, REMOVAL_PAUSE_FACTOR);
    return true;
  }

  /** Sleeps for {@code factor} times the time since {@code startMillis}, if clients write. */
  private void pauseForClients(long startMillis, int factor) throws InterruptedException {
    long durationMillis = clockMillis.getAsLong() - startMillis;
    long sinceNanos =
        System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(durationMillis) - CLIENT_ACTIVITY_NANOS;
    if (store.hasClientWritesSince(sinceNanos) && !store.getSpace().isNearlyFull()) {
      Thread.sleep(factor * durationMillis);
    }
  }
}
