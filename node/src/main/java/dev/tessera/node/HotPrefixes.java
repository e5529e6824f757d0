package dev.tessera.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Estimates the busiest prefixes from a sample of requests, in bounded memory, with the Misra-Gries
 * summary: a count is low by at most a {@code 1/MAX_COUNTER_COUNT} share of all. Thread-safe.
 */
public final class HotPrefixes {
  static final long WINDOW_MILLIS = 5_000;

  private static final int MAX_COUNTER_COUNT = 128;
  private static final int MAX_REPORTED_COUNT = 16;

  /** A bucket name and a prefix that ends in a slash. */
  public record Rate(String prefix, double requestsPerSecond) {}

  private final int samplePeriod;
  private final LongSupplier clockMillis;
  private final Map<String, Integer> counts = new HashMap<>();
  private long windowStartMillis;
  private List<Rate> lastWindow = List.of();

  /** Each sample stands for {@code samplePeriod} requests. */
  HotPrefixes(int samplePeriod, LongSupplier clockMillis) {
    this.samplePeriod = samplePeriod;
    this.clockMillis = clockMillis;
    this.windowStartMillis = clockMillis.getAsLong();
  }

  synchronized void recordSample(String bucket, String key) {
    closeWindowIfDue();
    counts.merge(bucket + "/" + key.substring(0, key.lastIndexOf('/') + 1), 1, Integer::sum);
    if (counts.size() > MAX_COUNTER_COUNT) {
      counts.replaceAll((_, count) -> count - 1);
      counts.values().removeIf(count -> count == 0);
    }
  }

  /** Returns the busiest prefixes of the last whole window, the busiest first. */
  synchronized List<Rate> getRates() {
    closeWindowIfDue();
    return lastWindow;
  }

  private void closeWindowIfDue() {
    long elapsedMillis = clockMillis.getAsLong() - windowStartMillis;
    if (elapsedMillis < WINDOW_MILLIS) {
      return;
    }
    lastWindow =
        counts.entrySet().stream()
            .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
            .limit(MAX_REPORTED_COUNT)
            .map(entry ->
                new Rate(entry.getKey(), 1_000.0 * samplePeriod * entry.getValue() / elapsedMillis))
            .toList();
    counts.clear();
    windowStartMillis += elapsedMillis;
  }
}
