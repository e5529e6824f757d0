package dev.tessera.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Finds the keys with the most weight in a sample of requests, in bounded memory, with the
 * Misra-Gries summary: a weight is low by at most a {@code 1/MAX_COUNTER_COUNT} share of all.
 * Thread-safe.
 */
final class HeavyHitters<K> {
  static final long WINDOW_MILLIS = 5_000;
  private static final int MAX_COUNTER_COUNT = 128;
  private static final int MAX_REPORTED_COUNT = 16;

  /** Lower bounds of a key's rates, and the prefix of its latest sample. */
  record Hitter<K>(
      K key,
      double weightPerSecond,
      double requestsPerSecond,
      double bytesPerSecond,
      String prefix) {}

  private static final class Counter {
    long weight;
    long requestCount;
    long byteCount;
    String prefix = "";
  }

  private final int samplePeriod;
  private final LongSupplier clockMillis;
  private final Map<K, Counter> counters = new HashMap<>();
  private long windowStartMillis;
  private List<Hitter<K>> lastWindow = List.of();

  /** Each sample stands for {@code samplePeriod} requests. */
  HeavyHitters(int samplePeriod, LongSupplier clockMillis) {
    this.samplePeriod = samplePeriod;
    this.clockMillis = clockMillis;
    this.windowStartMillis = clockMillis.getAsLong();
  }

  synchronized void recordSample(K key, long weight, long byteCount, String prefix) {
    closeWindowIfDue();
    Counter counter = counters.computeIfAbsent(key, _ -> new Counter());
    counter.weight += weight;
    counter.requestCount++;
    counter.byteCount += byteCount;
    counter.prefix = prefix;
    if (counters.size() > MAX_COUNTER_COUNT) {
      long minWeight = counters.values().stream().mapToLong(other -> other.weight).min().orElse(0);
      counters.values().forEach(other -> other.weight -= minWeight);
      counters.values().removeIf(other -> other.weight == 0);
    }
  }

  /** Returns the heaviest keys of the last whole window, the heaviest first. */
  synchronized List<Hitter<K>> getHitters() {
    closeWindowIfDue();
    return lastWindow;
  }

  private void closeWindowIfDue() {
    long elapsedMillis = clockMillis.getAsLong() - windowStartMillis;
    if (elapsedMillis < WINDOW_MILLIS) {
      return;
    }
    double scale = 1_000.0 * samplePeriod / elapsedMillis;
    lastWindow =
        counters.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().weight))
            .limit(MAX_REPORTED_COUNT)
            .map(entry ->
                new Hitter<>(
                    entry.getKey(),
                    scale * entry.getValue().weight,
                    scale * entry.getValue().requestCount,
                    scale * entry.getValue().byteCount,
                    entry.getValue().prefix))
            .toList();
    counters.clear();
    windowStartMillis += elapsedMillis;
  }
}
