package dev.tessera.cli.timing;

import static dev.tessera.cli.timing.MarkdownTable.formatNumber;
import static dev.tessera.cli.timing.MarkdownTable.formatShare;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Shows the load of the busiest block device, because a saturated one leaves the cores idle. */
final class DiskTable {
  private record Device(Usage machine, String name) {
    double getRate(String counter) {
      return machine.groupCounter(counter, "device", Map.of()).getOrDefault(name, 0.0)
          / machine.seconds();
    }
  }

  private DiskTable() {}

  static void print(List<PhaseUsage> phases, PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            List.of("Phase", "Machines that run"),
            List.of("Busy", "MB/s written", "MB/s read", "Writes/s", "ms per write"));
    for (PhaseUsage phase : phases) {
      phase
          .groupMachines()
          .forEach((roles, machines) ->
              machines.stream()
                  .flatMap(machine ->
                      machine.groupCounter("diskBusy", "device", Map.of()).keySet().stream()
                          .map(name -> new Device(machine, name)))
                  .filter(device -> device.getRate("diskWrites") > 0)
                  .max(Comparator.comparingDouble(device -> device.getRate("diskBusy")))
                  .ifPresent(device ->
                      table.addRow(List.of(phase.phase().getTitle(), roles), formatLoad(device))));
    }
    table.print(
        output,
        "The busiest disk",
        "Busy is the share of the time with a request in flight. A disk that serves requests in parallel can take more load at 100%.");
  }

  private static List<String> formatLoad(Device device) {
    return List.of(
        formatShare(device.getRate("diskBusy")),
        formatNumber(device.getRate("diskWrittenBytes") / 1e6),
        formatNumber(device.getRate("diskReadBytes") / 1e6),
        formatNumber(device.getRate("diskWrites")),
        formatNumber(1e3 * device.getRate("diskWriteTime") / device.getRate("diskWrites")));
  }
}
