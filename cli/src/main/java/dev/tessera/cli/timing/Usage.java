package dev.tessera.cli.timing;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The increase of one source's counters during a phase.
 *
 * @param requestCount the requests of all generators that succeeded in the same seconds
 * @param longestGapSeconds the longest time of the phase without a sample
 */
record Usage(
    Source source,
    double seconds,
    double requestCount,
    double longestGapSeconds,
    Map<String, Double> increases) {
  /** Returns null if fewer than two of the time-ordered {@code samples} are in the phase. */
  static @Nullable Usage compute(List<Sample> samples, Phase phase) {
    long startMillis = phase.getStartMillis();
    long endMillis = phase.getFinishMillis(Phase.MOST_GENERATORS);
    List<Sample> inside =
        samples.stream()
            .filter(
                sample -> sample.epochMillis() >= startMillis && sample.epochMillis() <= endMillis)
            .toList();
    if (inside.size() < 2) {
      return null;
    }
    long firstMillis = inside.getFirst().epochMillis();
    long lastMillis = inside.getLast().epochMillis();
    long longestGapMillis = Math.max(firstMillis - startMillis, endMillis - lastMillis);
    Map<String, Double> increases = new TreeMap<>();
    for (int index = 1; index < inside.size(); index++) {
      Sample previous = inside.get(index - 1);
      Sample current = inside.get(index);
      longestGapMillis = Math.max(longestGapMillis, current.epochMillis() - previous.epochMillis());
      // A restart resets the counters.
      current
          .counters()
          .forEach((name, value) ->
              increases.merge(
                  name,
                  Math.max(0, value - previous.counters().getOrDefault(name, 0.0)),
                  Double::sum));
    }
    return new Usage(
        inside.getFirst().source(),
        (lastMillis - firstMillis) / 1e3,
        phase.countRequests(firstMillis, lastMillis),
        longestGapMillis / 1e3,
        increases);
  }

  /** Returns the sum of these counters, over all values of their labels. */
  double sumCounters(String... names) {
    return Stream.of(names).flatMap(this::findSeries).mapToDouble(Map.Entry::getValue).sum();
  }

  /**
   * Returns a counter's sums by {@code label}, over the series that have all {@code conditions}.
   */
  Map<String, Double> groupCounter(String name, String label, Map<String, String> conditions) {
    return findSeries(name)
        .filter(series ->
            conditions.entrySet().stream()
                .allMatch(condition ->
                    findLabel(series.getKey(), condition.getKey()).equals(condition.getValue())))
        .collect(
            Collectors.toMap(
                series -> findLabel(series.getKey(), label),
                Map.Entry::getValue,
                Double::sum,
                TreeMap::new));
  }

  /** Returns the seconds that a machine's cores spent in these states. */
  double sumCpuStates(String... states) {
    Map<String, Double> seconds = groupCounter("cpu", "state", Map.of());
    return Stream.of(states).mapToDouble(state -> seconds.getOrDefault(state, 0.0)).sum();
  }

  private Stream<Map.Entry<String, Double>> findSeries(String name) {
    String labelledStart = name + "{";
    return increases.entrySet().stream()
        .filter(
            series -> series.getKey().equals(name) || series.getKey().startsWith(labelledStart));
  }

  private static String findLabel(String series, String label) {
    int start = Math.max(series.indexOf("{" + label + "=\""), series.indexOf("," + label + "=\""));
    if (start < 0) {
      return "";
    }
    int valueStart = start + label.length() + "{=\"".length();
    return series.substring(valueStart, series.indexOf('"', valueStart));
  }
}
