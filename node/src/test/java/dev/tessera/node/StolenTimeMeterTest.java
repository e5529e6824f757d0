package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StolenTimeMeterTest {
  private final StolenTimeMeter meter = new StolenTimeMeter();

  @ParameterizedTest
  @CsvSource({
    "180, 20, 200, 53",
    "100, 200, 100, 50",
    "240, 140, 20, 8",
    "2, 396, 2, 2",
    "0, 0, 0, 0"
  })
  void comparesTheStolenTimeWithTheDemand(long user, long idle, long steal, int expectedPercent) {
    for (long second = 1_000; second < 1_030; second++) {
      meter.addSample(
          "cpu  %d 0 0 %d 7 0 0 %d 0 0".formatted(second * user, second * idle, second * steal));
    }

    assertThat(meter.getPercent()).isEqualTo(expectedPercent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cpu  1 2 3 4", "cpu  1 2 3 4 5 6 7 x"})
  void rejectsALineWithoutStolenTime(String line) {
    assertThatIllegalArgumentException().isThrownBy(() -> meter.addSample(line));
  }
}
