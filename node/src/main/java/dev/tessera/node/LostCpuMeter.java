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

  /** Kernel threads and network helpers may use this share of a process's time on its behalf. */
  private static final double DELEGATED_SYSTEM_SHARE = 0.5;

  /** The CPU time of a process, in the unit of /proc/stat. */
  record ProcessTicks(long user, long system) {
    /** Parses the line of /proc/self/stat, whose second field can contain any character. */
    static ProcessTicks parseLine(String line) {
      String[] fields = line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
      if (fields.length <= STIME_INDEX) {
        throw new IllegalArgumentException("line='" + line + "' has no CPU time");
      }
      return new ProcessTicks(
          Long.parseLong(fields[UTIME_INDEX]), Long.parseLong(fields[STIME_INDEX]));
    }
  }

  // Counted from the field after the name; see proc_pid_stat(5).
  private static final int UTIME_INDEX = 11;
  private static final int STIME_INDEX = 12;

  // The columns are user, nice, system, idle, iowait, irq, softirq and steal; see proc_stat(5).
  private static final int USER_INDEX = 0;
  private static final int SYSTEM_INDEX = 2;
  private static final int IDLE_INDEX = 3;
  private static final int IOWAIT_INDEX = 4;
  private static final int STEAL_INDEX = 7;

  private BitSet lastCores = new BitSet();
  private long[] lastTicks = new long[STEAL_INDEX + 1];
  private ProcessTicks lastProcess = new ProcessTicks(0, 0);
  private double lostShare;
  private double utilization;

  int getPercent() {
    return (int) Math.round(100 * lostShare);
  }

  /** Returns the share of the cores that is not idle, whoever uses it. */
  double getUtilization() {
    return utilization;
  }

  int getIdleCorePercent() {
    return (int) Math.round(100 * (1 - utilization) * lastCores.cardinality());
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
   * @param process the CPU time that this process has used
   */
  void addSample(List<String> statLines, BitSet cores, ProcessTicks process) {
    long[] ticks = sumTicks(statLines, cores);
    long[] deltas = new long[ticks.length];
    // The kernel's iowait can fall.
    Arrays.setAll(deltas, index -> Math.max(0, ticks[index] - lastTicks[index]));
    ProcessTicks own =
        new ProcessTicks(
            process.user() - lastProcess.user(), process.system() - lastProcess.system());
    if (cores.equals(lastCores) && Arrays.stream(deltas).sum() > 0) {
      lostShare += SMOOTHING * (computeLostShare(deltas, own) - lostShare);
      double idleShare =
          (double) (deltas[IDLE_INDEX] + deltas[IOWAIT_INDEX]) / Arrays.stream(deltas).sum();
      utilization += SMOOTHING * (1 - idleShare - utilization);
    }
    lastCores = cores;
    lastTicks = ticks;
    lastProcess = process;
  }

  /** Niced processes yield their cores, and interrupts mostly serve this process. */
  private static double computeLostShare(long[] ticks, ProcessTicks own) {
    double total = (double) Arrays.stream(ticks).sum();
    double demand = total - ticks[IDLE_INDEX] - ticks[IOWAIT_INDEX];
    double stolenShare = ticks[STEAL_INDEX] / Math.max(demand, MIN_DEMAND_SHARE * total);
    double delegatedTicks = DELEGATED_SYSTEM_SHARE * (own.user() + own.system());
    double otherTicks =
        Math.max(0, ticks[USER_INDEX] - own.user())
            + Math.max(0, ticks[SYSTEM_INDEX] - own.system() - delegatedTicks);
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
