package dev.tessera.cli.tenant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.tessera.loadtest.client.Target;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantClientTest {
  @Test
  void namesTheMissingFinalizationForStatus501() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(501, -1);
          exchange.close();
        });
    server.start();
    Target target = new Target(List.of(server.getAddress()), "region", "id", "secret", "photos");
    try (TenantClient client = new TenantClient(target, 1)) {
      assertThatThrownBy(client::getConfiguration)
          .hasMessageStartingWith("501")
          .hasMessageContaining("tessera upgrade finalize");
    } finally {
      server.stop(0);
    }
  }
}
