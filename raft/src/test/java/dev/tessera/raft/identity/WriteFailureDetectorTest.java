package dev.tessera.raft.identity;

import static dev.tessera.raft.identity.WriteFailureDetector.MAX_FAILURE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystemException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteFailureDetectorTest {
  private final WriteFailureDetector detector = new WriteFailureDetector();

  @Test
  void diskFailsOnlyAfterConsecutiveFailuresWithFreeSpace() {
    recordFailures(2 * MAX_FAILURE_COUNT, 0);
    recordFailures(MAX_FAILURE_COUNT - 1, 1 << 30);
    detector.recordSuccess();
    recordFailures(MAX_FAILURE_COUNT - 1, 1 << 30);
    assertThat(detector.getDiskFailure()).isNotDone();

    recordFailures(1, 1 << 30);
    assertThat(detector.getDiskFailure()).isDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Too many open files"})
  void exhaustedResourceIsNoDiskFailure(String reason) {
    for (int index = 0; index < 2 * MAX_FAILURE_COUNT; index++) {
      detector.recordFailure(new FileSystemException("identity.tmp", null, reason), 1 << 30);
    }

    assertThat(detector.getDiskFailure()).isNotDone();
  }

  private void recordFailures(int count, long usableBytes) {
    for (int index = 0; index < count; index++) {
      detector.recordFailure(new IOException("Read-only file system"), usableBytes);
    }
  }
}
