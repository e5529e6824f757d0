package dev.tessera.loadtest.chaos;

import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.TrafficReport.Sample;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What clients saw of one fault. Times count from the start of the load.
 *
 * @param step the step that was interrupted; null for a single fault, or if it was not reached
 * @param outageMillis the longest time that a request took before the next fault, retries included
 * @param outageBeforeHealMillis the same, until the nodes were resumed or restarted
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
    return new FaultReport(
        injection.fault(),
        injection.nodes(),
        injection.step(),
        startSeconds,
        healSeconds,
        toSeconds(injection.readyEpochMillis(), load),
        Math.max(
            findLongestMillis(samples.stream()), findOldestPendingMillis(laterSamples, endSeconds)),
        Math.max(
            findLongestMillis(
                samples.stream().filter(sample -> sample.startSeconds() < healSeconds)),
            findOldestPendingMillis(laterSamples, healSeconds)),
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

  private static double findLongestMillis(Stream<Sample> samples) {
    return samples.mapToDouble(Sample::longestMillis).max().orElse(0);
  }

  /** Returns a lower bound on the age of the oldest request that was pending at {@code seconds}. */
  private static double findOldestPendingMillis(List<Sample> samples, double seconds) {
    return samples.stream()
        .filter(sample -> sample.endSeconds() > seconds)
        .mapToDouble(sample -> sample.longestMillis() - (sample.endSeconds() - seconds) * 1e3)
        .max()
        .orElse(0);
  }

  private static double toSeconds(long epochMillis, PhaseReport load) {
    return (epochMillis - load.startEpochMillis()) / 1e3;
  }
}
