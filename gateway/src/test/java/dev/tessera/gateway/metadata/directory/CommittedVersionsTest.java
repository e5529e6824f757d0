package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.s3.server.Exchange;
import org.junit.jupiter.api.Test;

class CommittedVersionsTest {
  private long nowNanos;

  @Test
  void returnsOnlyEarlierVersionsAndTheRecentOnesExactly() {
    CommittedVersions versions = new CommittedVersions(() -> nowNanos);
    for (nowNanos = 1; nowNanos <= 10_000; nowNanos++) {
      versions.observeCommit(1, nowNanos);
    }
    assertThat(versions.getVersionBefore(1, Exchange.UNKNOWN_TIME)).isZero();
    for (long nanos = 2; nanos <= 10_001; nanos++) {
      assertThat(versions.getVersionBefore(1, nanos))
          .isBetween(nanos > 9_500 ? nanos - 1 : 1, nanos - 1);
    }
  }

  @Test
  void returnsOnlyVersionsWhoseRequestWasCreatedLater() {
    CommittedVersions versions = new CommittedVersions(() -> nowNanos);
    versions.observeWrite(1, 11, 100);
    versions.observeWrite(1, 12, 50);
    versions.observeWrite(1, 13, 200);

    assertThat(versions.getVersionAfter(1, 99)).isEqualTo(11);
    assertThat(versions.getVersionAfter(1, 100)).isEqualTo(13);
    assertThat(versions.getVersionAfter(1, 200)).isZero();
    assertThat(versions.getLatestVersion(1)).isEqualTo(13);
  }
}
