package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.VirtualScheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageClocksTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final StorageClocks clocks = new StorageClocks(scheduler);

  @ParameterizedTest
  @CsvSource({
    "10000, 50000 50000 50000, 50000",
    "90000, 50000 50000 99000, 50000",
    "50100, 50000 50000 99000, 50100",
    "50000, 50000 99000, 50000",
    "50000, 99000, 50000"
  })
  void oneWrongClockHasNoEffect(long localMillis, String storageClocks, long expectedMillis) {
    int nodeCount = 0;
    for (String clock : storageClocks.split(" ", -1)) {
      clocks.addSample("node" + nodeCount++, Long.parseLong(clock), scheduler.getMillis());
    }
    assertThat(clocks.correctTime(localMillis)).isEqualTo(expectedMillis);
  }
}
