package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * The assumption of docs/guarantees.md on a request that is delayed before it reaches a gateway.
 */
class HiddenDisconnectTest extends GatewayFixture {
  /** The test is the proxy: it holds a request whose client has given up, and forwards it later. */
  @Test
  void ordersARequestThatAProxyHasHeldBackByItsArrival() throws IOException {
    String abandoned = sign("PUT", "/photos/key", "abandoned");
    put("key", "later");

    send(abandoned);

    assertThat(getText("key")).isEqualTo("abandoned");
  }
}
