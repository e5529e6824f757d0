package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.workload.Operation;
import dev.tessera.loadtest.workload.WriteOverlap;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** Counts and latencies of a period. Not thread-safe. */
final class Statistics {
  static final int SIGNIFICANT_DIGITS = 2;

  static final class OperationStatistics {
    final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
    long failedCount;
    long byteCount;
    long objectCount;

    void add(OperationStatistics other) {
      latencyMicros.add(other.latencyMicros);
      failedCount += other.failedCount;
      byteCount += other.byteCount;
      objectCount += other.objectCount;
    }
  }

  final Map<Operation, OperationStatistics> operations = new EnumMap<>(Operation.class);
  final Map<String, Long> failedAttempts = new TreeMap<>();

  /** From the intended start of an open-loop read until the generator sends it. */
  final Histogram readSendDelayMicros = new Histogram(SIGNIFICANT_DIGITS);

  final Map<WriteOverlap, ReadOutage> readOutages = new EnumMap<>(WriteOverlap.class);
  long longestReadNanos;
  long longestWriteNanos;
  long handshakeCount;
  long resumedHandshakeCount;

  /** Open-loop arrivals that still waited for a connection when the traffic stopped. */
  long unsentCount;

  OperationStatistics getOperation(Operation operation) {
    return operations.computeIfAbsent(operation, _ -> new OperationStatistics());
  }

  OperationStatistics sumOperations() {
    return sumOperations(_ -> true);
  }

  OperationStatistics sumOperations(Predicate<Operation> filter) {
    OperationStatistics sum = new OperationStatistics();
    operations.forEach((operation, statistics) -> {
      if (filter.test(operation)) {
        sum.add(statistics);
      }
    });
    return sum;
  }

  double getLongestMillis() {
    return Math.max(longestReadNanos, longestWriteNanos) / 1e6;
  }

  long count503s() {
    return failedAttempts.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("503"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  void add(Statistics other) {
    other.operations.forEach((operation, statistics) -> getOperation(operation).add(statistics));
    other.failedAttempts.forEach((result, count) -> failedAttempts.merge(result, count, Long::sum));
    other.readOutages.forEach(
        (overlap, outage) -> readOutages.merge(overlap, outage, ReadOutage::mergeWith));
    longestReadNanos = Math.max(longestReadNanos, other.longestReadNanos);
    longestWriteNanos = Math.max(longestWriteNanos, other.longestWriteNanos);
    readSendDelayMicros.add(other.readSendDelayMicros);
    handshakeCount += other.handshakeCount;
    resumedHandshakeCount += other.resumedHandshakeCount;
    unsentCount += other.unsentCount;
  }
}
