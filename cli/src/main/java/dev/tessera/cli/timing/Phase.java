package dev.tessera.cli.timing;

import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.TrafficReport;
import dev.tessera.loadtest.driver.TrafficReport.OperationReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One phase of all generators that ran together. */
record Phase(List<Part> parts) {
  /** The time after this share of the generators has finished is the phase's tail. */
  static final double MOST_GENERATORS = 0.9;

  /** One generator's part of the phase. */
  record Part(String machine, String generator, PhaseReport report) {}

  /** Matches the phases of generators whose runs overlap in time, by their names and order. */
  static List<Phase> mergeReports(List<GeneratorReport> reports) {
    record Key(int runIndex, String name, String trafficName, int occurrence) {}
    Map<Key, List<Part>> partsByKey = new LinkedHashMap<>();
    int runIndex = 0;
    long runEndMillis = Long.MIN_VALUE;
    for (GeneratorReport generator :
        reports.stream()
            .filter(report -> !report.report().phases().isEmpty())
            .sorted(Comparator.comparingLong(GeneratorReport::getStartMillis))
            .toList()) {
      runIndex += generator.getStartMillis() > runEndMillis ? 1 : 0;
      runEndMillis = Math.max(runEndMillis, generator.getEndMillis());
      Map<List<String>, Integer> occurrences = new HashMap<>();
      for (PhaseReport phase : generator.report().phases()) {
        String trafficName = phase.traffic().getFirst().name();
        int occurrence = occurrences.merge(List.of(phase.name(), trafficName), 1, Integer::sum);
        partsByKey
            .computeIfAbsent(
                new Key(runIndex, phase.name(), trafficName, occurrence), _ -> new ArrayList<>())
            .add(new Part(generator.machine(), generator.name(), phase));
      }
    }
    return partsByKey.values().stream()
        .map(Phase::new)
        .sorted(Comparator.comparingLong(Phase::getStartMillis))
        .toList();
  }

  boolean isLoad() {
    return Session.isTimedPhase(parts.getFirst().report.name());
  }

  String getTitle() {
    PhaseReport first = parts.getFirst().report;
    if (!isLoad()) {
      return first.name() + " of " + first.traffic().getFirst().name();
    }
    double offeredRate = sumTraffic(TrafficReport::offeredRate);
    String pace =
        first.traffic().getFirst().offeredRate() == 0
            ? "closed loop"
            : String.format(Locale.ROOT, "%,.0f/s offered", offeredRate);
    return first.name().equals(Session.CONTROL_PHASE) ? pace + ", control" : pace;
  }

  long getStartMillis() {
    return parts.stream().mapToLong(part -> part.report.startEpochMillis()).min().orElseThrow();
  }

  /** Returns the time at which {@code share} of the generators had finished. */
  long getFinishMillis(double share) {
    long[] endMillis =
        parts.stream().mapToLong(part -> part.report.computeEndEpochMillis()).sorted().toArray();
    return endMillis[(int) Math.ceil(share * endMillis.length) - 1];
  }

  /** Returns the requests per second. Generators that ran one after the other do not add up. */
  double computeRate() {
    return sumTraffic(TrafficReport::succeeded)
        * 1e3
        / Math.max(1, getFinishMillis(1) - getStartMillis());
  }

  double sumTraffic(ToDoubleFunction<TrafficReport> figure) {
    return streamTraffic().mapToDouble(figure).sum();
  }

  /** Returns the percentile over the requests of all generators, or NaN if there were none. */
  double computeLatencyMillis(Function<TrafficReport, OperationReport> kind, double percentile) {
    Histogram merged = OperationReport.mergeLatencies(streamTraffic().map(kind).toList());
    return merged.getTotalCount() == 0 ? Double.NaN : merged.getValueAtPercentile(percentile) / 1e3;
  }

  /**
   * Returns the requests that succeeded in a period, interpolated within the timelines' samples.
   */
  double countRequests(long fromMillis, long toMillis) {
    double count = 0;
    for (Part part : parts) {
      double fromSeconds = (fromMillis - part.report.startEpochMillis()) / 1e3;
      double toSeconds = (toMillis - part.report.startEpochMillis()) / 1e3;
      for (TrafficReport traffic : part.report.traffic()) {
        for (TrafficReport.Sample sample : traffic.timeline()) {
          double overlapSeconds =
              Math.min(toSeconds, sample.endSeconds())
                  - Math.max(fromSeconds, sample.startSeconds());
          count += overlapSeconds > 0 ? overlapSeconds * sample.computeRate() : 0;
        }
      }
    }
    return count;
  }

  private Stream<TrafficReport> streamTraffic() {
    return parts.stream().flatMap(part -> part.report.traffic().stream());
  }
}
