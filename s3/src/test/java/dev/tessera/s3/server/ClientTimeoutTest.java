package dev.tessera.s3.server;

import static dev.tessera.s3.server.ClientTimeout.CHECKS_PER_TIMEOUT;
import static dev.tessera.s3.server.ConnectionSlot.MIN_PROGRESS_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.s3.server.ClientTimeout.Wait;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientTimeoutTest {
  private static final int NEVER = 1_000;

  private final ClientTimeout timeout = new ClientTimeout();

  @ParameterizedTest
  @CsvSource({
    "NONE, 0, 0, 1000",
    "HEAD, 0, 1, 5",
    "HEAD, 1, 0, 1000",
    "BODY, 1, 0, 5",
    "BODY, 0, 1, 1000",
    "SENDING, 0, 1, 41",
    "SENDING, 1, 0, 1000"
  })
  void expiresOnlyWithoutProgressInTheAwaitedDirection(
      Wait wait, long acknowledgedPerCheck, long receivedPerCheck, int expectedCheckCount) {
    int count = 1;
    while (count < NEVER
        && !timeout.checkExpiry(wait, count * acknowledgedPerCheck, count * receivedPerCheck)) {
      count++;
    }
    assertThat(count).isEqualTo(expectedCheckCount);
  }

  @Test
  void reportsATricklingDownloadUntilItRecovers() {
    for (int count = 1; count <= CHECKS_PER_TIMEOUT + 1; count++) {
      assertThat(timeout.isSendingSlowly()).isFalse();
      timeout.checkExpiry(Wait.SENDING, count, 0);
    }
    assertThat(timeout.isSendingSlowly()).isTrue();

    timeout.checkExpiry(Wait.SENDING, 2 * MIN_PROGRESS_BYTES, 0);
    assertThat(timeout.isSendingSlowly()).isFalse();
  }
}
