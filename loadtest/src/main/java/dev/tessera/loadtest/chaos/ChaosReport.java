package dev.tessera.loadtest.chaos;

import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.workload.WriteOverlap;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The result of a run with faults. */
public record ChaosReport(
    List<PromiseResult> verdicts, List<FaultReport> faults, int rangeMoves, BenchReport bench) {
  private static final double MAX_FAILOVER_MILLIS = 5000;

  public static ChaosReport of(BenchReport bench, List<Injection> injections, int rangeMoves) {
    Optional<PhaseReport> load = bench.findPhase(Session.LOAD_PHASE);
    List<FaultReport> faults = new ArrayList<>();
    for (int index = 0; index < injections.size(); index++) {
      long nextStartMillis =
          index + 1 < injections.size()
              ? injections.get(index + 1).startEpochMillis()
              : Long.MAX_VALUE;
      faults.add(FaultReport.of(injections.get(index), nextStartMillis, load.orElseThrow(), bench));
    }
    long requestCount = load.map(PhaseReport::countSucceeded).orElse(0L);
    long staleCount =
        countAnomalies(
            bench,
            Anomaly.STALE_READ,
            Anomaly.RESURRECTION,
            Anomaly.LATE_WRITE,
            Anomaly.LOST_WRITE,
            Anomaly.LIST_OMISSION,
            Anomaly.INVALID_RESPONSE);
    long regressionCount = countAnomalies(bench, Anomaly.NON_MONOTONIC_READ);
    return new ChaosReport(
        List.of(
            evaluateDurability(bench),
            PromiseResult.of(
                "P2 freshness",
                requestCount > 0,
                staleCount > 0,
                format("%,d stale or invalid responses in %,d requests", staleCount, requestCount)),
            PromiseResult.of(
                "P3 monotonic reads",
                requestCount > 0,
                regressionCount > 0,
                format("%,d reads returned a version already seen replaced", regressionCount)),
            evaluateFailover(
                faults.stream().filter(fault -> fault.fault().causesWitnessFailover()).toList()),
            evaluateFencing(
                faults.stream().filter(fault -> fault.fault().wakesOutdatedNode()).toList())),
        faults,
        rangeMoves,
        bench);
  }

  private static PromiseResult evaluateDurability(BenchReport bench) {
    List<PhaseReport> phases =
        bench.phases().stream()
            .filter(phase -> phase.name().startsWith(Session.VERIFY_PHASE_PREFIX))
            .toList();
    long wrongCount = phases.stream().mapToLong(phase -> phase.findings().countViolations()).sum();
    long lostCount = countAnomalies(bench, Anomaly.LOST_WRITE, Anomaly.CORRUPT_CONTENT);
    return PromiseResult.of(
        "P1 durability",
        !phases.isEmpty() && bench.error() == null,
        wrongCount + lostCount > 0,
        format(
            "%,d lost or corrupt objects read; %,d wrong responses in %,d requests after a restart of all nodes",
            lostCount, wrongCount, phases.stream().mapToLong(PhaseReport::countSucceeded).sum()));
  }

  private static PromiseResult evaluateFailover(List<FaultReport> faults) {
    double outageMillis = faults.stream().mapToDouble(FaultReport::outageMillis).max().orElse(0);
    long failedCount = faults.stream().mapToLong(FaultReport::failedRequests).sum();
    long violationCount = faults.stream().mapToLong(FaultReport::violations).sum();
    return PromiseResult.of(
        "P4 failover",
        faults.stream().anyMatch(ChaosReport::requiredFailover),
        outageMillis > MAX_FAILOVER_MILLIS || failedCount + violationCount > 0,
        format(
            "%d witness faults: longest outage %,.0f ms (limit %,.0f), %,d failed requests, %,d violations",
            faults.size(), outageMillis, MAX_FAILOVER_MILLIS, failedCount, violationCount));
  }

  /** Returns false if the return of the nodes alone could have kept the outage within the limit. */
  private static boolean requiredFailover(FaultReport fault) {
    return fault.computeDurationMillis() >= Math.min(MAX_FAILOVER_MILLIS, 2 * fault.outageMillis());
  }

  private static PromiseResult evaluateFencing(List<FaultReport> faults) {
    long violationCount = faults.stream().mapToLong(FaultReport::violations).sum();
    // A late write may be read long after its fault has ended.
    long lateWriteCount = faults.stream().mapToLong(FaultReport::lateWrites).sum();
    return PromiseResult.of(
        "P5 fencing",
        !faults.isEmpty(),
        violationCount + lateWriteCount > 0,
        format(
            "%d pauses: %,d violations, %,d late writes",
            faults.size(), violationCount, lateWriteCount));
  }

  private static long countAnomalies(BenchReport bench, Anomaly... anomalies) {
    return bench.phases().stream()
        .flatMapToLong(phase ->
            Arrays.stream(anomalies)
                .mapToLong(anomaly -> phase.findings().counts().getOrDefault(anomaly, 0L)))
        .sum();
  }

  public boolean hasFailure() {
    return verdicts.stream().anyMatch(result -> result.outcome() == PromiseResult.Outcome.FAIL);
  }

  /** Prints the faults and the verdicts as text. */
  public void print(PrintWriter output) {
    output.printf(
        "%n%-27s %10s %7s %7s %12s %11s %7s %10s %11s %12s %8s %12s %12s %12s  %s%n",
        "fault",
        "outage ms",
        "reads",
        "writes",
        "before heal",
        "recovery s",
        "failed",
        "violations",
        "late writes",
        "stolen cores",
        "fsync ms",
        "no write",
        "after write",
        "during write",
        "nodes");
    for (FaultReport fault : faults) {
      output.println(
          format(
              "%-27s %,10.0f %,7.0f %,7.0f %,12.0f %11.1f %7d %10d %11d %12.1f %,8.0f %12s %12s %12s  %s",
              fault.fault().getLabel(),
              fault.outageMillis(),
              fault.readOutageMillis(),
              fault.writeOutageMillis(),
              fault.outageBeforeHealMillis(),
              fault.readySeconds() - fault.healSeconds(),
              fault.failedRequests(),
              fault.violations(),
              fault.lateWrites(),
              fault.stolenCores(),
              fault.longestSyncMillis(),
              fault.describeReads(WriteOverlap.NONE),
              fault.describeReads(WriteOverlap.RECENT),
              fault.describeReads(WriteOverlap.IN_FLIGHT),
              fault.describeTarget()));
    }
    if (rangeMoves > 0) {
      output.println("Range moves completed: " + rangeMoves);
    }
    output.println();
    verdicts.forEach(result ->
        output.printf("%-19s %-13s %s%n", result.promise(), result.outcome(), result.evidence()));
    output.flush();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static String format(String template, Object... arguments) {
    return String.format(Locale.ROOT, template, arguments);
  }
}
