package dev.tessera.cli.timing;

import static dev.tessera.cli.timing.MarkdownTable.formatNumber;
import static dev.tessera.cli.timing.MarkdownTable.formatShare;

import dev.tessera.cli.timing.Source.Kind;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The slowest processes of each role, and how they differ from the role's median. */
final class SlowNodeTable {
  private static final int MAX_SHOWN_NODE_COUNT = 3;

  /** A node is shown besides the slowest one if its figure is this many times the median. */
  private static final double SLOW_RATIO = 1.3;

  private static final double MORE_WORK_RATIO = 1.3;

  /** A share of time is a cause if it exceeds the role's median by this much. */
  private static final double MIN_EXCESS_SHARE = 0.05;

  private static final double MAX_SAMPLE_GAP_SECONDS = 2.5;

  /**
   * One process during a phase.
   *
   * @param figure the role's measure of slowness
   * @param workRate the role's units of work per second
   */
  private record Node(
      Source source, double figure, double workRate, double pauseShare, double gapSeconds) {}

  private final PhaseUsage phase;
  private final MarkdownTable table;

  private SlowNodeTable(PhaseUsage phase, MarkdownTable table) {
    this.phase = phase;
    this.table = table;
  }

  static void print(List<PhaseUsage> phases, PrintWriter output) {
    MarkdownTable table =
        new MarkdownTable(
            List.of("Phase", "Process", "Likely cause", "Measure"),
            List.of(
                "Value", "Median", "Work / median", "Stolen", "Disk wait", "Idle", "GC pauses"));
    for (PhaseUsage phase : phases) {
      SlowNodeTable rows = new SlowNodeTable(phase, table);
      rows.addServers(
          "gateway",
          "mean request, ms",
          "tessera_s3_requests_seconds",
          "tessera_s3_requests_seconds_count");
      rows.addServers(
          "storage",
          "mean log sync, ms",
          "tessera_raft_log_sync_seconds",
          "tessera_leader_reads_total",
          "tessera_leader_writes_total",
          "tessera_blob_reads_total",
          "tessera_blob_writes_total");
      rows.addWitnesses();
      rows.addGenerators();
    }
    table.print(
        output,
        "The slowest processes",
        "The slowest of each role, and those at 1.3 times the median or with missing samples. Stolen, disk wait and idle are shares of the process's machine.");
  }

  private void addServers(String role, String measure, String timer, String... workCounters) {
    addNodes(
        measure,
        listServers(
            role,
            metrics ->
                1e3 * metrics.sumCounters(timer + "_sum") / metrics.sumCounters(timer + "_count"),
            workCounters));
  }

  private void addWitnesses() {
    ToDoubleFunction<Usage> busyCores =
        metrics -> {
          Usage process = phase.usages().get(metrics.source().withKind(Kind.PROCESS));
          return process == null
              ? Double.NaN
              : process.sumCounters("user", "kernel") / process.seconds();
        };
    addNodes("busy cores", listServers("witness", busyCores, "tessera_witness_validations_total"));
  }

  private List<Node> listServers(
      String role, ToDoubleFunction<Usage> figure, String... workCounters) {
    return phase.selectUsages(Kind.METRICS, source -> source.role().equals(role)).stream()
        .map(metrics ->
            new Node(
                metrics.source(),
                figure.applyAsDouble(metrics),
                metrics.sumCounters(workCounters) / metrics.seconds(),
                metrics.sumCounters("jvm_gc_pause_seconds_sum") / metrics.seconds(),
                metrics.longestGapSeconds()))
        .toList();
  }

  private void addGenerators() {
    boolean isLoad = phase.phase().isLoad();
    addNodes(
        isLoad ? "read p99, ms" : "duration, s",
        phase.phase().parts().stream()
            .map(part ->
                new Node(
                    new Source(
                        part.machine(), Kind.PROCESS, Source.GENERATOR_ROLE, part.generator()),
                    isLoad
                        ? part.report().traffic().getFirst().reads().p99Millis()
                        : part.report().seconds(),
                    part.report().countSucceeded(),
                    Double.NaN,
                    0))
            .toList());
  }

  private void addNodes(String measure, List<Node> nodes) {
    if (nodes.size() < 2) {
      return;
    }
    double median = computeMedian(nodes, Node::figure);
    List<Node> slowestFirst =
        nodes.stream()
            .filter(node -> Double.isFinite(node.figure) || hasGap(node))
            .sorted(
                Comparator.comparing(SlowNodeTable::hasGap)
                    .thenComparingDouble(Node::figure)
                    .reversed())
            .limit(MAX_SHOWN_NODE_COUNT)
            .toList();
    for (Node node : slowestFirst) {
      if (node.equals(slowestFirst.getFirst())
          || hasGap(node)
          || node.figure >= SLOW_RATIO * median) {
        table.addRow(
            List.of(
                phase.phase().getTitle(),
                node.source.machine() + " " + node.source.name(),
                findCause(node, nodes),
                measure),
            List.of(
                formatNumber(node.figure),
                formatNumber(median),
                formatNumber(node.workRate / computeMedian(nodes, Node::workRate)),
                formatShare(getMachineShare(node, "steal")),
                formatShare(getMachineShare(node, "iowait")),
                formatShare(getMachineShare(node, "idle")),
                formatShare(node.pauseShare)));
      }
    }
  }

  private static boolean hasGap(Node node) {
    return node.gapSeconds > MAX_SAMPLE_GAP_SECONDS;
  }

  private String findCause(Node node, List<Node> nodes) {
    if (hasGap(node)) {
      return "a fault: no metrics for " + formatNumber(node.gapSeconds) + " s";
    } else if (!(node.figure >= SLOW_RATIO * computeMedian(nodes, Node::figure))) {
      return "none: near the median";
    } else if (exceedsMedian(node, nodes, other -> getMachineShare(other, "steal"))) {
      return "a slower machine: stolen time";
    } else if (node.workRate >= MORE_WORK_RATIO * computeMedian(nodes, Node::workRate)) {
      return "more work";
    } else if (exceedsMedian(node, nodes, other -> getMachineShare(other, "iowait"))) {
      return "a slower disk";
    } else if (exceedsMedian(node, nodes, Node::pauseShare)) {
      return "GC pauses";
    }
    return exceedsMedian(node, nodes, other -> 1 - getMachineShare(other, "idle"))
        ? "a busier machine"
        : "no local cause: waiting for others";
  }

  private static boolean exceedsMedian(Node node, List<Node> nodes, ToDoubleFunction<Node> share) {
    return share.applyAsDouble(node) >= computeMedian(nodes, share) + MIN_EXCESS_SHARE;
  }

  private double getMachineShare(Node node, String state) {
    Usage machine = phase.usages().get(node.source.withKind(Kind.MACHINE));
    return machine == null ? Double.NaN : machine.sumCpuStates(state) / machine.sumCounters("cpu");
  }

  /** Returns the lower median of the finite values, or NaN. */
  private static double computeMedian(List<Node> nodes, ToDoubleFunction<Node> figure) {
    double[] values =
        nodes.stream().mapToDouble(figure).filter(Double::isFinite).sorted().toArray();
    return values.length == 0 ? Double.NaN : values[(values.length - 1) / 2];
  }
}
