package dev.tessera.metadata.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.OwnedRange;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private static final KeyRange FIRST = KeyRange.ofBucket(1);
  private static final KeyRange SECOND = KeyRange.ofBucket(2);

  private final LoadMeter meter = new LoadMeter(new SimpleMeterRegistry(), 0);
  private long nowMillis;

  @BeforeEach
  void ownAllKeys() {
    setRange(KeyRange.ALL);
  }

  @Test
  void samplesAWholeSecondJustAfterTheRateHasJumped() {
    readKeys(1, 100, 500);
    readKeys(2, 100, 500);

    assertThat(meter.getDistribution().getMeanShare(FIRST).reads()).isBetween(0.45, 0.55);
  }

  @Test
  void samplesEnoughKeysAgainAfterTheRateHasFallen() {
    readKeys(1, 100, 3_000);
    readKeys(2, 1, 15_000);

    assertThat(meter.getDistribution().getMeanShare(SECOND).reads()).isOne();
    assertThat(meter.hasEnoughKeys(nowMillis)).isTrue();
  }

  @Test
  void keepsTheSampleOfTheRemainingRangeAfterAHandoff() {
    readKeys(1, 1, 1_000);
    readKeys(2, 1, 1_000);

    setRange(FIRST);

    assertThat(meter.hasEnoughKeys(nowMillis)).isTrue();
    assertThat(meter.getDistribution().getMeanShare(FIRST).reads()).isOne();
  }

  @Test
  void needsHalfASecondOfNewKeysAfterAnAdoption() {
    setRange(FIRST);
    readKeys(1, 1, 1_000);

    setRange(KeyRange.ALL);

    readKeys(2, 100, 400);
    assertThat(meter.hasEnoughKeys(nowMillis)).isFalse();
    readKeys(2, 100, 200);
    assertThat(meter.hasEnoughKeys(nowMillis)).isTrue();
  }

  private void setRange(KeyRange range) {
    meter.setRanges(List.of(new OwnedRange(range, 0)));
  }

  private void readKeys(long bucketId, int keysPerMillisecond, int durationMillis) {
    List<ObjectKey> keys = Collections.nCopies(keysPerMillisecond, ObjectKey.of(bucketId, "key"));
    for (int count = 0; count < durationMillis; count++) {
      meter.recordReadKeys(keys, ++nowMillis);
      if (nowMillis % 1_000 == 0) {
        meter.closeWindow(nowMillis);
      }
    }
  }
}
