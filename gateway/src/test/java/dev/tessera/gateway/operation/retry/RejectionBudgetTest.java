package dev.tessera.gateway.operation.retry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RejectionBudgetTest {
  private long nowNanos;
  private final RejectionBudget budget = new RejectionBudget(() -> nowNanos);

  @Test
  void limitsEachAccessKeySeparatelyAndRefills() {
    assertThat(countReservations("flooding")).isEqualTo(1_024);
    assertThat(countReservations("other")).isEqualTo(1_024);
    nowNanos += 10_000_000_000L;
    assertThat(countReservations("flooding")).isEqualTo(40);
  }

  @Test
  void keepsAReserveForTheOtherSessionsOfAKey() {
    for (int second = 0; second < 3_600; second++) {
      nowNanos += 1_000_000_000;
      for (int count = 0; count < 500; count++) {
        budget.tryReserveBytes("key", count % 10, 100);
      }
      for (int count = 0; count < 30; count++) {
        int userHash = 10 + (30 * second + count) % 4_000;
        assertThat(budget.tryReserveBytes("key", userHash, 100)).as("second=%d", second).isTrue();
      }
    }
  }

  @Test
  void boundsAKeyWithAnyNumberOfSessions() {
    assertThat(
            IntStream.range(0, 50_000).filter(user -> budget.tryReserveBytes("key", user, 1_024)))
        .hasSize(2_048);
  }

  private long countReservations(String accessKeyId) {
    return IntStream.range(0, 5_000)
        .filter(_ -> budget.tryReserveBytes(accessKeyId, accessKeyId.hashCode(), 1_024))
        .count();
  }
}
