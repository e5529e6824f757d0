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

  @Test
  void leavesLaterAndLaterIfOnlyLeadingMakesTheNodeSlow() {
    assertThat(LongStream.generate(this::runSlowTerm).limit(6).toArray())
        .containsExactly(3_000, 12_000, 48_000, 192_000, 768_000, 768_000);

    nowMillis += 1_536_000;

    assertThat(runSlowTerm()).isEqualTo(3_000);
  }

  @Test
  void staysThroughShortSlowPeriods() {
    backoff.startTerm(nowMillis);

    for (int step = 1; step < 100; step++) {
      assertThat(backoff.tryLeave(step % 5 != 0, nowMillis + 500L * step)).isFalse();
    }
  }

  /** Returns the duration of a term that is slow from its start, and lets another replica lead. */
  private long runSlowTerm() {
    long startMillis = nowMillis;
    backoff.startTerm(startMillis);
    while (!backoff.tryLeave(/* isSlow= */ true, nowMillis)) {
      nowMillis += 500;
    }
    long durationMillis = nowMillis - startMillis;
    nowMillis += 45_000;
    return durationMillis;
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
