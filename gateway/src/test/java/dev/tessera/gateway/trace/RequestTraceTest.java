package dev.tessera.gateway.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.NodeRef;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestTraceTest {
  private final List<String> lines = new ArrayList<>();
  private final SlowRequestLog log = new SlowRequestLog(lines::add);

  @Test
  void logsRecurringStagesWithTheirNodesAndRetries() {
    RequestTrace trace = new RequestTrace(1_000);
    trace.enterStage(Stage.METADATA_READ, 3_000);
    trace.enterStage(Stage.BLOB_READ, 10_000);
    trace.enterStage(Stage.METADATA_READ, 30_000);
    trace.enterStage(Stage.PROCESSING, 130_000);
    List.of(1, 2, 1).forEach(id -> trace.recordNode(createNode(id)));
    trace.recordRetry();

    log.logRequest(trace, 0, () -> "requestId=A");

    assertThat(lines)
        .containsExactly(
            "Slow request: requestId=A stageMicros=processing:2,metadata_read:107,blob_read:20"
                + " nodes=host:1,host:2 retries=1 omittedLines=0");
  }

  @Test
  void ignoresATimeBeforeTheCurrentStage() {
    RequestTrace trace = new RequestTrace(100);
    trace.enterStage(Stage.COMMIT, 90);
    trace.enterStage(Stage.PROCESSING, 130);

    assertThat(trace.getStageNanos(Stage.PROCESSING)).isZero();
    assertThat(trace.getStageNanos(Stage.COMMIT)).isEqualTo(trace.getTotalNanos()).isEqualTo(30);
  }

  @Test
  void keepsTheFirstNodesAndTheLatestOne() {
    RequestTrace trace = new RequestTrace(0);
    IntStream.rangeClosed(1, 9).forEach(id -> trace.recordNode(createNode(id)));

    assertThat(trace.listNodes()).extracting(NodeRef::id).containsExactly(1, 2, 3, 4, 5, 9);
  }

  @Test
  void countsNoTimeOfTheClientAsSlow() {
    assertThat(SlowRequestLog.isSlow(createTrace(Stage.COMMIT, 500))).isTrue();
    assertThat(SlowRequestLog.isSlow(createTrace(Stage.COMMIT, 499))).isFalse();
    assertThat(SlowRequestLog.isSlow(createTrace(Stage.CLIENT_BODY, 60_000))).isFalse();
  }

  @Test
  void limitsTheRateOfLinesAndCountsTheOmittedOnes() {
    RequestTrace trace = createTrace(Stage.COMMIT, 500);
    for (int index = 0; index < SlowRequestLog.MAX_LINES_PER_WINDOW + 7; index++) {
      log.logRequest(trace, index, () -> "");
    }
    assertThat(lines).hasSize(SlowRequestLog.MAX_LINES_PER_WINDOW);

    log.logRequest(trace, SlowRequestLog.WINDOW_NANOS, () -> "");
    assertThat(lines.getLast()).endsWith("nodes=- retries=0 omittedLines=7");
  }

  @Test
  void sumsTheStagesByTheLatencyOfTheirRequests() {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    StageMetrics metrics = new StageMetrics(registry, "write");
    List.of(7, 8, 9, 5000)
        .forEach(millis -> metrics.recordTrace(createTrace(Stage.COMMIT, millis)));

    assertThat(registry.getMeters())
        .extracting(meter ->
            meter.getId().getTag("band")
                + " "
                + meter.getId().getTag("stage")
                + " "
                + Math.round(meter.measure().iterator().next().getValue() * 1000))
        .containsExactlyInAnyOrder(
            "0.008 null 2000",
            "0.008 commit 15",
            "0.012 null 1000",
            "0.012 commit 9",
            "+Inf null 1000",
            "+Inf commit 5000");
  }

  private static RequestTrace createTrace(Stage stage, long millis) {
    RequestTrace trace = new RequestTrace(0);
    trace.enterStage(stage, 0);
    trace.enterStage(Stage.PROCESSING, MILLISECONDS.toNanos(millis));
    return trace;
  }

  private static NodeRef createNode(int id) {
    return new NodeRef(id, "host:" + id);
  }
}
