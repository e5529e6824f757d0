package dev.tessera.loadtest.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts anomalies, and keeps the first examples of each kind. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_ANOMALY = 10;

  /** One wrong or suspect answer. */
  public record Finding(Anomaly anomaly, long epochMillis, String key, String description) {}

  /** The findings of a period. */
  public record Summary(Map<Anomaly, Long> counts, List<Finding> examples) {
    public long countViolations() {
      return counts.entrySet().stream()
          .filter(entry -> entry.getKey().isViolation())
          .mapToLong(Map.Entry::getValue)
          .sum();
    }
  }

  private final Map<Anomaly, Long> counts = new EnumMap<>(Anomaly.class);
  private final List<Finding> examples = new ArrayList<>();

  public synchronized void add(Anomaly anomaly, String key, String description) {
    if (counts.merge(anomaly, 1L, Long::sum) <= MAX_EXAMPLES_PER_ANOMALY) {
      examples.add(new Finding(anomaly, System.currentTimeMillis(), key, description));
    }
  }

  /** Returns the findings since the last {@link #drain}. */
  public synchronized Summary summarize() {
    return new Summary(new EnumMap<>(counts), List.copyOf(examples));
  }

  /** Returns the findings since the last call, and starts a new period. */
  public synchronized Summary drain() {
    Summary summary = summarize();
    counts.clear();
    examples.clear();
    return summary;
  }
}
