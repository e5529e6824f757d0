package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.offset;
import static org.assertj.core.api.Assertions.within;

import dev.tessera.node.LostCpuMeter.ProcessTicks;
import dev.tessera.protocol.cluster.MachineSpeed;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostCpuMeterTest {
  private static final BitSet CORES = LostCpuMeter.parseCores("1");

  private static final ProcessTicks NO_TICKS = new ProcessTicks(0, 0);

  private final LostCpuMeter meter = new LostCpuMeter();

  @ParameterizedTest
  @CsvSource({
    // Stolen time counts relative to the demand.
    "180, 0, 0, 20, 200, 53",
    "100, 0, 0, 200, 100, 50",
    "240, 0, 0, 140, 20, 8",
    "2, 0, 0, 396, 2, 2",
    "0, 0, 0, 0, 0, 0",
    // The process alone saturates its cores.
    "400, 0, 0, 0, 0, 0",
    // Another process takes half of saturated cores, or leaves half of them idle, or is niced.
    "200, 200, 0, 0, 0, 50",
    "40, 160, 0, 200, 0, 0",
    "40, 0, 360, 0, 0, 0",
    "100, 100, 0, 0, 200, 75"
  })
  void countsOnlyTheTimeThatOthersTake(
      long own, long other, long niced, long idle, long steal, int expectedPercent) {
    for (long second = 1_000; second < 1_030; second++) {
      meter.addSample(
          List.of(
              "cpu  9 9 9 9 9 9 9 9 0 0",
              "cpu0 %d 0 0 0 0 0 0 %d 0 0".formatted(second * 50, second * 50),
              "cpu1 %d %d 0 %d 7 0 0 %d 0 0"
                  .formatted(second * (own + other), second * niced, second * idle, second * steal),
              "intr 1 2"),
          CORES,
          new ProcessTicks(second * own, 0));
    }
    if (own > 0) {
      assertThat((double) meter.getIdleCorePercent()).isCloseTo(idle / 4.0, offset(0.6));
    }
    assertThat(meter.getPercent()).isEqualTo(expectedPercent);
    long busy = own + other + niced + steal;
    assertThat(meter.getUtilization())
        .isCloseTo((double) busy / Math.max(1, busy + idle), within(0.01));
  }

  /** The first case is a busy storage node of a fleet whose network runs in another process. */
  @ParameterizedTest
  @CsvSource({"138, 62, 168, 134, 9", "20, 10, 20, 380, 89"})
  void countsOnlyTheSystemTimeThatTheProcessDoesNotExplain(
      long ownUser, long ownSystem, long user, long system, int expectedPercent) {
    for (long second = 1_000; second < 1_030; second++) {
      meter.addSample(
          List.of(
              "cpu1 %d 0 %d 0 0 0 %d 0 0 0"
                  .formatted(
                      second * user, second * system, user + system < 400 ? second * 23 : 0)),
          CORES,
          ProcessTicks.parseLine(
              "7 (a) b) S 1 1 1 0 -1 0 9 0 0 0 %d %d 0 0\n"
                  .formatted(second * ownUser, second * ownSystem)));
    }
    assertThat(meter.getPercent()).isEqualTo(expectedPercent);
  }

  @Test
  void skipsTheSampleAfterAChangeOfCores() {
    List<String> lines = List.of("cpu0 0 0 0 9 0 0 0 0 0 0", "cpu1 9000 0 0 0 0 0 0 9000 0 0");
    meter.addSample(lines, LostCpuMeter.parseCores("0"), NO_TICKS);
    meter.addSample(lines, CORES, NO_TICKS);
    assertThat(meter.getPercent()).isZero();
  }

  @Test
  void parsesRangesOfCores() {
    assertThat(LostCpuMeter.parseCores("\t0-2,8,10-11").stream())
        .containsExactly(0, 1, 2, 8, 10, 11);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cpu1", "cpu1 1 2 3 4", "cpu1 1 2 3 4 5 6 7 x"})
  void rejectsALineWithoutStolenTime(String line) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> meter.addSample(List.of(line), CORES, NO_TICKS));
  }

  @Test
  void samplesThisProcessAndTheLatestSyncs() {
    MeterRegistry meters = new SimpleMeterRegistry();
    SpeedSampler sampler = new SpeedSampler(meters);
    Timer syncs = meters.timer("tessera.raft.log.sync");
    syncs.record(Duration.ofMillis(100));
    MachineSpeed first = sampler.sampleSpeed();
    syncs.record(Duration.ofMillis(2));
    syncs.record(Duration.ofMillis(4));
    MachineSpeed second = sampler.sampleSpeed();
    assertThat(second.coreSetId()).isNotZero().isEqualTo(first.coreSetId());
    assertThat(second.lostCpuPercent()).isBetween(0, 100);
    assertThat(second.syncMicros()).isEqualTo(3_000);
  }
}
