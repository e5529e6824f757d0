package dev.tessera.rpc.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.OffloadingClient;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffloadingClientTest extends TransportFixture {
  private final EventLoopGroup offloadGroup = EventLoops.createGroup("offload", 1);
  private final NettyScheduler offloadScheduler = new NettyScheduler(offloadGroup.next());

  @AfterEach
  void stopOffloadLoop() {
    offloadGroup.shutdownGracefully(0, 0, SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsABufferThatItsCallerHasReleasedAndServesOtherCallsMeanwhile(boolean usesTls)
      throws IOException {
    ClusterCredentials selected = usesTls ? credentials.withLoopbackEncryption() : credentials;
    server.close();
    start(selected, selected, "127.0.0.1:0");
    RpcClient offloading = createClient(selected);
    byte[] bytes = new byte[3 << 20];
    new Random(1).nextBytes(bytes);
    ByteBuf buffer = Unpooled.directBuffer().writeBytes(bytes);
    CountDownLatch resumption = new CountDownLatch(1);
    offloadScheduler.execute(() -> blockUntil(resumption));

    CompletableFuture<Chunk> copy = copyAndRelease(offloading, buffer);

    assertThat(
            Futures.composeAsync(
                    () -> offloading.call(server.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS),
                    scheduler)
                .join())
        .isEqualTo(HELLO);
    assertThat(copy).isNotDone();
    resumption.countDown();
    assertThat(ByteBufUtil.getBytes(copy.join().bytes())).isEqualTo(bytes);
    copy.join().bytes().release();
    await().until(() -> buffer.refCnt() == 0);
  }

  @Test
  void releasesTheBufferOfAFailedCall() {
    ByteBuf buffer = Unpooled.directBuffer().writeZero(1 << 20);
    server.close();

    assertThat(getFailure(copyAndRelease(createClient(credentials), buffer)).getCode())
        .isEqualTo(RpcException.Code.DISCONNECTED);
    await().until(() -> buffer.refCnt() == 0);
  }

  private RpcClient createClient(ClusterCredentials selected) {
    return new OffloadingClient(
        scheduler, client, COPY, offloadScheduler, new NettyRpcClient(offloadScheduler, selected));
  }

  private CompletableFuture<Chunk> copyAndRelease(RpcClient offloading, ByteBuf buffer) {
    return Futures.composeAsync(
        () -> {
          CompletableFuture<Chunk> result =
              offloading.call(server.getAddress(), COPY, new Chunk(buffer), LONG_TIMEOUT_MILLIS);
          buffer.release();
          return result.whenComplete(
              (_, _) -> assertThat(scheduler.getEventLoop().inEventLoop()).isTrue());
        },
        scheduler);
  }
}
