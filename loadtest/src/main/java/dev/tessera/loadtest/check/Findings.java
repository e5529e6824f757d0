package dev.tessera.loadtest.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts anomalies, and keeps the first examples of each kind. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_ANOMALY = 10;

  /** One wrong response. */
  public record Finding(Anomaly anomaly, long epochMillis, String key, String description) {}

  /**
   * The findings of a period.
   *
   * @param lateWritesByEpochSecond late writes by the time at which their outcome became unknown
   */
  public record Summary(
      Map<Anomaly, Long> counts,
      List<Finding> examples,
      NavigableMap<Long, Long> lateWritesByEpochSecond) {
    public long countLateWrites(long fromEpochMillis, long toEpochMillis) {
      return lateWritesByEpochSecond
          .subMap(fromEpochMillis / 1000, toEpochMillis / 1000)
          .values()
          .stream()
          .mapToLong(Long::longValue)
          .sum();
    }

    public long countViolations() {
      return counts.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  private final Map<Anomaly, Long> counts = new EnumMap<>(Anomaly.class);
  private final List<Finding> examples = new ArrayList<>();

  private final NavigableMap<Long, Long> lateWritesByEpochSecond = new TreeMap<>();

  public synchronized void addLateWrite(String key, String description, long attemptEpochMillis) {
    lateWritesByEpochSecond.merge(attemptEpochMillis / 1000, 1L, Long::sum);
    add(
        Anomaly.LATE_WRITE,
        key,
        description + "; the attempt ended at " + Instant.ofEpochMilli(attemptEpochMillis));
  }

  public synchronized void add(Anomaly anomaly, String key, String description) {
    if (counts.merge(anomaly, 1L, Long::sum) <= MAX_EXAMPLES_PER_ANOMALY) {
      examples.add(new Finding(anomaly, System.currentTimeMillis(), key, description));
    }
  }

  /** Returns the findings since the last {@link #drainSummary}. */
  public synchronized Summary getSummary() {
    return new Summary(
        new EnumMap<>(counts), List.copyOf(examples), new TreeMap<>(lateWritesByEpochSecond));
  }

  /** Returns the findings since the last call, and starts a new period. */
  public synchronized Summary drainSummary() {
    Summary summary = getSummary();
    counts.clear();
    examples.clear();
    lateWritesByEpochSecond.clear();
    return summary;
  }
}
