package dev.tessera.rpc.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.SingleThreadEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest extends TransportFixture {
  @Test
  void discardsUnsentRequestsWhenATlsConnectionCloses() throws IOException {
    ClusterCredentials encrypted = credentials.withLoopbackEncryption();
    server.close();
    start(encrypted, encrypted, "127.0.0.1:0");
    int requestCount = 48; // Of 1 MiB each. The socket buffers hold far less than half.
    AtomicInteger receivedCount = new AtomicInteger();
    CountDownLatch closed = new CountDownLatch(1);
    server.register(
        CUSTOM,
        _ -> {
          if (receivedCount.incrementAndGet() == 1) {
            blockUntil(closed);
          }
          return CompletableFuture.completedFuture(HELLO);
        });
    ClientConnection connection =
        new ClientConnection(server.getAddress(), scheduler, (_, _) -> closed.countDown());
    scheduler.execute(() -> {
      connection.connect(encrypted);
      for (int count = 0; count < requestCount; count++) {
        connection.call(CUSTOM, new Text("x".repeat(1 << 20)), LONG_TIMEOUT_MILLIS, 0);
      }
    });
    await().atMost(Duration.ofSeconds(30)).until(() -> receivedCount.get() == 1);

    scheduler.execute(() -> connection.close("the test abandons it"));

    await()
        .during(Duration.ofSeconds(2))
        .failFast(() -> receivedCount.get() > requestCount / 2)
        .until(() -> closed.getCount() == 0);
  }

  @Test
  void respondsToAClientWithABatchDelayWithoutALaterRequest() {
    client = new NettyRpcClient(scheduler, credentials, () -> 8_000_000);
    server.register(
        CUSTOM,
        request ->
            CompletableFuture.supplyAsync(
                () -> request, CompletableFuture.delayedExecutor(20, MILLISECONDS)));

    CompletableFuture<Text> late = call(CUSTOM, new Text("late"));

    assertThat(call(ECHO, HELLO).join()).isEqualTo(HELLO);
    assertThat(late.join()).isEqualTo(new Text("late"));
  }

  @Test
  void acceptsConnectionsWhileTheServerLoopIsBusy() throws IOException {
    CountDownLatch finished = new CountDownLatch(1);
    SingleThreadEventLoop loop = (SingleThreadEventLoop) serverGroup.next();
    loop.execute(() -> blockUntil(finished));
    List<Socket> sockets = new ArrayList<>();
    InetSocketAddress address = Addresses.resolve(server.getAddress());
    try {
      while (sockets.size() < 50) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
      }
      // Each accepted connection queues its registration on the loop.
      await().until(() -> loop.pendingTasks() >= sockets.size());
    } finally {
      finished.countDown();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void servesRequestsBetweenHandshakesOfManyConnections() throws IOException {
    List<Socket> sockets = new CopyOnWriteArrayList<>();
    server.register(
        CUSTOM,
        _ ->
            completedFuture(
                new Text(Long.toString(sockets.stream().filter(TransportTest::hasInput).count()))));
    call(ECHO, HELLO).join();
    CountDownLatch resumed = new CountDownLatch(1);
    SingleThreadEventLoop loop = (SingleThreadEventLoop) serverGroup.next();
    loop.execute(() -> blockUntil(resumed));
    InetSocketAddress address = Addresses.resolve(server.getAddress());
    try {
      while (sockets.size() < 200) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
      }
      CompletableFuture<Text> startedCount = call(CUSTOM, HELLO);
      await().until(() -> loop.pendingTasks() >= sockets.size());
      resumed.countDown();

      assertThat(Integer.parseInt(startedCount.join().value())).isLessThan(sockets.size() / 2);
      await().until(() -> sockets.stream().allMatch(TransportTest::hasInput));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Returns whether the server has sent its hello. */
  static boolean hasInput(Socket socket) {
    try {
      return socket.getInputStream().available() > 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Test
  void deliversRequestsInOrder() {
    List<String> received = new ArrayList<>();
    server.register(
        CUSTOM,
        request -> {
          received.add(request.value());
          return CompletableFuture.supplyAsync(() -> request);
        });
    List<String> expected =
        IntStream.range(0, 5000).mapToObj(index -> index + "x".repeat(index % 700)).toList();
    List<CompletableFuture<Text>> results =
        expected.stream().map(value -> call(CUSTOM, new Text(value))).toList();
    assertThat(results.stream().map(result -> result.join().value())).isEqualTo(expected);
    assertThat(received).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersLargeBuffers(boolean usesTls) throws IOException {
    ClusterCredentials chosen = usesTls ? credentials.withLoopbackEncryption() : credentials;
    start(chosen, chosen, "127.0.0.1:0");
    byte[] content = new byte[20 << 20];
    new Random(1).nextBytes(content);
    ByteBuf request = Unpooled.wrappedBuffer(content);
    ByteBuf response = call(COPY, new Chunk(request)).join().bytes();
    assertThat(ByteBufUtil.equals(response, request)).isTrue();
    response.release();
    assertThat(request.refCnt()).isEqualTo(1);
  }

  /** Such responses share their buffers, and most of their bytes are read without a copy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersPipelinedResponsesThatAnotherThreadEncodes(boolean usesTls) throws IOException {
    record Parts(ByteBuf first, String separator, ByteBuf second, int trailer) {}
    ClusterCredentials chosen = usesTls ? credentials.withLoopbackEncryption() : credentials;
    start(chosen, chosen, "127.0.0.1:0");
    Random random = new Random(1);
    byte[] content = new byte[1 << 20];
    random.nextBytes(content);
    ByteBuf stored = Unpooled.directBuffer().writeBytes(content);
    RpcMethod<Text, Parts> method = RpcMethod.of(4, "Parts", Text.class, Parts.class);
    server.register(
        method,
        request -> {
          int length = Integer.parseInt(request.value());
          return CompletableFuture.supplyAsync(
              () ->
                  new Parts(
                      stored.retainedSlice(0, length),
                      "-",
                      stored.retainedSlice(1, length % 3),
                      length),
              CompletableFuture.delayedExecutor(1, MILLISECONDS));
        });

    Map<Integer, CompletableFuture<Parts>> responses = new HashMap<>();
    for (int count = 0; count < 200; count++) {
      responses.computeIfAbsent(
          random.nextInt(1 << random.nextInt(21)),
          length -> call(method, new Text(length.toString())));
    }

    responses.forEach((length, response) -> {
      Parts parts = response.join();
      assertThat(parts)
          .isEqualTo(new Parts(stored.slice(0, length), "-", stored.slice(1, length % 3), length));
      method.responseCodec().release(parts);
    });
    await().until(() -> stored.refCnt() == 1);
    stored.release();
  }

  @Test
  void hidesPayloadFromTlsRelay() throws IOException {
    try (TcpProxy proxy = startTlsServerBehindProxy()) {
      assertThat(call(proxy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS).join())
          .isEqualTo(HELLO);
      assertThat(proxy.getTraffic()).isNotEmpty().doesNotContain(HELLO.value());
    }
  }

  @Test
  void sendsNoPayloadToPlaintextRelay() throws IOException {
    try (TcpProxy proxy = new TcpProxy(server.getAddress())) {
      assertThat(getFailure(call(proxy.getAddress(), ECHO, HELLO, LONG_TIMEOUT_MILLIS)).getCode())
          .isEqualTo(Code.DISCONNECTED);
      assertThat(proxy.getTraffic()).contains("TSRA").doesNotContain(HELLO.value());
    }
  }

  @Test
  void stopsServingAPeerWhoseKeyWasRemoved() throws IOException {
    ClusterCredentials rotated = ClusterCredentials.generate();
    rotated.setKeys(credentials.getKeys());
    start(rotated, credentials, "127.0.0.1:0");
    call(ECHO, HELLO).join();

    rotated.setKeys(credentials.getKeys().advanceRotation().advanceRotation().advanceRotation());

    assertThat(call(ECHO, HELLO).handle((_, failure) -> failure).join()).isNotNull();
  }

  @Test
  void connectsToWildcardListenerByHostName() throws IOException {
    start(credentials, credentials, "0.0.0.0:0");
    String address = "localhost:" + Addresses.parse(server.getAddress()).getPort();
    assertThat(call(address, ECHO, HELLO, LONG_TIMEOUT_MILLIS).join()).isEqualTo(HELLO);
  }

  @Test
  void requiresTlsForEveryAddressExceptLoopback() {
    assertThat(credentials.requiresTls(Addresses.resolve("192.0.2.1:1"))).isTrue();
    assertThat(credentials.requiresTls(Addresses.resolve("[::1]:1"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsPeerOfAnotherCluster(boolean usesTls) throws IOException {
    start(
        usesTls ? credentials.withLoopbackEncryption() : credentials,
        usesTls ? otherCredentials.withLoopbackEncryption() : otherCredentials,
        "127.0.0.1:0");
    assertThat(getFailure(call(ECHO, HELLO))).hasMessageContaining("another cluster");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsTlsOnOneSideOnly(boolean serverUsesTls) throws IOException {
    ClusterCredentials encrypting = credentials.withLoopbackEncryption();
    start(
        serverUsesTls ? encrypting : credentials,
        serverUsesTls ? credentials : encrypting,
        "127.0.0.1:0");
    assertThat(getFailure(call(ECHO, HELLO)))
        .hasMessageContaining("encrypt-loopback")
        .extracting("code")
        .isEqualTo(Code.DISCONNECTED);
  }

  @Test
  void namesTheRoleOfANodeThatLacksTheMethod() throws IOException {
    server.setRoleName("storage");
    assertThat(getFailure(call(CUSTOM, HELLO))).hasMessageContaining("has role=storage");
  }

  @Test
  void rejectsOversizedFrameAndKeepsConnection() {
    Chunk oversized = new Chunk(Unpooled.wrappedBuffer(new byte[FrameWriter.MAX_FRAME_BYTES]));
    assertThat(getFailure(call(COPY, oversized)).getCode()).isEqualTo(Code.INVALID);
    assertThat(call(COPY, new Chunk(Unpooled.EMPTY_BUFFER)).join().bytes().readableBytes())
        .isZero();
  }

  @Test
  void mapsHandlerFailuresToCodes() {
    assertThat(getFailure(call(CUSTOM, HELLO)).getCode()).isEqualTo(Code.UNAVAILABLE);
    server.register(
        CUSTOM,
        request -> {
          throw switch (request.value()) {
            case "invalid" -> new RpcException(Code.INVALID, "reason");
            case "full" -> new RejectedExecutionException();
            default -> new IllegalStateException("defect");
          };
        });
    assertThat(getFailure(call(CUSTOM, new Text("invalid"))))
        .hasMessage("reason")
        .extracting("code")
        .isEqualTo(Code.INVALID);
    assertThat(getFailure(call(CUSTOM, new Text("full"))).getCode()).isEqualTo(Code.OVERLOADED);
    assertThat(getFailure(call(CUSTOM, HELLO)).getCode()).isEqualTo(Code.INTERNAL);
  }

  @Test
  void failsPendingCallsOnCloseAndReconnects() throws IOException {
    server.register(CUSTOM, _ -> new CompletableFuture<>());
    CompletableFuture<Text> pending = call(CUSTOM, HELLO);
    call(ECHO, HELLO).join();
    server.close();
    assertThat(getFailure(pending).getCode()).isEqualTo(Code.DISCONNECTED);
    assertThat(getFailure(call(ECHO, HELLO)).getCode()).isEqualTo(Code.DISCONNECTED);
    new NettyRpcServer(serverGroup, server.getAddress(), credentials)
        .register(ECHO, CompletableFuture::completedFuture);
    await().ignoreExceptions().until(() -> call(ECHO, HELLO).join().equals(HELLO));
  }

  @Test
  void resolvesHostNamesAndRejectsMalformedAddresses() {
    String address = "localhost:" + Addresses.parse(server.getAddress()).getPort();
    assertThat(call(address, ECHO, HELLO, LONG_TIMEOUT_MILLIS).join()).isEqualTo(HELLO);
    assertThat(getFailure(call("no port", ECHO, HELLO, LONG_TIMEOUT_MILLIS)))
        .hasMessageContaining("not host:port");
  }

  @Test
  void rejectsCallsBeyondQueueLimit() {
    CountDownLatch resumed = new CountDownLatch(1);
    serverGroup.execute(() -> blockUntil(resumed));
    Text megabyte = new Text("x".repeat(1 << 20));
    List<CompletableFuture<Text>> results =
        IntStream.range(0, 70).mapToObj(_ -> call(ECHO, megabyte)).toList();
    assertThat(getFailure(results.getLast()).getCode()).isEqualTo(Code.OVERLOADED);
    resumed.countDown();
    assertThat(results.get(60).join()).isEqualTo(megabyte);
  }

  @Test
  void reportsTaskExceptionAsUncaught() {
    CompletableFuture<Throwable> uncaught = new CompletableFuture<>();
    scheduler.execute(() ->
        Thread.currentThread()
            .setUncaughtExceptionHandler((_, defect) -> uncaught.complete(defect)));
    scheduler.schedule(
        1,
        () -> {
          throw new IllegalStateException("defect");
        });
    assertThat(uncaught.join()).hasMessage("defect");
  }
}
