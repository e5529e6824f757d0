package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonotonicClocksTest {
  private static final long MILLISECOND = 1_000_000;

  private final MonotonicClocks clocks = new MonotonicClocks();

  @Test
  void keepsTheBoundOfAFastPollAfterASlowOne() {
    addSample(5_000, 0, 1);
    addSample(5_900, 100, 901);

    assertThat(convertMillis(1_000)).isBetween(6_000L, 6_002L);
  }

  @ParameterizedTest
  @ValueSource(longs = {70, 900_000})
  void followsANodeWhoseClockHasChanged(long nodeMillis) {
    addSample(5_000, 0, 1);
    addSample(nodeMillis, 1_000, 1_001);

    assertThat(convertMillis(1_000)).isBetween(nodeMillis, nodeMillis + 2);
  }

  @Test
  void showsTheUncertaintyOfASlowPoll() {
    addSample(5_000, 0, 300);

    assertThat(clocks.convertTime("node", 300 * MILLISECOND).minNanos() / MILLISECOND)
        .isEqualTo(5_000);
    assertThat(convertMillis(300)).isEqualTo(5_301);
  }

  @Test
  void noticesOnlyThatTheLocalClockHasStoodStill() {
    assertThat(addSample(5_000, 0, 1)).isFalse();
    assertThat(addSample(9_000, 1_000, 4_001)).as("a slow poll").isFalse();
    assertThat(addSample(70, 5_000, 5_001)).as("a reboot").isFalse();

    assertThat(addSample(1_570, 6_000, 6_001)).isTrue();
  }

  @Test
  void knowsNoClockWithoutARecentSample() {
    assertThat(clocks.convertTime("node", 0)).isNull();
    addSample(5_000, 0, 1);

    assertThat(clocks.convertTime("node", 31_000 * MILLISECOND)).isNull();
  }

  private boolean addSample(long nodeMillis, long sentMillis, long receivedMillis) {
    return clocks.addSample(
        "node",
        /* clockId= */ 1,
        nodeMillis,
        sentMillis * MILLISECOND,
        receivedMillis * MILLISECOND);
  }

  private long convertMillis(long localMillis) {
    return clocks.convertTime("node", localMillis * MILLISECOND).maxNanos() / MILLISECOND;
  }
}
