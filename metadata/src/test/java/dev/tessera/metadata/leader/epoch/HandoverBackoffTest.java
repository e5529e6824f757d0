package dev.tessera.metadata.leader.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HandoverBackoffTest {
  private final HandoverBackoff backoff = new HandoverBackoff();
  private long nowMillis = -1_000_000;

  @Test
  void doublesTheDelayForAFlappingNodeUntilAHandoverLasts() {
    assertThat(LongStream.generate(() -> runTerm(0)).limit(4).toArray())
        .containsExactly(10_000, 20_000, 40_000, 40_000);

    nowMillis += 120_000;

    assertThat(runTerm(0)).isEqualTo(10_000);
  }

  @Test
  void countsTheDelayFromTheEndOfTheSuspicion() {
    assertThat(runTerm(90_000)).isEqualTo(100_000);
  }

  /**
   * Returns the duration of a term in whose first {@code suspectedMillis} the target is suspected.
   */
  private long runTerm(long suspectedMillis) {
    long startMillis = nowMillis;
    backoff.startTerm(startMillis);
    while (!backoff.tryStartHandover(nowMillis - startMillis <= suspectedMillis, nowMillis)) {
      nowMillis += 500;
    }
    return nowMillis - startMillis;
  }
}
