package dev.tessera.rpc.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open connections during a rotation of the cluster key. */
class KeyRotationTest extends TransportFixture {
  /** The keys before a rotation, and after each of its steps. */
  static final List<ClusterKeys> STEPS =
      Stream.iterate(ClusterKeys.generate(), ClusterKeys::advanceRotation).limit(4).toList();

  static final RpcMethod<Text, Text> DEFERRED = RpcMethod.of(4, "Deferred", Text.class, Text.class);

  final CompletableFuture<Text> delayedResponse = new CompletableFuture<>();
  ClusterCredentials serverCredentials;
  ClusterCredentials clientCredentials;

  void connect(int serverStep, int clientStep, boolean usesTls) throws IOException {
    server.close();
    serverCredentials = HandshakeTest.createCredentials(STEPS.get(serverStep), usesTls);
    clientCredentials = HandshakeTest.createCredentials(STEPS.get(clientStep), usesTls);
    start(serverCredentials, clientCredentials, "127.0.0.1:0");
    server.register(CUSTOM, _ -> delayedResponse);
    call(ECHO, HELLO).join();
  }

  void loadStep(int step) {
    serverCredentials.setKeys(STEPS.get(step));
    clientCredentials.setKeys(STEPS.get(step));
  }

  CompletableFuture<Text> startDelayedCall() {
    CompletableFuture<Text> result = call(CUSTOM, HELLO);
    call(ECHO, HELLO).join();
    return result;
  }

  @ParameterizedTest
  @CsvSource({"true, 1, false", "true, 1, true", "false, 1, false", "false, 2, true"})
  void closesAConnectionToAPeerThatUsedTheRemovedKey(
      boolean serverRemovesKey, int initialStep, boolean usesTls) throws IOException {
    connect(serverRemovesKey ? initialStep : 1, serverRemovesKey ? 1 : initialStep, usesTls);
    CompletableFuture<Text> pending = startDelayedCall();

    (serverRemovesKey ? serverCredentials : clientCredentials).setKeys(STEPS.get(3));

    await().until(pending::isDone);
    assertThat(getFailure(pending).getCode()).isEqualTo(Code.DISCONNECTED);
    assertThat(getFailure(call(ECHO, HELLO)).getCode()).isEqualTo(Code.DISCONNECTED);
  }

  @Test
  void closesAConnectionThatProvedTheNewKeyUnderTheRemovedCertificate() throws IOException {
    connect(2, 2, true);
    CountDownLatch authenticated = new CountDownLatch(1);
    InetSocketAddress address = Addresses.resolve(server.getAddress());
    Channel relay =
        new Bootstrap()
            .group(clientGroup)
            .channel(EpollSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Handshake.install(channel, address, clientCredentials, true);
                    channel.pipeline().addLast(createCompletionListener(authenticated));
                  }
                })
            .register()
            .syncUninterruptibly()
            .channel();
    relay.pipeline().replace(SslHandler.class, "tls", STEPS.get(1).createTlsHandler(true));
    relay.connect(address).syncUninterruptibly();
    blockUntil(authenticated);
    call(ECHO, HELLO).join();
    assertThat(relay.isOpen()).isTrue();

    serverCredentials.setKeys(STEPS.get(3));

    await().until(() -> !relay.isOpen());
    assertThat(call(ECHO, HELLO).join()).isEqualTo(HELLO);
  }

  static ChannelInboundHandlerAdapter createCompletionListener(CountDownLatch latch) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event.equals(Handshake.COMPLETED)) {
          latch.countDown();
        }
      }
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsNoCallIfConnectionsAreReplacedBeforeTheLastStep(boolean usesTls) throws IOException {
    connect(0, 0, usesTls);
    CompletableFuture<Text> pending = startDelayedCall();
    loadStep(1);
    loadStep(2);

    await()
        .during(Duration.ofMillis(500))
        .until(() -> clientCredentials.replaceOutdatedConnections() == 1);
    delayedResponse.complete(HELLO);
    assertThat(pending.join()).isEqualTo(HELLO);
    await().until(() -> clientCredentials.replaceOutdatedConnections() == 0);

    CountDownLatch dispatched = new CountDownLatch(1);
    CompletableFuture<Text> lastResponse = new CompletableFuture<>();
    server.register(
        DEFERRED,
        _ -> {
          dispatched.countDown();
          return lastResponse;
        });
    CompletableFuture<Text> spanning = call(DEFERRED, HELLO);
    blockUntil(dispatched);
    loadStep(3);
    lastResponse.complete(HELLO);
    assertThat(spanning.join()).isEqualTo(HELLO);
  }

  @Test
  void keepsAConnectionWhoseReplacementIsRejected() throws IOException {
    connect(0, 0, false);
    clientCredentials.setKeys(STEPS.get(2));

    await()
        .during(Duration.ofMillis(500))
        .until(() -> clientCredentials.replaceOutdatedConnections() == 1);

    assertThat(call(ECHO, HELLO).join()).isEqualTo(HELLO);
  }

  @Test
  void deliversRequestsInOrderAcrossAReplacement() throws IOException {
    connect(1, 1, false);
    // The listener assigns the two connections to different loops.
    EventLoopGroup loops = EventLoops.createGroup("ordered", 2);
    List<String> received = new CopyOnWriteArrayList<>();
    CountDownLatch resumed = new CountDownLatch(1);
    try (NettyRpcServer ordered = new NettyRpcServer(loops, "127.0.0.1:0", serverCredentials)) {
      ordered.register(
          CUSTOM,
          request -> {
            received.add(request.value());
            if (request.value().equals("1")) {
              blockUntil(resumed);
            }
            return completedFuture(request);
          });
      String address = ordered.getAddress();
      CompletableFuture<Text> first = call(address, CUSTOM, new Text("1"), LONG_TIMEOUT_MILLIS);
      await().until(() -> received.size() == 1);
      CompletableFuture<Text> second = call(address, CUSTOM, new Text("2"), LONG_TIMEOUT_MILLIS);
      loadStep(2);
      await()
          .during(Duration.ofMillis(500))
          .until(() -> clientCredentials.replaceOutdatedConnections() == 1);

      CompletableFuture<Text> third = call(address, CUSTOM, new Text("3"), LONG_TIMEOUT_MILLIS);
      await().during(Duration.ofMillis(300)).until(() -> received.size() == 1);
      resumed.countDown();

      Futures.collectAll(List.of(first, second, third)).join();
      assertThat(received).containsExactly("1", "2", "3");
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
