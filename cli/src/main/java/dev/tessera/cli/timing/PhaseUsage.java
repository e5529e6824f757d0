package dev.tessera.cli.timing;

import dev.tessera.cli.timing.Source.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A phase, and what each source used until 90% of its generators had finished. */
record PhaseUsage(Phase phase, Map<Source, Usage> usages) {
  List<Usage> selectUsages(Kind kind, Predicate<Source> filter) {
    return usages.values().stream()
        .filter(usage -> usage.source().kind() == kind && filter.test(usage.source()))
        .toList();
  }

  /**
   * Returns the sum of {@code figure} over these sources, for each request. NaN if there are none.
   */
  double sumPerRequest(Kind kind, Predicate<Source> filter, ToDoubleFunction<Usage> figure) {
    List<Usage> selected = selectUsages(kind, filter);
    return selected.isEmpty()
        ? Double.NaN
        : selected.stream()
            .mapToDouble(usage -> figure.applyAsDouble(usage) / usage.requestCount())
            .sum();
  }

  /** Like {@link #sumPerRequest}, for each value of a counter's label. */
  Map<String, Double> groupPerRequest(
      Kind kind, Predicate<Source> filter, String name, String label) {
    Map<String, Double> sums = new TreeMap<>();
    for (Usage usage : selectUsages(kind, filter)) {
      usage
          .groupCounter(name, label, Map.of())
          .forEach(
              (value, increase) -> sums.merge(value, increase / usage.requestCount(), Double::sum));
    }
    return sums;
  }

  /** Returns the sum of these metrics over all servers. */
  double sumMetrics(String... names) {
    return selectUsages(Kind.METRICS, Source::isServer).stream()
        .mapToDouble(usage -> usage.sumCounters(names))
        .sum();
  }

  /** Returns the recorded processes' roles, in alphabetical order. */
  Set<String> listRoles(Predicate<Source> filter) {
    return selectUsages(Kind.PROCESS, filter).stream()
        .map(usage -> usage.source().role())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the machines by the roles that they run, such as {@code coordinator, storage}. */
  Map<String, List<Usage>> groupMachines() {
    return selectUsages(Kind.MACHINE, _ -> true).stream()
        .collect(
            Collectors.groupingBy(
                machine -> {
                  Set<String> roles =
                      listRoles(source -> source.machine().equals(machine.source().machine()));
                  return roles.isEmpty() ? "no recorded process" : String.join(", ", roles);
                },
                TreeMap::new,
                Collectors.toList()));
  }
}
