package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopStallsTest {
  private static final long MILLISECOND = 1_000_000;

  private final LoopStalls stalls = new LoopStalls(0);

  @Test
  void reportsNoStallOfAPunctualLoop() {
    stalls.recordTick(30 * MILLISECOND);

    assertThat(stalls.getRecentStallNanos(60 * MILLISECOND)).isZero();
  }

  @Test
  void reportsAStallBeforeAndShortlyAfterTheNextTick() {
    assertThat(stalls.getRecentStallNanos(1_025 * MILLISECOND)).isEqualTo(1_000 * MILLISECOND);
    stalls.recordTick(1_025 * MILLISECOND);
    stalls.recordTick(1_090 * MILLISECOND);
    assertThat(stalls.getRecentStallNanos(1_100 * MILLISECOND)).isEqualTo(1_000 * MILLISECOND);

    for (long millis = 1_115; millis < 2_030; millis += 25) {
      stalls.recordTick(millis * MILLISECOND);
    }
    assertThat(stalls.getRecentStallNanos(2_020 * MILLISECOND)).isEqualTo(1_000 * MILLISECOND);
    assertThat(stalls.getRecentStallNanos(2_030 * MILLISECOND)).isZero();
    assertThat(stalls.getTotalNanos(2_030 * MILLISECOND)).isEqualTo(1_040 * MILLISECOND);
  }
}
