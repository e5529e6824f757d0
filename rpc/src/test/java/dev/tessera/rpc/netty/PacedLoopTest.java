package dev.tessera.rpc.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.RpcMethod;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedLoopTest extends TransportFixture {
  private static final long DELAY_NANOS = 4_000_000;
  private static final Text PACED = new Text("paced");
  private static final Text HOME = new Text("home");

  private volatile long delayNanos;
  private NettyScheduler pacedScheduler;
  private EventLoop pacedLoop;

  @AfterEach
  void stopPacedLoop() {
    server.close();
    pacedLoop.shutdownGracefully(0, 0, SECONDS);
  }

  @Test
  void servesAConnectionOnlyWhileItsCallsHaveADelay() throws IOException {
    startPacedServer(credentials);
    assertThat(call(CUSTOM, HELLO).join()).isEqualTo(HOME);

    delayNanos = DELAY_NANOS;
    awaitLoop(PACED);
    await()
        .until(() ->
            call(ECHO, HELLO).thenApply(_ -> pacedScheduler.getClientDelayNanos()).join()
                == DELAY_NANOS);

    delayNanos = 0;
    awaitLoop(HOME);
    await().until(() -> pacedScheduler.getClientDelayNanos() == 0);
  }

  @Test
  void returnsConnectionsWhileItIsSaturated() throws IOException {
    startPacedServer(credentials);
    delayNanos = DELAY_NANOS;
    awaitLoop(PACED);

    AtomicBoolean isSaturated = new AtomicBoolean(true);
    occupyLoop(isSaturated);
    awaitLoop(HOME);

    isSaturated.set(false);
    awaitLoop(PACED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesRunningRequestsAcrossMoves(boolean usesTls) throws IOException {
    startPacedServer(usesTls ? credentials.withLoopbackEncryption() : credentials);
    RpcMethod<Chunk, Chunk> slowEcho = RpcMethod.of(4, "SlowEcho", Chunk.class, Chunk.class);
    server.register(
        slowEcho,
        chunk ->
            CompletableFuture.supplyAsync(
                () -> chunk,
                CompletableFuture.delayedExecutor(
                    chunk.bytes().readableBytes() % 20, MILLISECONDS)));
    Random random = new Random(1);
    List<CompletableFuture<Boolean>> results = new ArrayList<>();

    for (int moveCount = 0; moveCount < 40; moveCount++) {
      delayNanos = moveCount % 2 == 0 ? DELAY_NANOS : 0;
      Text expectedLoop = delayNanos == 0 ? HOME : PACED;
      do {
        for (int count = 0; count < 8; count++) {
          byte[] bytes = new byte[random.nextInt(count == 0 ? 500_000 : 2_000)];
          random.nextBytes(bytes);
          results.add(
              call(slowEcho, new Chunk(Unpooled.wrappedBuffer(bytes)))
                  .thenApply(chunk -> compareAndRelease(chunk.bytes(), bytes)));
        }
      } while (!call(CUSTOM, HELLO).join().equals(expectedLoop));
    }

    assertThat(results).allMatch(CompletableFuture::join);
  }

  private void startPacedServer(ClusterCredentials bothCredentials) throws IOException {
    server.close();
    start(bothCredentials, bothCredentials, "127.0.0.1:0");
    client = new NettyRpcClient(scheduler, bothCredentials, () -> delayNanos);
    pacedScheduler = server.startPacedLoop("paced");
    pacedLoop = pacedScheduler.getEventLoop();
    server.register(CUSTOM, _ -> completedFuture(pacedLoop.inEventLoop() ? PACED : HOME));
  }

  private void awaitLoop(Text expected) {
    await()
        .pollInterval(Duration.ofMillis(10))
        .until(() -> call(CUSTOM, HELLO).join().equals(expected));
  }

  private void occupyLoop(AtomicBoolean isSaturated) {
    pacedLoop.execute(() -> {
      LockSupport.parkNanos(5_000_000);
      if (isSaturated.get()) {
        occupyLoop(isSaturated);
      }
    });
  }

  private static boolean compareAndRelease(ByteBuf actual, byte[] expected) {
    try {
      return ByteBufUtil.equals(actual, Unpooled.wrappedBuffer(expected));
    } finally {
      actual.release();
    }
  }
}
