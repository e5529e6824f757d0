package dev.tessera.gateway.metadata;

import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The storage nodes' wall clocks, which outvote a wrong clock of this gateway. */
final class StorageClocks {
  private static final long MAX_ROUND_TRIP_MILLIS = 250;
  private static final long MAX_SAMPLE_AGE_MILLIS = 10_000;
  private static final long TOLERANCE_MILLIS = 500;

  /** A wall clock minus the scheduler's clock, as measured at {@code timeMillis}. */
  private record Sample(long offsetMillis, long timeMillis) {}

  /** The lower and the upper median of the offsets. */
  private record Medians(long lowerMillis, long upperMillis) {}

  private final Scheduler scheduler;
  private final Map<String, Sample> samples = new HashMap<>();
  private volatile @Nullable Medians medians;

  StorageClocks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Records the response to a call that started at {@code startMillis} on the scheduler. */
  void addSample(String address, long wallClockMillis, long startMillis) {
    long nowMillis = scheduler.getMillis();
    if (nowMillis - startMillis <= MAX_ROUND_TRIP_MILLIS) {
      samples.put(address, new Sample(wallClockMillis - nowMillis, nowMillis));
    }
    samples.values().removeIf(sample -> nowMillis - sample.timeMillis() > MAX_SAMPLE_AGE_MILLIS);
    long[] offsets = samples.values().stream().mapToLong(Sample::offsetMillis).sorted().toArray();
    medians =
        offsets.length < 2
            ? null
            : new Medians(offsets[(offsets.length - 1) / 2], offsets[offsets.length / 2]);
  }

  /** Returns {@code localMillis} unless it is outvoted. Callable from any thread. */
  long correctTime(long localMillis) {
    Medians current = medians;
    if (current == null) {
      return localMillis;
    }
    long nowMillis = scheduler.getMillis();
    long medianMillis =
        Math.clamp(
            localMillis, nowMillis + current.lowerMillis(), nowMillis + current.upperMillis());
    return Math.abs(medianMillis - localMillis) > TOLERANCE_MILLIS ? medianMillis : localMillis;
  }
}
