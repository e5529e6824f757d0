package dev.tessera.loadtest.bench;

import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.TrafficReport;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Collectors;

/** Prints a {@link BenchReport} as text. */
public final class ReportPrinter {
  private final PrintWriter output;

  public ReportPrinter(PrintWriter output) {
    this.output = output;
  }

  public void print(BenchReport report) {
    for (PhaseReport phase : report.phases()) {
      if (phase.name().equals(Session.PRELOAD_PHASE)
          || phase.name().equals(Session.SESSIONS_PHASE)
          || phase.name().startsWith(Session.VERIFY_PHASE_PREFIX)) {
        output.printf(
            Locale.ROOT,
            "%n%s of %s: %,d requests in %.1f s (%,.0f/s)%n",
            phase.name(),
            phase.traffic().getFirst().name(),
            phase.countSucceeded(),
            phase.seconds(),
            phase.requestsPerSecond());
      } else {
        printMeasuredPhase(phase);
      }
      printFindings(phase.findings());
    }
    printSummary(report);
    output.printf(Locale.ROOT, "%nViolations: %,d%n", report.violations());
    if (report.error() != null) {
      output.println("Incomplete: " + report.error());
    }
    output.flush();
  }

  /** Prints one line for each load phase. Its numbers have no separators, for scripts. */
  private void printSummary(BenchReport report) {
    String separator = System.lineSeparator();
    for (PhaseReport phase : report.phases()) {
      if (Session.isTimedPhase(phase.name())) {
        TrafficReport traffic = phase.traffic().getFirst();
        Double efficiency = phase.requestsPerServerCpuSecond();
        output.printf(
            Locale.ROOT,
            "%s%s%s: %.0f requests/s, %sread p99 %.2f ms, write p99 %.2f ms%n",
            separator,
            traffic.offeredRate() == 0
                ? "Closed loop"
                : String.format(Locale.ROOT, "At %.0f/s", traffic.offeredRate()),
            phase.name().equals(Session.CONTROL_PHASE) ? ", control" : "",
            phase.requestsPerSecond(),
            efficiency == null
                ? ""
                : String.format(Locale.ROOT, "%.1f us of server CPU, ", 1e6 / efficiency),
            traffic.reads().p99Millis(),
            traffic.writes().p99Millis());
        if (phase.traffic().size() > 1) {
          phase.traffic().forEach(this::printTrafficSummary);
        }
        separator = "";
      }
    }
  }

  private void printTrafficSummary(TrafficReport traffic) {
    output.printf(
        Locale.ROOT,
        "  %s: %.0f requests/s, %.2f%% accepted, %d 503s, read p99 %.2f ms, write p99 %.2f ms%n",
        traffic.name(),
        traffic.requestsPerSecond(),
        traffic.acceptedShare() * 100,
        traffic.responses503(),
        traffic.reads().p99Millis(),
        traffic.writes().p99Millis());
  }

  private void printMeasuredPhase(PhaseReport phase) {
    output.printf(
        Locale.ROOT,
        "%n%s: %,.0f requests/s for %.1f s%n",
        phase.name(),
        phase.requestsPerSecond(),
        phase.seconds());
    if (phase.requestsPerServerCpuSecond() != null) {
      output.printf(
          Locale.ROOT,
          "  %,.0f requests per server CPU-second%n",
          phase.requestsPerServerCpuSecond());
      output.printf(
          Locale.ROOT,
          "  server cores: %s%n",
          phase.serverCpuSeconds().entrySet().stream()
              .map(entry ->
                  String.format(
                      Locale.ROOT, "%s %.2f", entry.getKey(), entry.getValue() / phase.seconds()))
              .collect(Collectors.joining(", ")));
    }
    output.printf(
        Locale.ROOT,
        "  generator cores: %.2f (%.1f us per request)%n",
        phase.generatorCpuSeconds() / phase.seconds(),
        phase.generatorCpuSeconds() * 1e6 / Math.max(1, phase.countSucceeded()));
    if (phase.cacheHitRate() != null) {
      output.printf(Locale.ROOT, "  cache hit rate: %.1f%%%n", phase.cacheHitRate() * 100);
    }
    phase.traffic().forEach(this::printTraffic);
  }

  private void printTraffic(TrafficReport traffic) {
    output.printf(
        Locale.ROOT,
        "%n  %s (%s, %,d connections): %,.0f requests/s, %.2f%% accepted%n",
        traffic.name(),
        traffic.offeredRate() == 0
            ? "closed loop"
            : String.format(Locale.ROOT, "%,.0f/s offered", traffic.offeredRate()),
        traffic.connections(),
        traffic.requestsPerSecond(),
        traffic.acceptedShare() * 100);
    output.printf(
        Locale.ROOT,
        "  longest outage %,.0f ms; %,d failed, %,d unsent, %,d 503s%n",
        traffic.longestOutageMillis(),
        traffic.failed(),
        traffic.unsent(),
        traffic.responses503());
    if (traffic.readSendDelayP99Millis() > 0) {
      output.printf(
          Locale.ROOT,
          "  p99 of the reads' wait in the generator: %.2f ms%n",
          traffic.readSendDelayP99Millis());
    }
    if (traffic.tlsHandshakes() > 0) {
      output.printf(
          Locale.ROOT,
          "  %,d TLS handshakes, %.1f%% resumed%n",
          traffic.tlsHandshakes(),
          100.0 * traffic.resumedTlsHandshakes() / traffic.tlsHandshakes());
    }
    if (!traffic.failedAttempts().isEmpty()) {
      output.println("  failed attempts: " + traffic.failedAttempts());
    }
    output.printf(
        "  %-16s %10s %10s %8s %8s %8s %8s %8s %8s %7s%n",
        "operation",
        "requests/s",
        "objects/s",
        "MB/s",
        "p50 ms",
        "p90 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "failed");
    traffic
        .operations()
        .forEach((name, operation) ->
            output.printf(
                Locale.ROOT,
                "  %-16s %,10.0f %,10.0f %8.1f %8.2f %8.2f %8.2f %8.2f %8.1f %7d%n",
                name,
                operation.requestsPerSecond(),
                operation.objectsPerSecond(),
                operation.megabytesPerSecond(),
                operation.p50Millis(),
                operation.p90Millis(),
                operation.p99Millis(),
                operation.p999Millis(),
                operation.maxMillis(),
                operation.failed()));
  }

  private void printFindings(Findings.Summary findings) {
    findings
        .counts()
        .forEach((anomaly, count) -> output.printf(Locale.ROOT, "  %s: %,d%n", anomaly, count));
    for (Findings.Finding finding : findings.examples()) {
      output.printf(
          "    %s %s %s: %s%n",
          Instant.ofEpochMilli(finding.epochMillis()),
          finding.anomaly(),
          finding.key(),
          finding.description());
    }
  }
}
