package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeavyHittersTest {
  private long nowMillis;
  private final HeavyHitters<String> hitters = new HeavyHitters<>(10, () -> nowMillis);

  @Test
  void findsABusyKeyAmongManyAndForgetsIt() {
    for (int index = 0; index < 100_000; index++) {
      hitters.recordSample(index % 10 == 0 ? "viral" : "user" + index, 1, 0, "");
    }
    nowMillis += HeavyHitters.WINDOW_MILLIS;
    HeavyHitters.Hitter<String> busiest = hitters.getHitters().getFirst();
    assertThat(busiest.key()).isEqualTo("viral");
    assertThat(busiest.requestsPerSecond()).isBetween(18_000.0, 20_000.0);

    nowMillis += HeavyHitters.WINDOW_MILLIS;
    assertThat(hitters.getHitters()).isEmpty();
  }

  @Test
  void ranksFewCostlyRequestsAboveManyCheapOnes() {
    for (int index = 0; index < 100_000; index++) {
      if (index % 1_000 == 0) {
        hitters.recordSample("downloader", 300, 5_000_000, "photos/" + index + "/");
      }
      hitters.recordSample(index % 10 == 0 ? "poller" : "user" + index, 1, 0, "");
    }
    nowMillis += HeavyHitters.WINDOW_MILLIS;

    HeavyHitters.Hitter<String> heaviest = hitters.getHitters().getFirst();
    assertThat(heaviest.key()).isEqualTo("downloader");
    assertThat(heaviest.requestsPerSecond()).isEqualTo(200);
    assertThat(heaviest.bytesPerSecond()).isEqualTo(1e9);
    assertThat(heaviest.prefix()).isEqualTo("photos/99000/");
  }
}
