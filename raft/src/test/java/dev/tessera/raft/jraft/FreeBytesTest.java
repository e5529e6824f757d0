package dev.tessera.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.raft.jraft.storage.DiskHealth;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The free space that a node reports agrees with the condition by which its groups refuse writes.
 */
class FreeBytesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hasNoFreeBytesExactlyWhenFull(boolean isFull, @TempDir Path directory) throws IOException {
    long minFreeBytes = isFull ? Files.getFileStore(directory).getTotalSpace() + 1 : 0;
    DiskHealth health = new DiskHealth(directory, minFreeBytes, new SimpleMeterRegistry());
    health.sampleFreeSpace();

    assertThat(health.getCondition().full()).isEqualTo(isFull);
    assertThat(health.readFreeBytes() == 0).isEqualTo(isFull);
  }
}
