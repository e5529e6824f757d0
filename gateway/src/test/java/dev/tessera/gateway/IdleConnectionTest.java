package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.s3.server.ServerSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IdleConnectionTest extends GatewayFixture {
  private static final int MAX_CONNECTIONS = 100;
  private static final int MAX_ACTIVE_CONNECTIONS = 8;

  private final List<RawConnection> openConnections = new ArrayList<>();

  @AfterEach
  void closeConnections() throws IOException {
    for (RawConnection connection : openConnections) {
      connection.close();
    }
  }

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

  @Test
  void servesRequestsThatHaveWaitedForAPermitUnlessTheirClientHasLeft() throws Exception {
    List<RawConnection> idle = openIdleConnections(3);
    CompletableFuture<Boolean> writePermit = occupyAllPermits();
    String content = "0123456789".repeat(10_000);

    idle.get(0).send(sign("GET", "/photos", ""));
    idle.get(1).send(sign("PUT", "/photos/large", content));
    idle.get(2).send(sign("PUT", "/photos/abandoned", "content"));
    waitForQueuedCount(3);
    idle.get(2).close();
    waitForQueuedCount(2);
    writePermit.complete(true);

    assertThat(idle.get(0).receive().status()).isEqualTo(200);
    assertThat(idle.get(1).receive().status()).isEqualTo(200);
    assertThat(idle.get(1).send(sign("GET", "/photos/large", "")).receive().body())
        .isEqualTo(content);
    assertThat(getOutcome(sign("GET", "/photos/abandoned", ""))).isEqualTo("404 NoSuchKey");
  }

  @Test
  void keepsTheConnectionOfAShedWriteWhoseBodyArrivesLater() throws Exception {
    RawConnection connection = openIdleConnections(1).getFirst();
    CompletableFuture<Boolean> writePermit = occupyAllPermits();
    String request = sign("PUT", "/photos/shed", "x".repeat(100_000));

    connection.send(request.substring(0, 2_000));
    assertThat(connection.receive().getOutcome()).isEqualTo("503 SlowDown");
    connection.send(request.substring(2_000));
    writePermit.complete(true);
    await().until(() -> metadata.objects.size() == 1);

    assertThat(connection.send(sign("GET", "/photos/shed", "")).receive().status()).isEqualTo(404);
    assertThat(metrics.get("tessera.s3.queued.requests.shed").functionCounter().count()).isOne();
  }

  private List<RawConnection> openIdleConnections(int count) throws IOException {
    List<RawConnection> connections = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      connections.add(new RawConnection(address));
      assertThat(connections.getLast().send(sign("GET", "/photos", "")).receive().status())
          .isEqualTo(200);
    }
    openConnections.addAll(connections);
    loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    return connections;
  }

  /** Starts uploads of one key, which end once the result is completed. */
  private CompletableFuture<Boolean> occupyAllPermits() throws IOException {
    CompletableFuture<Boolean> writePermit = new CompletableFuture<>();
    blobs.writePermit = writePermit;
    for (RawConnection connection : openIdleConnections(MAX_ACTIVE_CONNECTIONS)) {
      connection.send(sign("PUT", "/photos/key", "x".repeat(2000)));
    }
    await().until(() -> blobs.holdCount.get() == MAX_ACTIVE_CONNECTIONS);
    return writePermit;
  }

  private void waitForQueuedCount(int count) {
    await().until(() -> metrics.get("tessera.s3.queued.requests").gauge().value() == count);
  }
}
