package dev.tessera.coordinator.client;

import static dev.tessera.coordinator.client.TicketKeyRing.LIFETIME_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class TicketKeyRingTest {
  private long nowMillis;
  private final TicketKeyRing leader = new TicketKeyRing(() -> nowMillis);
  private final TicketKeyRing gateway = new TicketKeyRing(() -> nowMillis + 1_000_000_000);

  @Test
  void followsTheLeaderAndForgetsEachKeyOnTimeWithoutIt() {
    gateway.adoptKeys(leader.getKeys());
    String first = listSecrets(leader).getFirst();
    nowMillis += LIFETIME_MILLIS / 2 + 1;
    gateway.adoptKeys(leader.getKeys());
    assertThat(listSecrets(gateway)).isEqualTo(listSecrets(leader)).hasSize(2).endsWith(first);
    String second = listSecrets(gateway).getFirst();

    nowMillis += LIFETIME_MILLIS / 2 + 1;
    assertThat(listSecrets(gateway)).hasSize(2).endsWith(second).doesNotContain(first);
  }

  @Test
  void keepsABoundedNumberOfPreviousLeadersKeys() {
    for (int count = 1; count <= 10; count++) {
      TicketKeyRing next = new TicketKeyRing(() -> nowMillis);
      gateway.adoptKeys(next.getKeys());
      assertThat(listSecrets(gateway))
          .startsWith(listSecrets(next).getFirst())
          .hasSize(Math.min(count, TicketKeyRing.MAX_KEY_COUNT));
    }
  }

  private static List<String> listSecrets(TicketKeyRing ring) {
    return ring.getKeys().keys().stream()
        .map(key -> HexFormat.of().formatHex(key.secret()))
        .toList();
  }
}
