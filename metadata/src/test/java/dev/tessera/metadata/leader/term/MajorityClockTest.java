package dev.tessera.metadata.leader.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MajorityClockTest {
  private static final long NOW = 1_000_000;
  private static final long FAR_AHEAD = 9_000_000;

  @Test
  void ignoresOneClockThatIsAheadAlsoWhileAReplicaIsDown() {
    assertThat(MajorityClock.findMajorityReading(List.of(FAR_AHEAD), 3)).isZero();
    assertThat(MajorityClock.findMajorityReading(List.of(FAR_AHEAD, NOW), 3)).isEqualTo(NOW);
    assertThat(MajorityClock.findMajorityReading(List.of(NOW, 1L, FAR_AHEAD), 3)).isEqualTo(NOW);
  }

  @Test
  void advancesBetweenPollsOnlyAsFarAsBothLocalClocksAgree() {
    assertThat(MajorityClock.extrapolate(NOW, 200, FAR_AHEAD)).isEqualTo(NOW + 200);
    assertThat(MajorityClock.extrapolate(NOW, FAR_AHEAD, NOW + 200)).isEqualTo(NOW + 200);
    assertThat(MajorityClock.extrapolate(NOW, 200, 1)).isEqualTo(NOW);
    assertThat(MajorityClock.extrapolate(NOW, FAR_AHEAD, FAR_AHEAD)).isEqualTo(NOW + 1_000);
  }
}
