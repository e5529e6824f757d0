package dev.tessera.gateway.metadata.directory;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The time on which two independent clocks agree: those of the storage nodes in two zones, or one
 * of them and an earlier agreement that the monotonic clock has continued. The gateway's own wall
 * clock has no vote, because a storage node on its machine would repeat its error.
 */
public final class StorageClocks {
  private static final long MAX_SAMPLE_AGE_MILLIS = 10_000;
  private static final long TOLERANCE_MILLIS = 500;

  /** Above the difference between two clocks of a cluster whose status is healthy. */
  private static final long MAX_DISAGREEMENT_MILLIS = 5_000;

  /** The bounds of a node's clock minus the scheduler's clock. */
  private record Offset(long lowerMillis, long upperMillis) {
    static Offset computeMedian(List<Offset> offsets) {
      long[] lower = offsets.stream().mapToLong(Offset::lowerMillis).sorted().toArray();
      long[] upper = offsets.stream().mapToLong(Offset::upperMillis).sorted().toArray();
      return new Offset(lower[(lower.length - 1) / 2], upper[upper.length / 2]);
    }

    long getWidthMillis() {
      return upperMillis - lowerMillis;
    }

    boolean isAheadOf(Offset other) {
      return lowerMillis - other.upperMillis > MAX_DISAGREEMENT_MILLIS;
    }

    boolean agreesWith(Offset other) {
      return !isAheadOf(other) && !other.isAheadOf(this);
    }
  }

  /** The offsets of a storage node's two clocks, as measured at {@code timeMillis}. */
  private record Sample(
      String zone, Offset offset, @Nullable Offset monotonicOffset, long timeMillis) {
    /** Returns false if the node's time has not jumped ahead, or only its wall clock has. */
    boolean suggestsSuspension(Sample previous) {
      return offset.isAheadOf(previous.offset)
          && (monotonicOffset == null
              || previous.monotonicOffset == null
              || !monotonicOffset.agreesWith(previous.monotonicOffset));
    }
  }

  private final Scheduler scheduler;
  private final Runnable pollAllNodes;
  private final Map<String, Sample> samples = new HashMap<>();

  /** The last offset on which two zones agreed. */
  private @Nullable Offset lastAgreed;

  /** Null unless a recent sample confirms {@link #lastAgreed}. */
  private volatile @Nullable Offset confirmed;

  private volatile boolean sampledTwoZones;

  StorageClocks(Scheduler scheduler, Runnable pollAllNodes) {
    this.scheduler = scheduler;
    this.pollAllNodes = pollAllNodes;
  }

  /**
   * Records the response to a call that started at {@code startMillis} on the scheduler.
   *
   * @param monotonicMillis 0 if the node does not report it
   */
  void addSample(
      String address, String zone, long wallClockMillis, long monotonicMillis, long startMillis) {
    long nowMillis = scheduler.getMillis();
    Offset offset = new Offset(wallClockMillis - nowMillis, wallClockMillis - startMillis);
    samples.values().removeIf(sample -> nowMillis - sample.timeMillis() > MAX_SAMPLE_AGE_MILLIS);
    Offset monotonicOffset =
        monotonicMillis == 0
            ? null
            : new Offset(monotonicMillis - nowMillis, monotonicMillis - startMillis);
    Sample latest = new Sample(zone, offset, monotonicOffset, nowMillis);
    Sample previous = samples.get(address);
    if (previous != null && latest.suggestsSuspension(previous)) {
      // This machine may have been suspended, and then every earlier offset is too low.
      samples.clear();
      lastAgreed = null;
      pollAllNodes.run();
    }
    if (offset.getWidthMillis() <= MAX_DISAGREEMENT_MILLIS) {
      samples.put(address, latest);
    }
    updateAgreement();
  }

  /** Returns whether two zones have ever responded, whatever their clocks said. */
  boolean hasSampledTwoZones() {
    return sampledTwoZones;
  }

  /**
   * Returns {@code localMillis} unless it is outvoted, or nothing if no two clocks agree. Callable
   * from any thread.
   */
  public OptionalLong correctTime(long localMillis) {
    Offset offset = confirmed;
    if (offset == null) {
      return OptionalLong.empty();
    }
    long nowMillis = scheduler.getMillis();
    long agreedMillis =
        Math.clamp(localMillis, nowMillis + offset.lowerMillis(), nowMillis + offset.upperMillis());
    return OptionalLong.of(
        Math.abs(agreedMillis - localMillis) > TOLERANCE_MILLIS ? agreedMillis : localMillis);
  }

  private void updateAgreement() {
    List<Offset> zoneOffsets =
        samples.values().stream()
            .collect(groupingBy(Sample::zone, mapping(Sample::offset, toList())))
            .values()
            .stream()
            .map(Offset::computeMedian)
            .toList();
    Offset earlier = lastAgreed;
    boolean isConfirmed =
        earlier != null
            && samples.values().stream().anyMatch(sample -> sample.offset().agreesWith(earlier));
    if (zoneOffsets.size() >= 2) {
      Offset median = Offset.computeMedian(zoneOffsets);
      // An imprecise agreement does not replace one that is still confirmed.
      if (median.getWidthMillis() <= (isConfirmed ? TOLERANCE_MILLIS : MAX_DISAGREEMENT_MILLIS)) {
        lastAgreed = median;
        isConfirmed = true;
      }
    }
    confirmed = isConfirmed ? lastAgreed : null;
    if (zoneOffsets.size() >= 2) {
      sampledTwoZones = true;
    }
  }
}
