package dev.tessera.rpc.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A server and a client on loopback. */
@Timeout(60)
abstract class TransportFixture {
  record Text(String value) {}

  record Chunk(ByteBuf bytes) {}

  static final RpcMethod<Text, Text> ECHO = RpcMethod.of(1, "Echo", Text.class, Text.class);
  static final RpcMethod<Text, Text> CUSTOM = RpcMethod.of(2, "Custom", Text.class, Text.class);
  static final RpcMethod<Chunk, Chunk> COPY =
      RpcMethod.of(3, "Copy", Chunk.class, Chunk.class).onBulkLane();
  static final long LONG_TIMEOUT_MILLIS = 30_000;
  static final Text HELLO = new Text("plaintext-marker");
  static ClusterCredentials credentials;
  static ClusterCredentials otherCredentials;

  final EventLoopGroup serverGroup = EventLoops.createGroup("server", 1);
  final EventLoopGroup clientGroup = EventLoops.createGroup("client", 1);
  final NettyScheduler scheduler = new NettyScheduler(clientGroup.next());
  NettyRpcServer server;
  NettyRpcClient client;

  @BeforeAll
  static void generateCredentials() throws IOException {
    credentials = ClusterCredentials.generate();
    otherCredentials = ClusterCredentials.generate();
  }

  @BeforeEach
  void startPlaintext() throws IOException {
    start(credentials, credentials, "127.0.0.1:0");
  }

  void start(
      ClusterCredentials serverCredentials, ClusterCredentials clientCredentials, String address)
      throws IOException {
    server = new NettyRpcServer(serverGroup, address, serverCredentials);
    server.register(ECHO, CompletableFuture::completedFuture);
    server.register(COPY, CompletableFuture::completedFuture);
    client = new NettyRpcClient(scheduler, clientCredentials);
  }

  @AfterEach
  void stop() {
    server.close();
    serverGroup.shutdownGracefully(0, 0, SECONDS);
    clientGroup.shutdownGracefully(0, 0, SECONDS);
  }

  <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return Futures.composeAsync(
        () -> client.call(address, method, request, timeoutMillis), scheduler);
  }

  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
    return call(server.getAddress(), method, request, LONG_TIMEOUT_MILLIS);
  }

  static RpcException getFailure(CompletableFuture<?> result) {
    return (RpcException) Futures.unwrap(result.handle((_, failure) -> failure).join());
  }

  static void blockUntil(CountDownLatch latch) {
    await().until(() -> latch.getCount() == 0);
  }

  TcpProxy startTlsServerBehindProxy() throws IOException {
    ClusterCredentials encrypting = credentials.withLoopbackEncryption();
    start(encrypting, encrypting, "127.0.0.1:0");
    return new TcpProxy(server.getAddress());
  }
}
