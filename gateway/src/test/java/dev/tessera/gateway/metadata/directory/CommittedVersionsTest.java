package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.ClientConnection;
import org.junit.jupiter.api.Test;

class CommittedVersionsTest {
  private long nowNanos;

  @Test
  void returnsOnlyEarlierVersionsAndTheRecentOnesExactly() {
    CommittedVersions versions = new CommittedVersions(() -> nowNanos);
    for (nowNanos = 1; nowNanos <= 10_000; nowNanos++) {
      versions.observeCommit(1, nowNanos);
    }
    assertThat(versions.getVersionBefore(1, ClientConnection.NO_PROOF)).isZero();
    for (long nanos = 2; nanos <= 10_001; nanos++) {
      assertThat(versions.getVersionBefore(1, nanos))
          .isBetween(nanos > 9_500 ? nanos - 1 : 1, nanos - 1);
    }
  }
}
