package dev.tessera.blob.store;

import static dev.tessera.blob.store.CommitPacer.MAX_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPacerTest {
  private long nowNanos = Long.MAX_VALUE - 1_000;
  private final CommitPacer pacer = new CommitPacer(nowNanos);

  @Test
  void followsTheRateOfDeferrableRecordsUpToTheMaximum() {
    assertThat(commitForOneSecond(0)).isZero();
    assertThat(commitForOneSecond(1)).isEqualTo(MAX_INTERVAL_NANOS / 2);
    assertThat(commitForOneSecond(50)).isEqualTo(MAX_INTERVAL_NANOS);
    assertThat(commitForOneSecond(0)).isZero();
  }

  @Test
  void forgetsTheRateOfABurstBeforeAnIdlePeriod() {
    commitForOneSecond(3);
    nowNanos += 1_000_000_000;
    assertThat(pacer.computeIntervalNanos(nowNanos)).isZero();
  }

  /** Commits every millisecond, and returns the last interval. */
  private long commitForOneSecond(int deferrableCount) {
    long intervalNanos = -1;
    for (int count = 0; count < 1_000; count++) {
      nowNanos += 1_000_000;
      pacer.addDeferrableRecords(deferrableCount);
      intervalNanos = pacer.computeIntervalNanos(nowNanos);
    }
    return intervalNanos;
  }
}
