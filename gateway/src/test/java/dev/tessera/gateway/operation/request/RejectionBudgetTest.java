package dev.tessera.gateway.operation.request;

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

  private long countReservations(String accessKeyId) {
    return IntStream.range(0, 5_000).filter(_ -> budget.tryReserveRecord(accessKeyId, 960)).count();
  }
}
