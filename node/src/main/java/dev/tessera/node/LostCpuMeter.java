package dev.tessera.node;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Computes how much of the time of a process's cores the hypervisor and other processes take. */
final class LostCpuMeter {
  private static final double SMOOTHING = 0.5;

  /** A lower demand counts as this share of the cores, so that an idle machine loses nothing. */
  private static final double MIN_DEMAND_SHARE = 0.25;

  // Other processes count not at all below the first utilization, and fully above the second.
  private static final double UNCONTENDED_UTILIZATION = 0.5;
  private static final double CONTENDED_UTILIZATION = 0.9;

  /** The unit of /proc/stat on every architecture that the JDK supports. */
  private static final long NANOS_PER_TICK = 10_000_000;

  // The columns are user, nice, system, idle, iowait, irq, softirq and steal; see proc_stat(5).
  private static final int USER_INDEX = 0;
  private static final int SYSTEM_INDEX = 2;
  private static final int IDLE_INDEX = 3;
  private static final int IOWAIT_INDEX = 4;
  private static final int STEAL_INDEX = 7;

  private BitSet lastCores = new BitSet();
  private long[] lastTicks = new long[STEAL_INDEX + 1];
  private long lastProcessNanos;
  private double lostShare;

  int getPercent() {
    return (int) Math.round(100 * lostShare);
  }

  /** Parses a list such as {@code 0-3,8}. */
  static BitSet parseCores(String coreList) {
    BitSet cores = new BitSet();
    for (String range : coreList.strip().split(",", -1)) {
      String[] bounds = range.split("-", -1);
      cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
    }
    return cores;
  }

  /**
   * Adds the time since the last sample, unless {@code cores} has changed.
   *
   * @param statLines the lines of /proc/stat
   * @param processNanos the CPU time that this process has used
   */
  void addSample(List<String> statLines, BitSet cores, long processNanos) {
    long[] ticks = sumTicks(statLines, cores);
    long[] deltas = new long[ticks.length];
    // The kernel's iowait can fall.
    Arrays.setAll(deltas, index -> Math.max(0, ticks[index] - lastTicks[index]));
    double processTicks = (double) (processNanos - lastProcessNanos) / NANOS_PER_TICK;
    if (cores.equals(lastCores) && Arrays.stream(deltas).sum() > 0) {
      lostShare += SMOOTHING * (computeLostShare(deltas, processTicks) - lostShare);
    }
    lastCores = cores;
    lastTicks = ticks;
    lastProcessNanos = processNanos;
  }

  /** Niced processes yield their cores, and interrupts mostly serve this process. */
  private static double computeLostShare(long[] ticks, double processTicks) {
    double total = (double) Arrays.stream(ticks).sum();
    double demand = total - ticks[IDLE_INDEX] - ticks[IOWAIT_INDEX];
    double stolenShare = ticks[STEAL_INDEX] / Math.max(demand, MIN_DEMAND_SHARE * total);
    double otherTicks = Math.max(0, ticks[USER_INDEX] + ticks[SYSTEM_INDEX] - processTicks);
    double contention =
        Math.clamp(
            (demand / total - UNCONTENDED_UTILIZATION)
                / (CONTENDED_UTILIZATION - UNCONTENDED_UTILIZATION),
            0,
            1);
    double competingShare = contention * otherTicks / Math.max(1, total - ticks[STEAL_INDEX]);
    return 1 - (1 - stolenShare) * (1 - competingShare);
  }

  private static long[] sumTicks(List<String> statLines, BitSet cores) {
    long[] ticks = new long[STEAL_INDEX + 1];
    for (String line : statLines) {
      if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
        continue;
      }
      String[] columns = line.split(" +", -1);
      if (columns.length <= ticks.length) {
        throw new IllegalArgumentException("line='" + line + "' has no stolen time");
      }
      if (cores.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
        Arrays.setAll(ticks, index -> ticks[index] + Long.parseLong(columns[index + 1]));
      }
    }
    return ticks;
  }
}
