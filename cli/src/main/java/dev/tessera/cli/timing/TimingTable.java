package dev.tessera.cli.timing;

import static dev.tessera.cli.timing.MarkdownTable.formatCount;
import static dev.tessera.cli.timing.MarkdownTable.formatNumber;
import static dev.tessera.cli.timing.MarkdownTable.formatShare;

import dev.tessera.cli.timing.Source.Kind;
import dev.tessera.loadtest.driver.TrafficReport;
import dev.tessera.loadtest.driver.TrafficReport.OperationReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints where the time of a benchmark went, as Markdown. */
public final class TimingTable {
  private static final int READ_ROUND_TRIP_COUNT = 2;
  private static final int WRITE_ROUND_TRIP_COUNT = 5;
  private static final int WRITE_FSYNC_COUNT = 2;

  private final List<PhaseUsage> phases;
  private final List<PhaseUsage> loads;
  private final Limits limits;
  private final MarkdownTable results;

  private TimingTable(List<PhaseUsage> phases, Limits limits) {
    this.phases = phases;
    this.limits = limits;
    loads = phases.stream().filter(phase -> phase.phase().isLoad()).toList();
    results =
        new MarkdownTable(
            List.of("", "Limit, and how it is counted"),
            loads.stream().map(load -> load.phase().getTitle()).toList());
  }

  /** Reads every report and recording below {@code directories}. */
  public static void print(List<Path> directories, Limits limits, PrintWriter output)
      throws IOException {
    List<PhaseUsage> phases = Recording.readPhases(directories);
    TimingTable table = new TimingTable(phases, limits);
    table.printResults(output);
    table.printPhases(output);
    List<PhaseUsage> sampled = phases.stream().filter(phase -> !phase.usages().isEmpty()).toList();
    ResourceTables.printMachineTime(sampled, output);
    DiskTable.print(sampled, output);
    ResourceTables.printCpuTime(sampled, output);
    StageTable.print(sampled, output);
    ResourceTables.printCounts(sampled, output);
    SlowNodeTable.print(sampled, output);
    output.flush();
  }

  private void printResults(PrintWriter output) {
    if (!loads.isEmpty()) {
      addResults();
    }
    results.print(
        output, "Result", "Latencies are the clients', over the requests of all generators.");
  }

  private void addResults() {
    addResult("Requests/s", describeRateLimit(), load -> formatCount(load.phase().computeRate()));
    addResult(
        "Server CPU time per request, us",
        formatNumber(limits.serverCpuMicros()) + ": the roofline",
        load ->
            formatNumber(
                1e6
                    * load.sumPerRequest(
                        Kind.PROCESS,
                        Source::isServer,
                        usage -> usage.sumCounters("user", "kernel"))));
    addResult(
        "Read p50; p99, ms",
        formatNumber(READ_ROUND_TRIP_COUNT * limits.roundTripMillis())
            + ": "
            + READ_ROUND_TRIP_COUNT
            + " round trips",
        load -> formatLatencies(load.phase(), TrafficReport::reads));
    addResult(
        "Write p50; p99, ms",
        describeWriteLimit(),
        load -> formatLatencies(load.phase(), TrafficReport::writes));
    addResult(
        "Failed; unsent; 503s",
        "",
        load ->
            Stream.<ToDoubleFunction<TrafficReport>>of(
                    TrafficReport::failed, TrafficReport::unsent, TrafficReport::responses503)
                .map(figure -> formatCount(load.phase().sumTraffic(figure)))
                .collect(Collectors.joining("; ")));
    addResult("Metadata hit rate", "", load -> formatHitRate(load, "tessera_cache_"));
    addResult("Blob hit rate", "", load -> formatHitRate(load, "tessera_blob_cache_"));
  }

  private void addResult(String name, String limit, Function<PhaseUsage, String> figure) {
    results.addRow(List.of(name, limit), loads.stream().map(figure).toList());
  }

