package dev.tessera.raft.jraft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import org.junit.jupiter.api.Test;

class AppendTimesTest {
  private final AppendTimes times = new AppendTimes();

  @Test
  void returnsAnAgeOnlyForTheSameIndexAndTerm() {
    times.addEntry(new LogId(5, 2), 100);

    assertThat(times.getAgeNanos(5, 2, 130)).isEqualTo(30);
    assertThat(times.getAgeNanos(5, 3, 130)).isZero();
    assertThat(times.getAgeNanos(5 + AppendTimes.MAX_ENTRY_COUNT, 2, 130)).isZero();
  }
}
