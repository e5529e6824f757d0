package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.FailureDetector;
import org.junit.jupiter.api.Test;

/** A slow call asks for a refresh every 10 ms. */
class RefreshLimiterTest implements FailureDetector {
  private final RefreshLimiter limiter = new RefreshLimiter(this);
  private EpochRecord record = MockGroup.RECORD;
  private String suspectedAddress = "";
  private long nowMillis;

  @Test
  void refreshesTwiceASecondAfterTheTimeOfAFailover() {
    assertThat(countRefreshes(1_000)).isEqualTo(100);
    countRefreshes(1_000);

    assertThat(countRefreshes(10_000)).isBetween(19, 21);
  }

  @Test
  void startsAgainAfterAPauseOrInANewEpoch() {
    countRefreshes(5_000);
    nowMillis += 50_000;
    assertThat(countRefreshes(1_000)).isEqualTo(100);

    countRefreshes(5_000);
    record =
        new EpochRecord(
            2, false, 1, record.leader(), record.ranges(), record.witness(), record.fenceSet());
    assertThat(countRefreshes(1_000)).isEqualTo(100);
  }

  @Test
  void delaysNoRefreshWhileTheLeaderOrTheWitnessIsSuspected() {
    countRefreshes(5_000);
    suspectedAddress = record.leader().address();
    assertThat(countRefreshes(5_000)).isEqualTo(500);

    suspectedAddress = record.witness().node().address();
    assertThat(countRefreshes(5_000)).isEqualTo(500);
  }

  private int countRefreshes(int durationMillis) {
    int count = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 10) {
      count += limiter.admitRefresh(1, record, nowMillis) ? 1 : 0;
    }
    return count;
  }

  @Override
  public boolean isSuspected(String address) {
    return address.equals(suspectedAddress);
  }
}
