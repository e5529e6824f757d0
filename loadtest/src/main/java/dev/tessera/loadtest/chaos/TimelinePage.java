package dev.tessera.loadtest.chaos;

import static dev.tessera.loadtest.chaos.ChaosReport.format;

import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.driver.PhaseReport;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Renders a {@link ChaosReport} as one HTML page without scripts or external resources. */
public final class TimelinePage {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
      <title>Tessera chaos run</title>
      <style>
      body { font: 15px/1.4 system-ui, sans-serif; color: #1f2933; max-width: 1200px; margin: 2em auto; padding: 0 1em }
      h2 { font-size: 1.1em; margin: 1.6em 0 .3em }
      table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
      th, td { text-align: left; padding: .3em .8em .3em 0; border-bottom: 1px solid #e4e7eb }
      td:nth-child(-n+2) { white-space: nowrap }
      svg text { font-size: 12px; fill: #52606d }
      polyline { fill: none; stroke: currentColor; stroke-width: 1.5; stroke-linejoin: round }
      small span { margin-left: 1em }
      .grid { stroke: #0002 }
      .main { color: #1565c0 } .tail { color: #b26a00 } .worst, .FAIL { color: #c62828 } .PASS { color: #1b7a3d }
      .fault { fill: #fbdcdc; background: #fbdcdc } .recovery { fill: #fdf3cf; background: #fdf3cf }
      </style>
      <h1>Tessera chaos run</h1>
      """;

  private TimelinePage() {}

  public static String render(ChaosReport report) {
    StringBuilder html = new StringBuilder(HEAD);
    String error = report.bench().error();
    if (error != null) {
      html.append("<p class='FAIL'>Incomplete: ").append(escapeHtml(error)).append("</p>");
    }
    html.append("<table>").append(formatRow("th", "Promise", "Result", "Evidence"));
    for (PromiseResult result : report.verdicts()) {
      html.append(
          format(
              "<tr><td>%s<td class='%s'><b>%s</b><td>%s",
              result.promise(),
              result.outcome(),
              result.outcome().name().replace('_', ' '),
              escapeHtml(result.evidence())));
    }
    html.append("</table>");
    report
        .bench()
        .findPhase(Session.LOAD_PHASE)
        .ifPresent(load -> appendCharts(html, load, report.faults()));
    appendFaults(html, report.faults());
    if (report.rangeMoves() > 0) {
      html.append("<p>Range moves completed: ").append(report.rangeMoves()).append("</p>");
    }
    appendFindings(html, report.bench().phases());
    return html.append("</html>\n").toString();
  }

  private static void appendCharts(StringBuilder html, PhaseReport load, List<FaultReport> faults) {
    TimelineChart chart = new TimelineChart(load.traffic().getFirst().timeline(), faults);
    html.append(
            "<h2>Requests per second <small><span class='main'>succeeded</span><span class='worst'>failed</span>")
        .append(
            "<span class='fault'>fault</span><span class='recovery'>recovery</span></small></h2>")
        .append(chart.drawThroughput())
        .append(
            "<h2>Latency in ms, retries included <small><span class='main'>p50</span><span class='tail'>p99</span>")
        .append("<span class='worst'>longest</span></small></h2>")
        .append(chart.drawLatency())
        .append("<p>Time 0 is ")
        .append(Instant.ofEpochMilli(load.startEpochMillis()))
        .append(". A request is drawn in the second in which it ended.</p>");
  }

  private static void appendFaults(StringBuilder html, List<FaultReport> faults) {
    html.append("<h2>Faults</h2><table>")
        .append(
            formatRow(
                "th",
                "",
                "Fault",
                "Nodes",
                "Start",
                "Outage",
                "Before heal",
                "Recovery",
                "Failed",
                "Violations",
                "Late writes"));
    for (int index = 0; index < faults.size(); index++) {
      FaultReport fault = faults.get(index);
      html.append(
          formatRow(
              "td",
              index + 1,
              fault.fault().getLabel(),
              String.join(", ", fault.nodes()),
              format("%.1f\u00a0s", fault.startSeconds()),
              format("%,.0f\u00a0ms", fault.outageMillis()),
              format("%,.0f\u00a0ms", fault.outageBeforeHealMillis()),
              format("%.1f\u00a0s", fault.readySeconds() - fault.healSeconds()),
              fault.failedRequests(),
              fault.violations(),
              fault.lateWrites()));
    }
    html.append("</table>");
  }

  private static void appendFindings(StringBuilder html, List<PhaseReport> phases) {
    String rows =
        phases.stream()
            .flatMap(phase -> phase.findings().examples().stream())
            .map(finding ->
                formatRow(
                    "td",
                    Instant.ofEpochMilli(finding.epochMillis()),
                    finding.anomaly(),
                    finding.key(),
                    finding.description()))
            .collect(Collectors.joining());
    if (!rows.isEmpty()) {
      html.append("<h2>First findings of each kind</h2><table>")
          .append(formatRow("th", "Time", "Kind", "Key", "DiscoveryResponse"))
          .append(rows)
          .append("</table>");
    }
  }

  private static String formatRow(String cellTag, Object... cells) {
    return Arrays.stream(cells)
        .map(cell -> "<" + cellTag + ">" + escapeHtml(cell.toString()))
        .collect(Collectors.joining("", "\n<tr>", ""));
  }

  private static String escapeHtml(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
