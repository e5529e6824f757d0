package dev.tessera.cli.timing;

import dev.tessera.cli.timing.Source.Kind;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The stages of typical and of slow requests, from the gateways' sums for each latency band. */
final class StageTable {
  /** The requests between two quantiles of latency. */
  private record Selection(String title, double fromQuantile, double toQuantile) {}

  private static final List<Selection> SELECTIONS =
      List.of(new Selection("typical", 0.45, 0.55), new Selection("slowest 1%", 0.99, 1));

  /** Fewer requests have no slowest 1%. */
  private static final int MIN_REQUEST_COUNT = 100;

  private record Row(List<String> titles, Map<String, Double> millisByStage) {}

  /** The requests of one latency band, and their seconds in each stage. */
  private static final class Band {
    double requestCount;
    final Map<String, Double> secondsByStage = new TreeMap<>();
  }

  private StageTable() {}

  static void print(List<PhaseUsage> phases, PrintWriter output) {
    List<Row> rows = new ArrayList<>();
    for (PhaseUsage phase : phases) {
      for (String kind : List.of("read", "write")) {
        List<Band> bands = mergeBands(phase, kind);
        for (Selection selection : SELECTIONS) {
          Map<String, Double> millisByStage = computeMeanMillis(bands, selection);
          if (!millisByStage.isEmpty()) {
            rows.add(
                new Row(
                    List.of(phase.phase().getTitle(), kind + ", " + selection.title),
                    millisByStage));
          }
        }
      }
    }
    List<String> stages =
        rows.stream()
            .flatMap(row -> row.millisByStage.keySet().stream())
            .distinct()
            .sorted()
            .toList();
    MarkdownTable table =
        new MarkdownTable(
            List.of("Phase", "Request"),
            Stream.concat(Stream.of("Total"), stages.stream()).toList());
    for (Row row : rows) {
      double totalMillis =
          row.millisByStage.values().stream().mapToDouble(Double::doubleValue).sum();
      table.addRow(
          row.titles,
          Stream.concat(
                  Stream.of(totalMillis),
                  stages.stream().map(stage -> row.millisByStage.getOrDefault(stage, 0.0)))
              .map(MarkdownTable::formatNumber)
              .toList());
    }
    table.print(
        output,
        "Stages",
        "Mean milliseconds in the gateways. The rest of a client's latency is the network, and the queues of the generator's and the gateway's event loops.");
  }

  /** Returns the bands of all gateways, fastest first. */
  private static List<Band> mergeBands(PhaseUsage phase, String kind) {
    NavigableMap<Double, Band> bands = new TreeMap<>();
    for (Usage gateway : phase.selectUsages(Kind.METRICS, Source::isServer)) {
      gateway
          .groupCounter("tessera_s3_stage_requests_total", "band", Map.of("kind", kind))
          .forEach((limit, count) -> {
            Band band =
                bands.computeIfAbsent(
                    Double.valueOf(limit.replace("Inf", "Infinity")), _ -> new Band());
            band.requestCount += count;
            gateway
                .groupCounter(
                    "tessera_s3_stage_seconds_total", "stage", Map.of("kind", kind, "band", limit))
                .forEach(
                    (stage, seconds) -> band.secondsByStage.merge(stage, seconds, Double::sum));
          });
    }
    return List.copyOf(bands.values());
  }

  /** A band that is selected in part contributes its mean for that part. */
  private static Map<String, Double> computeMeanMillis(List<Band> bands, Selection selection) {
    double totalCount = bands.stream().mapToDouble(band -> band.requestCount).sum();
    if (totalCount < MIN_REQUEST_COUNT) {
      return Map.of();
    }
    double fromRank = selection.fromQuantile * totalCount;
    double toRank = selection.toQuantile * totalCount;
    Map<String, Double> millisByStage = new TreeMap<>();
    double rank = 0;
    for (Band band : bands) {
      double selectedCount = Math.min(toRank, rank + band.requestCount) - Math.max(fromRank, rank);
      if (selectedCount > 0) {
        double weight = selectedCount / (toRank - fromRank) / band.requestCount;
        band.secondsByStage.forEach(
            (stage, seconds) -> millisByStage.merge(stage, 1e3 * seconds * weight, Double::sum));
      }
      rank += band.requestCount;
    }
    return millisByStage;
  }
}
