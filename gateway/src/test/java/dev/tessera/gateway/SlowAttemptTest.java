package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.gateway.operation.Dispatcher;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The body of an attempt arrives more slowly than the row of its call expires. */
class SlowAttemptTest extends GatewayFixture {
  private static final long RENEWAL_PERIOD_MILLIS = 10;

  @Override
  GatewaySettings configure(GatewaySettings defaults) {
    return new GatewaySettings(
        defaults.server(),
        new Dispatcher.Settings(defaults.operations().region(), null, RENEWAL_PERIOD_MILLIS),
        false);
  }

  @Test
  void keepsTheResultOfTheFirstAttemptDuringALongUpload() throws IOException {
    assertThat(getOutcome(signAttempt(1, "PUT", "/photos/key", "first"))).isEqualTo("200");
    put("key", "later");

    String retry = signAttempt(2, "PUT", "/photos/key", "first");
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(retry.substring(0, retry.length() - 1));
      for (int step = 1; step <= 3; step++) {
        awaitRenewals();
        metadata.expireCalls(step * (Invocation.RETENTION_MILLIS - 1));
      }
      assertThat(connection.send("t").receive().getOutcome()).isEqualTo("200");
    }
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void refusesASlowRequestWhoseKeysAreInItsBody() throws IOException {
    put("key", "later");
    String body = "<Delete><Object><Key>key</Key></Object></Delete>";
    String deletion = signAttempt(1, "POST", "/photos?delete", body, "Expect", "100-continue");
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(deletion.substring(0, deletion.length() - body.length()));
      assertThat(connection.receiveHead().status()).isEqualTo(100);
      // Each loop runs its timers in order.
      loops.forEach(loop ->
          loop.schedule(() -> {}, 5 * RENEWAL_PERIOD_MILLIS, TimeUnit.MILLISECONDS)
              .syncUninterruptibly());

      assertThat(connection.send(body).receive().getOutcome()).isEqualTo("400 RequestTimeout");
    }
    assertThat(getText("key")).isEqualTo("later");
  }

  /** The first of these has started after this call, and has applied when the last one starts. */
  private void awaitRenewals() {
    int writeCount = metadata.writeDeadlines.size();
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> metadata.writeDeadlines.size() > writeCount + 3);
  }

  private String signAttempt(
      int attemptNumber, String method, String target, String body, String... headers) {
    return sign(
        method,
        target,
        body,
        Stream.concat(
                Stream.of(
                    "amz-sdk-invocation-id",
                    "e5ba0094-4166-4fd2-0ba4-2a8fbdbb3b2b",
                    "amz-sdk-request",
                    "attempt=" + attemptNumber),
                Stream.of(headers))
            .toArray(String[]::new));
  }
}