  private String describeRateLimit() {
    PhaseUsage load = loads.getFirst();
    Set<String> serverMachines =
        load.selectUsages(Kind.PROCESS, Source::isServer).stream()
            .map(usage -> usage.source().machine())
            .collect(Collectors.toSet());
    long coreCount =
        load
            .selectUsages(Kind.MACHINE, source -> serverMachines.contains(source.machine()))
            .stream()
            .mapToLong(machine -> Math.round(machine.sumCounters("cpu") / machine.seconds()))
            .sum();
    if (coreCount == 0) {
      return "No server was recorded";
    }
    boolean sharesCores =
        load.phase().parts().stream().anyMatch(part -> serverMachines.contains(part.machine()));
    double micros = limits.serverCpuMicros() + (sharesCores ? limits.generatorCpuMicros() : 0);
    double cpuLimit = coreCount * 1e6 / micros;
    int gatewayCount =
        load.selectUsages(Kind.PROCESS, source -> source.role().equals("gateway")).size();
    double networkLimit = gatewayCount * limits.gatewayRate();
    return networkLimit > 0 && networkLimit < cpuLimit
        ? "%s: %d gateways at %s/s"
            .formatted(formatCount(networkLimit), gatewayCount, formatCount(limits.gatewayRate()))
        : "%s: %d cores at %s us%s"
            .formatted(
                formatCount(cpuLimit),
                coreCount,
                formatNumber(micros),
                sharesCores ? ", with the generator" : "");
  }

  private String describeWriteLimit() {
    double fsyncMillis =
        loads.stream()
            .mapToDouble(load ->
                1e3
                    * load.sumMetrics("tessera_raft_log_sync_seconds_sum")
                    / load.sumMetrics("tessera_raft_log_sync_seconds_count"))
            .map(syncMillis -> syncMillis / ResourceTables.FSYNCS_PER_RAFT_SYNC)
            .filter(Double::isFinite)
            .min()
            .orElse(Double.NaN);
    return "%s: %d round trips, and %d fsyncs of %s ms"
        .formatted(
            formatNumber(
                WRITE_ROUND_TRIP_COUNT * limits.roundTripMillis()
                    + WRITE_FSYNC_COUNT * fsyncMillis),
            WRITE_ROUND_TRIP_COUNT,
            WRITE_FSYNC_COUNT,
            formatNumber(fsyncMillis));
  }

  private static String formatLatencies(
      Phase phase, Function<TrafficReport, OperationReport> kind) {
    return formatNumber(phase.computeLatencyMillis(kind, 50))
        + "; "
        + formatNumber(phase.computeLatencyMillis(kind, 99));
  }

  private static String formatHitRate(PhaseUsage load, String prefix) {
    return formatShare(
        load.sumMetrics(prefix + "hits_total")
            / load.sumMetrics(prefix + "hits_total", prefix + "misses_total"));
  }

  private void printPhases(PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            List.of("Phase", "Last generator"),
            List.of("Generators", "Requests", "Violations", "Last start", "Half", "90%", "Last"));
    for (PhaseUsage usage : phases) {
      Phase phase = usage.phase();
      Phase.Part last =
          phase.parts().stream()
              .max(Comparator.comparingLong(part -> part.report().computeEndEpochMillis()))
              .orElseThrow();
      long lastStartMillis =
          phase.parts().stream()
              .mapToLong(part -> part.report().startEpochMillis())
              .max()
              .orElseThrow();
      Stream<String> counts =
          Stream.of(
              formatCount(phase.parts().size()),
              formatCount(phase.sumTraffic(TrafficReport::succeeded)),
              formatCount(
                  (double)
                      phase.parts().stream()
                          .mapToLong(part -> part.report().findings().countViolations())
                          .sum()));
      Stream<String> times =
          Stream.of(
                  lastStartMillis,
                  phase.getFinishMillis(0.5),
                  phase.getFinishMillis(Phase.MOST_GENERATORS),
                  phase.getFinishMillis(1))
              .map(millis ->
                  String.format(Locale.ROOT, "%.1f", (millis - phase.getStartMillis()) / 1e3));
      table.addRow(
          List.of(phase.getTitle(), last.machine()), Stream.concat(counts, times).toList());
    }
    table.print(
        output,
        "Phases",
        "Seconds from the first generator's start until the last start, and until half, 90% and all had finished.");
  }
}
