package dev.tessera.cli.timing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads a machine's counters from the proc file system. */
final class ProcFiles {
  /** USER_HZ is 100 on the architectures that Tessera supports. */
  static final double SECONDS_PER_TICK = 0.01;

  private static final int SECTOR_BYTES = 512;
  private static final List<String> CPU_STATES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");
  private static final Set<String> TCP_COUNTERS = Set.of("InSegs", "OutSegs", "RetransSegs");
  private static final Pattern SPACES = Pattern.compile("\\s+");

  private ProcFiles() {}

  /**
   * Returns the seconds of all cores in each state of proc_stat(5), the TCP segments, and the load
   * of each block device.
   */
  static Map<String, Double> readMachineCounters(Path procDirectory) throws IOException {
    Map<String, Double> counters = new TreeMap<>();
    String[] ticks = splitFields(Files.readAllLines(procDirectory.resolve("stat")).getFirst());
    for (int index = 0; index < CPU_STATES.size(); index++) {
      counters.put(
          "cpu{state=\"" + CPU_STATES.get(index) + "\"}",
          Long.parseLong(ticks[index + 1]) * SECONDS_PER_TICK);
    }
    List<String[]> tcpRows =
        Files.readAllLines(procDirectory.resolve("net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(ProcFiles::splitFields)
            .toList();
    for (int index = 0; index < tcpRows.getFirst().length; index++) {
      if (TCP_COUNTERS.contains(tcpRows.getFirst()[index])) {
        counters.put(tcpRows.getFirst()[index], Double.parseDouble(tcpRows.getLast()[index]));
      }
    }
    Files.readAllLines(procDirectory.resolve("diskstats"))
        .forEach(line -> addDiskCounters(splitFields(line), counters));
    return counters;
  }

  /** The kernel's admin-guide/iostats describes the {@code fields}. Times become seconds. */
  private static void addDiskCounters(String[] fields, Map<String, Double> counters) {
    double writeCount = Double.parseDouble(fields[7]);
    if (writeCount > 0) {
      String label = "{device=\"" + fields[2] + "\"}";
      counters.put("diskReadBytes" + label, Double.parseDouble(fields[5]) * SECTOR_BYTES);
      counters.put("diskWrites" + label, writeCount);
      counters.put("diskWrittenBytes" + label, Double.parseDouble(fields[9]) * SECTOR_BYTES);
      counters.put("diskWriteTime" + label, Double.parseDouble(fields[10]) / 1e3);
      counters.put("diskBusy" + label, Double.parseDouble(fields[12]) / 1e3);
    }
  }

  static String[] splitFields(String line) {
    return SPACES.split(line.strip(), -1);
  }
}
