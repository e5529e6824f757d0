package dev.tessera.blob.store;

import static dev.tessera.blob.store.CommitPacer.LONG_INTERVAL_NANOS;
import static dev.tessera.blob.store.CommitPacer.SHORT_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPacerTest {
  private long nowNanos = Long.MAX_VALUE - 1_000;
  private final CommitPacer pacer = new CommitPacer(nowNanos);

  @Test
  void pacesOtherRecordsByTheSizeOfTheCommitAlone() {
    assertThat(commitForOneSecond(3, 0)).isZero();
    assertThat(commitForOneSecond(12, 0)).isEqualTo(SHORT_INTERVAL_NANOS);
    assertThat(commitForOneSecond(48, 0)).isEqualTo(LONG_INTERVAL_NANOS);
  }

  @Test
  void defersSmallCommitsOnlyWhileDeferrableRecordsArriveQuickly() {
    assertThat(commitForOneSecond(1, 1)).isZero();
    assertThat(commitForOneSecond(3, 3)).isEqualTo(LONG_INTERVAL_NANOS);
    assertThat(commitForOneSecond(3, 1)).isZero();
  }

  @Test
  void forgetsTheRateOfABurstBeforeAnIdlePeriod() {
    commitForOneSecond(3, 3);
    nowNanos += 1_000_000_000;
    assertThat(pacer.computeIntervalNanos(1, nowNanos)).isZero();
  }

  /** Commits every millisecond, and returns the last interval. */
  private long commitForOneSecond(int recordCount, int deferrableCount) {
    long intervalNanos = -1;
    for (int count = 0; count < 1_000; count++) {
      nowNanos += 1_000_000;
      pacer.addDeferrableRecords(deferrableCount);
      intervalNanos = pacer.computeIntervalNanos(recordCount, nowNanos);
    }
    return intervalNanos;
  }
}
