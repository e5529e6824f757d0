package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.s3.server.ServerSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest extends GatewayFixture {
  private static final int ATTEMPT_COUNT = 10;
  private static final int RETRY_DELAY_MILLIS = 500;

  @Override
  GatewaySettings configure(GatewaySettings defaults) {
    ServerSettings server = defaults.server();
    return new GatewaySettings(
        new ServerSettings(server.listenAddress(), null, 1, server.idleTimeoutMillis()),
        defaults.operations(),
        false);
  }

  @Test
  void admitsANewClientWhileAnotherTricklesAnUnsignedForm() throws Exception {
    try (RawConnection trickling = new RawConnection(address)) {
      trickling
          .send(
              "POST /photos HTTP/1.1\r\nContent-Type: multipart/form-data; boundary=b\r\nExpect: 100-continue\r\nContent-Length: 999\r\n\r\n")
          .receiveHead();
      String outcome = "";
      for (int attempt = 0; attempt < ATTEMPT_COUNT && !outcome.equals("200"); attempt++) {
        trickling.send("x");
        Thread.sleep(RETRY_DELAY_MILLIS);
        outcome = getOutcome(sign("GET", "/photos", ""));
      }
      assertThat(outcome).isEqualTo("200");
    }
  }

  @Test
  void doesNotClaimThatAnSdkWriteBeyondTheLimitWasNotApplied() throws Exception {
    String request = sign("PUT", "/photos/key", "content", "Expect", "100-continue");
    try (RawConnection uploading = new RawConnection(address)) {
      uploading.send(request.substring(0, request.indexOf("\r\n\r\n") + 4)).receiveHead();

      assertThat(getOutcome(sign("DELETE", "/photos/key", ""))).isEqualTo("503 SlowDown");
      assertThat(getOutcome(sign("DELETE", "/photos/key", "", "amz-sdk-invocation-id", "id")))
          .isEqualTo("503 RequestThrottled");
      assertThat(getOutcome(sign("DELETE", "/photos/key", "", "aws-sdk-invocation-id", "id")))
          .isEqualTo("503 RequestThrottled");
    }
  }

  @Test
  void evictsASignedUploadOnlyOnceItHasStalled() throws Exception {
    String request = sign("PUT", "/photos/key", "x".repeat(1 << 20), "Expect", "100-continue");
    try (RawConnection uploading = new RawConnection(address)) {
      uploading.send(request.substring(0, request.indexOf("\r\n\r\n") + 4)).receiveHead();
      // 12 s exceed the stall timeout, and send less than the gateway reads at once.
      for (int count = 0; count < 24; count++) {
        uploading.send("x".repeat(2 << 10));
        Thread.sleep(RETRY_DELAY_MILLIS);
        assertThat(getOutcome(sign("GET", "/photos", ""))).isEqualTo("503 SlowDown");
      }

      await()
          .atMost(Duration.ofSeconds(30))
          .pollInterval(Duration.ofMillis(RETRY_DELAY_MILLIS))
          .until(() -> {
            uploading.send("x");
            return getOutcome(sign("GET", "/photos", "")).equals("200");
          });

      assertThat(uploading.countRemainingBytes()).isZero();
      assertThat(metadata.objects).isEmpty();
    }
  }
}
