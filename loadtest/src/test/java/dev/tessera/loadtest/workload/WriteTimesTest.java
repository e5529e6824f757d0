package dev.tessera.loadtest.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTimesTest {
  private final WriteTimes times = new WriteTimes();

  @ParameterizedTest
  @ValueSource(longs = {-5, 0, Integer.MAX_VALUE, 1L << 40})
  void classifiesReadByEndOfLastWrite(long endMillis) {
    times.recordWrite(7, endMillis);

    assertThat(times.findOverlap(7, endMillis - 1)).isEqualTo(WriteOverlap.IN_FLIGHT);
    assertThat(times.findOverlap(7, endMillis)).isEqualTo(WriteOverlap.RECENT);
    assertThat(times.findOverlap(7, endMillis + WriteOverlap.RECENT_MILLIS + 1))
        .isEqualTo(WriteOverlap.NONE);
  }

  @Test
  void ignoresWritesOfOtherKeys() {
    assertThat(times.findOverlap(0, 0)).isEqualTo(WriteOverlap.NONE);
    times.recordWrite(WriteTimes.SLOT_COUNT, 10);
    assertThat(times.findOverlap(0, 0)).isEqualTo(WriteOverlap.NONE);
  }
}
