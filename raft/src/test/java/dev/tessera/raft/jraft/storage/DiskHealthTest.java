package dev.tessera.raft.jraft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskHealthTest {
  private static final long GIB = 1L << 30;

  /** Above the proportional reserve of any disk. */
  private static final long MIN_FREE_BYTES = 100 * GIB;

  @Test
  void leavesRoomForTheCompactionOfAllStores(@TempDir Path directory) throws IOException {
    DiskHealth health = new DiskHealth(directory, MIN_FREE_BYTES, new SimpleMeterRegistry());
    assertThat(health.isFull(MIN_FREE_BYTES)).isFalse();

    health.recordTableBytes("first", GIB);
    health.recordTableBytes("second", GIB / 2);
    assertThat(health.isFull(MIN_FREE_BYTES + 3 * GIB - 1)).isTrue();
    assertThat(health.isFull(MIN_FREE_BYTES + 3 * GIB)).isFalse();

    health.recordTableBytes("first", 500 * GIB);
    assertThat(health.isFull(MIN_FREE_BYTES + 8 * GIB)).isFalse();
  }

  @Test
  void snapshotLeavesRoomForTheCompactionOfOtherStores(@TempDir Path directory) throws IOException {
    DiskHealth health = new DiskHealth(directory, MIN_FREE_BYTES, new SimpleMeterRegistry());
    health.recordTableBytes("first", GIB);

    assertThat(health.hasRoomForSnapshot("new", MIN_FREE_BYTES / 2 + 2 * GIB - 1)).isFalse();
    assertThat(health.hasRoomForSnapshot("new", MIN_FREE_BYTES / 2 + 2 * GIB)).isTrue();
    assertThat(health.hasRoomForSnapshot("first", MIN_FREE_BYTES / 2)).isTrue();
  }
}
