package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class WarmUpPolicyTest {
  private long nowMillis;
  private long clusterReadyMillis;

  @Test
  void runsOnlyUntilTheClusterIsReadyWithoutABusyPeer() {
    clusterReadyMillis = 2_300;

    assertThat(measureDurationMillis(() -> nowMillis, () -> false)).isEqualTo(2_300);
  }

  @Test
  void skipsTheWarmUpWithoutABusyPeer() {
    assertThat(measureDurationMillis(() -> nowMillis, () -> false)).isZero();
  }

  @Test
  void endsWhenNoPeerIsBusyAnyMore() {
    assertThat(measureDurationMillis(() -> nowMillis, () -> nowMillis < 2_500)).isEqualTo(3_000);
  }

  @Test
  void endsWhenTheCompilerIsIdle() {
    assertThat(measureDurationMillis(() -> Math.min(nowMillis, 4_000), () -> true))
        .isEqualTo(5_000);
  }

  @Test
  void endsAtTheTimeLimit() {
    assertThat(measureDurationMillis(() -> nowMillis, () -> true))
        .isEqualTo(WarmUpPolicy.MAX_DURATION_MILLIS);
  }

  private long measureDurationMillis(LongSupplier compilationMillis, BooleanSupplier hasBusyPeer) {
    WarmUpPolicy policy =
        new WarmUpPolicy(
            () -> nowMillis, compilationMillis, () -> nowMillis < clusterReadyMillis, hasBusyPeer);
    while (policy.shouldContinue()) {
      nowMillis += 100;
    }
    assertThat(policy.shouldContinue()).isFalse();
    return nowMillis;
  }
}
