package dev.tessera.rpc.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.RpcException.Code;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ConnectionLivenessTest extends TransportFixture {
  @Test
  void closesConnectionThatLosesItsPackets() {
    try (LossyServer lossy = new LossyServer(serverGroup, credentials, ECHO)) {
      call(lossy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS).join();
      lossy.dropPacketsOfOpenConnections();

      assertThat(getFailure(call(lossy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS)))
          .hasMessageContaining("acknowledges no packets");
      await()
          .ignoreExceptions()
          .until(() -> call(lossy.getAddress(), ECHO, HELLO, 1000).join().equals(HELLO));
    }
  }

  @Test
  void closesConnectionWhoseProxyDiscardsItsBytes() throws IOException {
    try (TcpProxy proxy = startTlsServerBehindProxy()) {
      call(proxy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS).join();
      proxy.discardTrafficOfOpenConnections();

      assertThat(getFailure(call(proxy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS)))
          .hasMessageContaining("no response to a ping");
      await()
          .ignoreExceptions()
          .until(() -> call(proxy.getAddress(), ECHO, HELLO, 1000).join().equals(HELLO));
    }
  }

  @Test
  void opensNoFurtherConnectionWhileServerIsPaused() throws IOException {
    try (TcpProxy proxy = startTlsServerBehindProxy()) {
      call(proxy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS).join();
      CountDownLatch resumed = new CountDownLatch(1);
      serverGroup.execute(() -> blockUntil(resumed));
      for (int count = 0; count < 5; count++) {
        assertThat(getFailure(call(proxy.getAddress(), ECHO, HELLO, 200)).getCode())
            .isEqualTo(Code.TIMEOUT);
      }
      resumed.countDown();

      assertThat(call(proxy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS).join())
          .isEqualTo(HELLO);
      assertThat(proxy.getConnectionCount()).isOne();
    }
  }

  @Test
  void keepsConnectionAndCallsWhilePausedServerHasFullReceiveBuffer() {
    call(ECHO, HELLO).join();
    CountDownLatch resumed = new CountDownLatch(1);
    serverGroup.execute(() -> blockUntil(resumed));
    Text large = new Text("x".repeat(16 << 20));
    CompletableFuture<Text> pending = call(ECHO, large);
    assertThat(getFailure(call(server.getAddress(), ECHO, HELLO, 2_500)).getCode())
        .isEqualTo(Code.TIMEOUT);
    resumed.countDown();

    assertThat(pending.join().equals(large)).isTrue();
  }

  @Test
  void readsResponseBeforeExpiringCallAfterLocalPause() {
    call(ECHO, HELLO).join();
    CountDownLatch responded = new CountDownLatch(1);
    server.register(
        CUSTOM,
        request -> {
          serverGroup.schedule(responded::countDown, 200, MILLISECONDS);
          return completedFuture(request);
        });
    CompletableFuture<Text> result =
        CompletableFuture.supplyAsync(
                () -> {
                  CompletableFuture<Text> pending =
                      client.call(server.getAddress(), CUSTOM, HELLO, 20);
                  scheduler.execute(() -> blockUntil(responded));
                  return pending;
                },
                scheduler)
            .join();
    assertThat(result.join()).isEqualTo(HELLO);
  }
}
