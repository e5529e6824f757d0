package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.s3.server.ServerSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdleConnectionTest extends GatewayFixture {
  private static final int MAX_CONNECTIONS = 100;
  private static final int MAX_ACTIVE_CONNECTIONS = 8;

  @Override
  GatewaySettings configure(GatewaySettings defaults) {
    ServerSettings server = defaults.server();
    return new GatewaySettings(
        new ServerSettings(
            server.listenAddress(),
            null,
            MAX_CONNECTIONS,
            MAX_ACTIVE_CONNECTIONS,
            server.idleTimeoutMillis()),
        defaults.operations(),
        false);
  }

  @Test
  void limitsRequestsInProgressButNotIdleConnections() throws Exception {
    String listing = sign("GET", "/photos", "");
    List<RawConnection> connections = new ArrayList<>();
    for (int index = 0; index < MAX_CONNECTIONS; index++) {
      connections.add(new RawConnection(address));
      assertThat(connections.getLast().send(listing).receive().status()).isEqualTo(200);
    }

    // A connection becomes idle in the task that sends its response.
    loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    blobs.writePermit = permit;
    List<RawConnection> uploading = connections.subList(0, MAX_ACTIVE_CONNECTIONS);
    for (RawConnection connection : uploading) {
      connection.send(sign("PUT", "/photos/key", "x".repeat(2000)));
    }
    await().until(() -> blobs.holdCount.get() == MAX_ACTIVE_CONNECTIONS);
    // A whole request keeps its connection, which the last loop of this test uses again.
    RawConnection rejected = connections.get(MAX_ACTIVE_CONNECTIONS);
    for (String request : List.of(listing, sign("PUT", "/photos/rejected", "content"), listing)) {
      assertThat(rejected.send(request).receive().getOutcome()).isEqualTo("503 SlowDown");
    }
    try (RawConnection complete = connections.get(MAX_CONNECTIONS - 1);
        RawConnection partial = connections.get(MAX_CONNECTIONS - 2)) {
      assertThat(complete.send(listing + listing).receive().getOutcome()).isEqualTo("503 SlowDown");
      assertThat(complete.countRemainingBytes()).isZero();
      assertThat(partial.send("GET /").countRemainingBytes()).isZero();
    }

    permit.complete(true);
    for (RawConnection connection : uploading) {
      assertThat(connection.receive().status()).isEqualTo(200);
    }
    for (RawConnection connection : connections.subList(0, MAX_CONNECTIONS - 2)) {
      assertThat(connection.send(listing).receive().status()).isEqualTo(200);
      connection.close();
    }
    assertThat(metadata.objects).hasSize(1);
  }
}
