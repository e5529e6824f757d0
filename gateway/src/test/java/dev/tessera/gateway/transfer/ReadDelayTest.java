package dev.tessera.gateway.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadDelayTest {
  private final ReadDelay delay = new ReadDelay(0);

  @Test
  void addsUpThePausesNearTheEndOfABody() {
    delay.endPause(0, 6_000);
    assertThat(delay.isExcessive()).isFalse();

    delay.startPause(7_000);
    delay.endPause(4 << 20, 11_001);

    assertThat(delay.isExcessive()).isTrue();
  }

  @Test
  void ignoresASlowClientAndPausesEarlyInALongBody() {
    delay.endPause(0, 2 * ReadDelay.MAX_DELAY_MILLIS);

    delay.startPause(600_000);
    delay.endPause(ReadDelay.MAX_BUFFERED_BYTES + 1, 600_005);

    assertThat(delay.isExcessive()).isFalse();
  }
}
