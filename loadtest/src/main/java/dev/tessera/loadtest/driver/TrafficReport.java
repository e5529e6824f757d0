package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.workload.Operation;
import dev.tessera.loadtest.workload.WriteOverlap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The measurements of one class of traffic. Latencies run from the intended start time to the end
 * of the last attempt.
 *
 * @param offeredRate 0 for a closed loop
 * @param unsent open-loop arrivals that still waited for a connection at the end
 * @param acceptedShare succeeded requests as a share of succeeded, failed and unsent ones
 * @param longestOutageMillis the longest time that any request took, failed ones included
 * @param readSendDelayP99Millis how long open-loop reads waited in the generator: for its event
 *     loop, its collector or a connection
 * @param failedAttempts counts by status and S3 error code, or by transport error
 */
public record TrafficReport(
    String name,
    double offeredRate,
    int connections,
    long succeeded,
    long failed,
    long unsent,
    double acceptedShare,
    double requestsPerSecond,
    double longestOutageMillis,
    double readSendDelayP99Millis,
    long responses503,
    long tlsHandshakes,
    long resumedTlsHandshakes,
    Map<String, Long> failedAttempts,
    Map<String, OperationReport> operations,
    OperationReport reads,
    OperationReport writes,
    List<Sample> timeline) {

  /**
   * Percentiles cover the requests that succeeded.
   *
   * @param histogram their latencies in microseconds, as a compressed HdrHistogram in Base64
   */
  public record OperationReport(
      long succeeded,
      long failed,
      double requestsPerSecond,
      double objectsPerSecond,
      double megabytesPerSecond,
      double p50Millis,
      double p90Millis,
      double p99Millis,
      double p999Millis,
      double maxMillis,
      String histogram) {
    static OperationReport of(Statistics.OperationStatistics statistics, double seconds) {
      Histogram latency = statistics.latencyMicros;
      return new OperationReport(
          latency.getTotalCount(),
          statistics.failedCount,
          latency.getTotalCount() / seconds,
          statistics.objectCount / seconds,
          statistics.byteCount / 1e6 / seconds,
          getMillis(latency, 50),
          getMillis(latency, 90),
          getMillis(latency, 99),
          getMillis(latency, 99.9),
          getMillis(latency, 100),
          encodeHistogram(latency));
    }

    /** Returns the latencies of all {@code reports} in microseconds. */
    public static Histogram mergeLatencies(List<OperationReport> reports) {
      Histogram merged = new Histogram(Statistics.SIGNIFICANT_DIGITS);
      for (OperationReport report : reports) {
        try {
          merged.add(
              Histogram.decodeFromCompressedByteBuffer(
                  ByteBuffer.wrap(Base64.getDecoder().decode(report.histogram)), 0));
        } catch (DataFormatException e) {
          throw new IllegalArgumentException("histogram=" + report.histogram + " is damaged", e);
        }
      }
      return merged;
    }

    private static String encodeHistogram(Histogram latency) {
      byte[] bytes = new byte[latency.getNeededByteBufferCapacity()];
      int length = latency.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
      return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, length));
    }
  }

  /** The requests that ended in one interval. Times count from the start of the measurement. */
  public record Sample(
      double startSeconds,
      double endSeconds,
      long succeeded,
      long failed,
      long responses503,
      double p50Millis,
      double p99Millis,
      double longestMillis,
      double longestReadMillis,
      double longestWriteMillis,
      Map<WriteOverlap, ReadOutage> readOutages) {
    static Sample of(Statistics statistics, double startSeconds, double endSeconds) {
      Statistics.OperationStatistics sum = statistics.sumOperations();
      return new Sample(
          startSeconds,
          endSeconds,
          sum.latencyMicros.getTotalCount(),
          sum.failedCount,
          statistics.count503s(),
          getMillis(sum.latencyMicros, 50),
          getMillis(sum.latencyMicros, 99),
          statistics.getLongestMillis(),
          statistics.longestReadNanos / 1e6,
          statistics.longestWriteNanos / 1e6,
          statistics.readOutages);
    }

    public ReadOutage getReadOutage(WriteOverlap overlap) {
      return readOutages.getOrDefault(overlap, ReadOutage.NONE);
    }

    public double computeRate() {
      return succeeded / (endSeconds - startSeconds);
    }
  }

  static TrafficReport of(
      TrafficSpec spec, Statistics statistics, double seconds, List<Sample> timeline) {
    Map<String, OperationReport> operations = new LinkedHashMap<>();
    statistics.operations.forEach((operation, counts) ->
        operations.put(operation.getLabel(), OperationReport.of(counts, seconds)));
    Statistics.OperationStatistics sum = statistics.sumOperations();
    long succeeded = sum.latencyMicros.getTotalCount();
    return new TrafficReport(
        spec.name(),
        spec.pace().rate(),
        spec.pace().connections(),
        succeeded,
        sum.failedCount,
        statistics.unsentCount,
        (double) succeeded / Math.max(1, succeeded + sum.failedCount + statistics.unsentCount),
        succeeded / seconds,
        statistics.getLongestMillis(),
        getMillis(statistics.readSendDelayMicros, 99),
        statistics.count503s(),
        statistics.handshakeCount,
        statistics.resumedHandshakeCount,
        statistics.failedAttempts,
        operations,
        OperationReport.of(statistics.sumOperations(Operation::isRead), seconds),
        OperationReport.of(statistics.sumOperations(operation -> !operation.isRead()), seconds),
        List.copyOf(timeline));
  }

  private static double getMillis(Histogram latencyMicros, double percentile) {
    return latencyMicros.getValueAtPercentile(percentile) / 1e3;
  }
}
