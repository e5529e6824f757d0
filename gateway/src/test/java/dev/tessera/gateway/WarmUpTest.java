package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WarmUpTest extends GatewayFixture {
  @Test
  void servesItsRequestsWithoutWritingOrCountingThem() throws IOException {
    AtomicInteger roundCount = new AtomicInteger();

    assertThat(gateway.warmUp(() -> roundCount.incrementAndGet() == 1)).isGreaterThan(1_000);

    assertThat(metadata.writeDeadlines).isEmpty();
    assertThat(blobs.writtenBytes).hasValue(0);
    assertThat(auditEvents).isEmpty();
    assertThat(metrics.find("tessera.s3.requests").timers()).isEmpty();
    put("key", createRandomBytes(3000));
    assertThat(get("key")).isEqualTo(createRandomBytes(3000));
    assertThat(metadata.writeDeadlines).hasSize(1);
  }

  @Test
  void endsWhenTheClusterIsUnavailable() {
    metadata.failure = new RpcException(RpcException.Code.UNAVAILABLE, "no leader");

    assertThatThrownBy(() -> gateway.warmUp(() -> true))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("503");
  }
}
