package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.s3.server.ServerSettings;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that wait for changes, at a gateway that has room for one active connection. */
class WaitingConnectionTest extends GatewayFixture {
  private static final String WAIT_TARGET = "/photos?changes&prefix=a%2F&wait=300";

  @Override
  GatewaySettings configure(GatewaySettings defaults) {
    ServerSettings server = defaults.server();
    return new GatewaySettings(
        new ServerSettings(server.listenAddress(), null, 10, 1, server.idleTimeoutMillis()),
        defaults.operations(),
        false);
  }

  @BeforeEach
  void enableTenants() {
    metadata.applyMutation(
        new Mutation.ChangeSettings(
            ObjectKey.of(registry.getCachedBucket(BUCKET).id(), ""),
            BucketSettings.INITIAL.withTenants(new TenantSettings(1, null, 1))));
  }

  @Test
  void servesOthersBesideAWaitingRequestAndAnswersItAtTheShutdown() throws IOException {
    try (RawConnection waiting = startWaiting(sign("GET", WAIT_TARGET, null))) {
      assertThat(getOutcome(sign("GET", "/photos", null))).isEqualTo("200");

      await().atMost(Duration.ofSeconds(30)).until(gateway.drainConnections()::isDone);

      assertThat(waiting.receive().body())
          .contains("<IsTruncated>false")
          .doesNotContain("<Change>");
    }
  }

  @Test
  void countsAWaitingRequestWithALargeHeadAsActive() throws IOException {
    try (RawConnection _ =
        startWaiting(sign("GET", WAIT_TARGET, null, "Cookie", "x".repeat(9_000)))) {
      assertThat(getOutcome(sign("GET", "/photos", null))).isEqualTo("503 SlowDown");
    }
  }

  private RawConnection startWaiting(String request) throws IOException {
    RawConnection connection = new RawConnection(address).send(request);
    await().until(() -> metadata.watchCount.get() > 0);
    return connection;
  }
}
