package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HotPrefixesTest {
  private long nowMillis;
  private final HotPrefixes prefixes = new HotPrefixes(10, () -> nowMillis);

  @Test
  void findsBusyPrefixAmongManyAndForgetsIt() {
    for (int index = 0; index < 100_000; index++) {
      prefixes.recordSample(
          "photos", (index % 10 == 0 ? "viral" : "user" + index) + "/image" + index);
    }
    nowMillis += HotPrefixes.WINDOW_MILLIS;
    HotPrefixes.Rate busiest = prefixes.getRates().getFirst();
    assertThat(busiest.prefix()).isEqualTo("photos/viral/");
    assertThat(busiest.requestsPerSecond()).isBetween(18_000.0, 20_000.0);

    nowMillis += HotPrefixes.WINDOW_MILLIS;
    assertThat(prefixes.getRates()).isEmpty();
  }
}
