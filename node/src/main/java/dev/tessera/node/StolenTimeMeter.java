package dev.tessera.node;

import dev.tessera.rpc.Scheduler;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures how much of the CPU time that this machine needs its hypervisor gives to others. */
final class StolenTimeMeter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StolenTimeMeter.class);
  private static final Path STAT_FILE = Path.of("/proc/stat");
  private static final long PERIOD_MILLIS = 1_000;
  private static final double SMOOTHING = 0.3;

  /** A lower demand counts as this share of all cores, so that an idle machine is never slow. */
  private static final double MIN_DEMAND_SHARE = 0.25;

  // The columns are user, nice, system, idle, iowait, irq, softirq and steal; see proc_stat(5).
  private static final int IDLE_INDEX = 3;
  private static final int IOWAIT_INDEX = 4;
  private static final int STEAL_INDEX = 7;

  private long[] lastTicks = new long[0];
  private volatile double stolenShare;

  /** Callable from any thread. */
  int getPercent() {
    return (int) Math.round(100 * stolenShare);
  }

  /** Samples until a read fails. The file is in memory, so a read does not block. */
  void startSampling(Scheduler scheduler) {
    try (BufferedReader reader = Files.newBufferedReader(STAT_FILE)) {
      addSample(Objects.requireNonNullElse(reader.readLine(), ""));
      scheduler.schedule(PERIOD_MILLIS, () -> startSampling(scheduler));
    } catch (IOException | IllegalArgumentException failure) {
      stolenShare = 0;
      LOGGER.info(
          "The stolen CPU time is unknown, because of file={}: {}", STAT_FILE, failure.toString());
    }
  }

  /** {@code line} is the first one of the file. */
  void addSample(String line) {
    long[] ticks =
        Arrays.stream(line.split(" +"))
            .skip(1)
            .limit(STEAL_INDEX + 1)
            .mapToLong(Long::parseLong)
            .toArray();
    if (ticks.length <= STEAL_INDEX) {
      throw new IllegalArgumentException("line='" + line + "' has no stolen time");
    }
    long[] deltas = new long[lastTicks.length];
    // The kernel's iowait can fall.
    Arrays.setAll(deltas, index -> Math.max(0, ticks[index] - lastTicks[index]));
    lastTicks = ticks;
    long total = Arrays.stream(deltas).sum();
    if (total > 0) {
      long demand = total - deltas[IDLE_INDEX] - deltas[IOWAIT_INDEX];
      double share = deltas[STEAL_INDEX] / Math.max((double) demand, MIN_DEMAND_SHARE * total);
      double previousShare = stolenShare;
      stolenShare = previousShare + SMOOTHING * (share - previousShare);
    }
  }
}
