package dev.tessera.cli.timing;

import static dev.tessera.cli.timing.MarkdownTable.formatCount;
import static dev.tessera.cli.timing.MarkdownTable.formatShare;

import dev.tessera.cli.timing.Source.Kind;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The tables of the machines' time, and of the work for each request. */
final class ResourceTables {
  /** A Raft log syncs its segment, and then the marker of its durable end. */
  static final int FSYNCS_PER_RAFT_SYNC = 2;

  /** A thread group or label value is shown if it has this share of its sum in some phase. */
  private static final double MIN_SHOWN_SHARE = 0.03;

  private static final int MAX_SHOWN_VALUE_COUNT = 10;

  private final List<PhaseUsage> phases;
  private final MarkdownTable table;

  private ResourceTables(List<PhaseUsage> phases) {
    this.phases = phases;
    table =
        new MarkdownTable(
            List.of("Role", ""), phases.stream().map(phase -> phase.phase().getTitle()).toList());
  }

  static void printMachineTime(List<PhaseUsage> phases, PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            List.of("Phase", "Machines that run"),
            List.of("Count", "User", "Kernel", "Other", "Stolen", "Disk wait", "Idle"));
    for (PhaseUsage phase : phases) {
      phase
          .groupMachines()
          .forEach((roles, machines) ->
              table.addRow(
                  List.of(phase.phase().getTitle(), roles), formatMachineShares(phase, machines)));
    }
    table.print(
        output,
        "The machines' time",
        "Shares of all cores until 90% of the generators had finished. User and kernel are the recorded processes; other is every other process and interrupt.");
  }

  private static List<String> formatMachineShares(PhaseUsage phase, List<Usage> machines) {
    List<String> names = machines.stream().map(machine -> machine.source().machine()).toList();
    List<Usage> processes =
        phase.selectUsages(Kind.PROCESS, source -> names.contains(source.machine()));
    double totalCores = sumCores(machines, machine -> machine.sumCounters("cpu"));
    double user = sumCores(processes, process -> process.sumCounters("user"));
    double kernel = sumCores(processes, process -> process.sumCounters("kernel"));
    double stolen = sumCores(machines, machine -> machine.sumCpuStates("steal"));
    double diskWait = sumCores(machines, machine -> machine.sumCpuStates("iowait"));
    double idle = sumCores(machines, machine -> machine.sumCpuStates("idle"));
    double other = Math.max(0, totalCores - user - kernel - stolen - diskWait - idle);
    return Stream.concat(
            Stream.of(formatCount(machines.size())),
            DoubleStream.of(user, kernel, other, stolen, diskWait, idle)
                .mapToObj(cores -> formatShare(cores / totalCores)))
        .toList();
  }

  private static double sumCores(List<Usage> usages, ToDoubleFunction<Usage> cpuSeconds) {
    return usages.stream()
        .mapToDouble(usage -> cpuSeconds.applyAsDouble(usage) / usage.seconds())
        .sum();
  }

  static void printCpuTime(List<PhaseUsage> phases, PrintWriter output) {
    ResourceTables tables = new ResourceTables(phases);
    for (String role : tables.listRoles()) {
      tables.addCounters(role, "total", Kind.PROCESS, 1e6, "user", "kernel");
      tables.addCounters(role, "in the kernel", Kind.PROCESS, 1e6, "kernel");
      tables.addLabelValues(role, "threads ", Kind.PROCESS, 1e6, "thread", "group");
      tables.addCounters(role, "waiting for a core, besides", Kind.PROCESS, 1e6, "runQueue");
    }
    tables.table.print(
        output,
        "CPU time per request",
        "Microseconds, summed over the processes of a role. The kernel's time is part of the total and of each thread group.");
  }

  static void printCounts(List<PhaseUsage> phases, PrintWriter output) {
    ResourceTables tables = new ResourceTables(phases);
    for (String role : tables.listRoles()) {
      tables.addCounters(role, "RPC calls", Kind.METRICS, 1, "tessera_rpc_calls_total");
      tables.addLabelValues(
          role, "calls of ", Kind.METRICS, 1, "tessera_rpc_calls_total", "method");
      tables.addCounters(role, "RPC flushes", Kind.METRICS, 1, "tessera_rpc_flushes_total");
      tables.addLabelValues(
          role, "forwarded: ", Kind.METRICS, 1, "tessera_pool_forwarded_tasks_total", "kind");
      tables.addLabelValues(
          role, "owner bypassed: ", Kind.METRICS, 1, "tessera_pool_bypassed_tasks_total", "reason");
      tables.addCounters(role, "batches", Kind.METRICS, 1, "tessera_batch_batches_total");
      tables.addCounters(role, "items in batches", Kind.METRICS, 1, "tessera_batch_items_total");
      tables.addCounters(
          role, "Raft entries, on all replicas", Kind.METRICS, 1, "tessera_raft_entries_total");
      tables.addCounters(
          role,
          "fsyncs of Raft logs",
          Kind.METRICS,
          FSYNCS_PER_RAFT_SYNC,
          "tessera_raft_log_sync_seconds_count");
      tables.addCounters(
          role, "fsyncs of blob logs", Kind.METRICS, 1, "tessera_blob_commits_total");
      tables.addCounters(role, "thread wake-ups", Kind.PROCESS, 1, "wakeUps");
      tables.addCounters(
          role, "allocated bytes", Kind.METRICS, 1, "jvm_gc_memory_allocated_bytes_total");
    }
    phases.stream()
        .flatMap(phase -> phase.groupMachines().keySet().stream())
        .distinct()
        .forEach(roles -> {
          tables.addSegments(roles, "TCP segments sent", "OutSegs");
          tables.addSegments(roles, "TCP segments received", "InSegs");
          tables.addSegments(roles, "TCP segments retransmitted", "RetransSegs");
        });
    tables.table.print(
        output,
        "Counts per request",
        "A row is left out if its servers lack the metric or it rounds to 0. TCP segments are those of whole machines, with loopback.");
  }

  private Set<String> listRoles() {
    return phases.stream()
        .flatMap(phase -> phase.listRoles(_ -> true).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void addCounters(String role, String title, Kind kind, double factor, String... names) {
    addRow(
        role,
        title,
        phases.stream()
            .map(phase ->
                factor
                    * phase.sumPerRequest(
                        kind,
                        source -> source.role().equals(role),
                        usage -> usage.sumCounters(names)))
            .toList());
  }

  private void addLabelValues(
      String role, String titleStart, Kind kind, double factor, String name, String label) {
    List<Map<String, Double>> sumsByPhase =
        phases.stream()
            .map(phase ->
                phase.groupPerRequest(kind, source -> source.role().equals(role), name, label))
            .toList();
    Map<String, Double> highestShares = new TreeMap<>();
    for (Map<String, Double> sums : sumsByPhase) {
      double total = sums.values().stream().mapToDouble(Double::doubleValue).sum();
      if (total > 0 && Double.isFinite(total)) {
        sums.forEach((value, sum) -> highestShares.merge(value, sum / total, Math::max));
      }
    }
    highestShares.entrySet().stream()
        .filter(share -> share.getValue() >= MIN_SHOWN_SHARE)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(MAX_SHOWN_VALUE_COUNT)
        .map(Map.Entry::getKey)
        .forEach(value ->
            addRow(
                role,
                titleStart + value,
                sumsByPhase.stream().map(sums -> factor * sums.getOrDefault(value, 0.0)).toList()));
  }

  private void addSegments(String roles, String title, String name) {
    addRow(
        roles,
        title,
        phases.stream()
            .map(phase ->
                phase.groupMachines().getOrDefault(roles, List.of()).stream()
                    .mapToDouble(machine -> machine.sumCounters(name) / machine.requestCount())
                    .sum())
            .toList());
  }

  private void addRow(String role, String title, List<Double> values) {
    if (values.stream().anyMatch(value -> value >= 0.0005)) {
      table.addRow(List.of(role, title), values.stream().map(MarkdownTable::formatNumber).toList());
    }
  }
}
