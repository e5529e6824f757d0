package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BodyDelayTest {
  private static final long MILLISECOND = 1_000_000;

  private final LoopStalls stalls = new LoopStalls(0);
  private final BodyDelay delay = new BodyDelay();
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "0, 400, 0, 0",
    "400, 400, 400, 375",
    "1500, 0, 1500, 1475",
    "1500, 400, 1900, 1875",
    "1500, 9000, 3000, 2950"
  })
  void countsTheTransferAfterALongWait(
      int waitMillis, int transferMillis, long expectedAfterHold, long expectedAfterStall) {
    assertThat(new BodyDelayTest().measureDelay(waitMillis, false, transferMillis))
        .isEqualTo(expectedAfterHold);
    assertThat(measureDelay(waitMillis, true, transferMillis)).isEqualTo(expectedAfterStall);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "300, 300", "400, 400", "450, 400"})
  void countsAQueueWaitOnlyUntilTheLastByteHasArrived(int arrivalMillis, long expectedMillis) {
    runLoop(400, /* readsBody= */ false);
    delay.recordQueueWait(nowNanos, nowNanos);
    runLoop(50, /* readsBody= */ true);

    // Each attempt of a write polls its socket.
    delay.recordArrival(arrivalMillis * MILLISECOND);
    delay.recordArrival(arrivalMillis * MILLISECOND);

    assertThat(delay.computeNanos(nowNanos) / MILLISECOND).isEqualTo(expectedMillis);
  }

  /** The body is read for 2 s before the wait. A stall counts from the tick that it has missed. */
  private long measureDelay(int waitMillis, boolean isStall, int transferMillis) {
    runLoop(2_000, /* readsBody= */ true);
    if (isStall) {
      nowNanos += waitMillis * MILLISECOND;
      stalls.recordTick(nowNanos);
    } else {
      runLoop(waitMillis, /* readsBody= */ false);
      delay.recordHold(waitMillis * MILLISECOND, nowNanos);
    }
    delay.recordContent(1, stalls, nowNanos);
    runLoop(transferMillis, /* readsBody= */ true);
    return delay.computeNanos(nowNanos) / MILLISECOND;
  }

  private void runLoop(int durationMillis, boolean readsBody) {
    for (long millis = 0; millis < durationMillis; millis += LoopStalls.TICK_MILLIS) {
      nowNanos += LoopStalls.TICK_MILLIS * MILLISECOND;
      stalls.recordTick(nowNanos);
      if (readsBody) {
        delay.recordContent(64 << 10, stalls, nowNanos);
      }
    }
  }
}
