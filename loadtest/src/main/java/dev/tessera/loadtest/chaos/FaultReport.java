package dev.tessera.loadtest.chaos;

import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.ReadOutage;
import dev.tessera.loadtest.driver.TrafficReport.Sample;
import dev.tessera.loadtest.workload.WriteOverlap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * What clients saw of one fault. Times count from the start of the load.
 *
 * @param step the step that was interrupted; null for a single fault, or if it was not reached
 * @param outageMillis the longest time that a request took before the next fault, retries included
 * @param outageBeforeHealMillis the same, until the nodes were resumed or restarted
 * @param readOutageMillis {@code outageMillis} of the reads alone
 * @param readOutages the same, by the reads' relation to writes of their keys
 * @param writeOutageMillis {@code outageMillis} of the writes alone
 * @param lateWrites the late writes that the client gave up before the next fault, whenever they
 *     were seen
 */
public record FaultReport(
    Fault fault,
    List<String> nodes,
    @Nullable FaultStep step,
    double startSeconds,
    double healSeconds,
    double readySeconds,
    double outageMillis,
    double outageBeforeHealMillis,
    double readOutageMillis,
    Map<WriteOverlap, ReadOutage> readOutages,
    double writeOutageMillis,
    long failedRequests,
    long violations,
    long lateWrites,
    double stolenCores,
    double longestSyncMillis) {

  /** Each sample belongs to the last fault that started before the sample ended. */
  static FaultReport of(
      Injection injection, long nextStartEpochMillis, PhaseReport load, BenchReport bench) {
    double startSeconds = toSeconds(injection.startEpochMillis(), load);
    double healSeconds = toSeconds(injection.healEpochMillis(), load);
    double endSeconds = toSeconds(nextStartEpochMillis, load);
    List<Sample> laterSamples =
        load.traffic().stream()
            .flatMap(traffic -> traffic.timeline().stream())
            .filter(sample -> sample.endSeconds() > startSeconds)
            .toList();
    List<Sample> samples =
        laterSamples.stream().filter(sample -> sample.endSeconds() <= endSeconds).toList();
    Map<WriteOverlap, ReadOutage> readOutages = new EnumMap<>(WriteOverlap.class);
    for (WriteOverlap overlap : WriteOverlap.values()) {
      readOutages.put(
          overlap,
          new ReadOutage(
              findLongestMillis(
                  laterSamples,
                  endSeconds,
                  sample -> sample.getReadOutage(overlap).longestMillis()),
              samples.stream()
                  .mapToLong(sample -> sample.getReadOutage(overlap).slowCount())
                  .sum()));
    }
    return new FaultReport(
        injection.fault(),
        injection.nodes(),
        injection.step(),
        startSeconds,
        healSeconds,
        toSeconds(injection.readyEpochMillis(), load),
        findLongestMillis(laterSamples, endSeconds, Sample::longestMillis),
        Math.max(
            samples.stream()
                .filter(sample -> sample.startSeconds() < healSeconds)
                .mapToDouble(Sample::longestMillis)
                .max()
                .orElse(0),
            findLongestMillis(laterSamples, healSeconds, Sample::longestMillis)),
        findLongestMillis(laterSamples, endSeconds, Sample::longestReadMillis),
        readOutages,
        findLongestMillis(laterSamples, endSeconds, Sample::longestWriteMillis),
        samples.stream().mapToLong(Sample::failed).sum(),
        injection.violations(),
        bench.phases().stream()
            .mapToLong(phase ->
                phase
                    .findings()
                    .countLateWrites(injection.startEpochMillis(), nextStartEpochMillis))
            .sum(),
        injection.stolenCores(),
        injection.longestSyncMillis());
  }

  String describeReads(WriteOverlap overlap) {
    ReadOutage outage = readOutages.getOrDefault(overlap, ReadOutage.NONE);
    return ChaosReport.format("%,.0f (%d)", outage.longestMillis(), outage.slowCount());
  }

  String describeTarget() {
    String names = String.join(" ", nodes);
    if (step != null) {
      return names + " at " + step.getLabel();
    }
    return fault.getSteps().isEmpty() ? names : names + " (step not reached)";
  }

  double computeDurationMillis() {
    return (healSeconds - startSeconds) * 1e3;
  }

  /** A request that was pending at {@code seconds} counts with a lower bound on its age then. */
  private static double findLongestMillis(
      List<Sample> samples, double seconds, ToDoubleFunction<Sample> getMillis) {
    return samples.stream()
        .mapToDouble(sample ->
            getMillis.applyAsDouble(sample) - Math.max(0, sample.endSeconds() - seconds) * 1e3)
        .max()
        .orElse(0);
  }

  private static double toSeconds(long epochMillis, PhaseReport load) {
    return (epochMillis - load.startEpochMillis()) / 1e3;
  }
}
