package dev.tessera.loadtest.chaos;

import static dev.tessera.loadtest.chaos.PromiseResult.Outcome.FAIL;
import static dev.tessera.loadtest.chaos.PromiseResult.Outcome.NOT_EXERCISED;
import static dev.tessera.loadtest.chaos.PromiseResult.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.loadtest.bench.BenchReport;
import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.loadtest.driver.TrafficReport;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChaosReportTest {
  private final Findings loadFindings = new Findings();
  private final Findings verificationFindings = new Findings();

  @Test
  void attributesEachOutageToItsFault() {
    ChaosReport report =
        createReport(
            Map.of(3, 200.0, 9, 300.0, 10, 400.0, 17, 6000.0),
            createInjection(Fault.KILL_WITNESS, 2, 5),
            createInjection(Fault.KILL_EVERYTHING, 10, 12));

    assertThat(report.faults())
        .extracting(FaultReport::outageMillis)
        .containsExactly(300.0, 6000.0);
    assertThat(report.faults())
        .extracting(FaultReport::outageBeforeHealMillis)
        .containsExactly(200.0, 400.0);
    assertThat(report.verdicts())
        .extracting(PromiseResult::outcome)
        .containsExactly(PASS, PASS, PASS, PASS, NOT_EXERCISED);
  }

  @Test
  void chargesFaultForRequestThatEndsAfterTheNextFaultHasStarted() {
    ChaosReport report =
        createReport(
            Map.of(14, 12_000.0),
            createInjection(Fault.KILL_WITNESS, 2, 7),
            createInjection(Fault.NONE, 11, 16));

    assertThat(report.faults().getFirst().outageMillis()).isEqualTo(8000);
    assertThat(report.faults().getFirst().outageBeforeHealMillis()).isEqualTo(4000);
    assertThat(report.verdicts())
        .extracting(PromiseResult::outcome)
        .containsExactly(PASS, PASS, PASS, FAIL, NOT_EXERCISED);
  }

  @Test
  void doesNotPassFailoverIfTheOutageLastedAsLongAsShortFault() {
    ChaosReport report =
        createReport(Map.of(5, 3010.0), createInjection(Fault.PAUSE_WITNESS, 2, 5));

    assertThat(report.verdicts())
        .extracting(PromiseResult::outcome)
        .containsExactly(PASS, PASS, PASS, NOT_EXERCISED, PASS);
  }

  @Test
  void failsFailoverAboveFiveSeconds() {
    ChaosReport report =
        createReport(Map.of(7, 5001.0), createInjection(Fault.PAUSE_WITNESS, 2, 5));

    assertThat(report.verdicts())
        .extracting(PromiseResult::outcome)
        .containsExactly(PASS, PASS, PASS, FAIL, PASS);
  }

  @Test
  void failsFencingOnLateWriteAfterPauseOfAnyDuration() {
    assertThat(evaluateLateWrite(4, 5)).isEqualTo(FAIL);
    assertThat(evaluateLateWrite(4, 32)).isEqualTo(FAIL);
    assertThat(evaluateLateWrite(1, 32)).as("an attempt from before the pause").isEqualTo(PASS);
  }

  private PromiseResult.Outcome evaluateLateWrite(long attemptSeconds, long healSeconds) {
    verificationFindings.addLateWrite("key", "response", attemptSeconds * 1000);
    return createReport(Map.of(), createInjection(Fault.PAUSE_GATEWAY, 2, healSeconds))
        .verdicts()
        .getLast()
        .outcome();
  }

  @Test
  void failsOnEveryKindOfViolation() {
    for (Anomaly anomaly : Anomaly.values()) {
      loadFindings.add(anomaly, "key", "response");
      assertThat(createReport(Map.of()).hasFailure()).as(anomaly.name()).isTrue();
    }
  }

  @Test
  void failsDurabilityOnOldVersionAfterRestartAndEscapesServerText() {
    verificationFindings.add(Anomaly.STALE_READ, "key", "<script>");

    ChaosReport report = createReport(Map.of());

    assertThat(report.verdicts().getFirst().outcome()).isEqualTo(FAIL);
    assertThat(TimelinePage.render(report)).contains("&lt;script&gt;").doesNotContain("<script>");
  }

  private ChaosReport createReport(
      Map<Integer, Double> longestMillisBySecond, Injection... injections) {
    List<TrafficReport.Sample> timeline =
        IntStream.range(0, 40)
            .mapToObj(second ->
                new TrafficReport.Sample(
                    second,
                    second + 1,
                    100,
                    0,
                    0,
                    1,
                    1,
                    longestMillisBySecond.getOrDefault(second, 1.0),
                    0,
                    0,
                    Map.of()))
            .toList();
    List<TrafficReport> traffic =
        List.of(
            new TrafficReport(
                "main", 100, 1, 4000, 0, 0, 1, 100, 1, 0, 0, 0, 0, Map.of(), Map.of(), null, null,
                timeline));
    List<PhaseReport> phases =
        List.of(
            new PhaseReport(
                "load", 0, 40, 100, null, Map.of(), 0, null, loadFindings.drainSummary(), traffic),
            new PhaseReport(
                "verify-get",
                0,
                40,
                100,
                null,
                Map.of(),
                0,
                null,
                verificationFindings.drainSummary(),
                traffic));
    return ChaosReport.of(new BenchReport(0, null, phases), List.of(injections), 0);
  }

  private static Injection createInjection(Fault fault, long startSeconds, long healSeconds) {
    return new Injection(
        fault,
        List.of("node"),
        null,
        startSeconds * 1000,
        healSeconds * 1000,
        healSeconds * 1000 + 1000,
        0,
        0,
        0);
  }
}
