package dev.tessera.rpc.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.FileRange;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RawPayloadTest {
  /** The response has {@code bufferLength} bytes from a buffer, and the rest from the file. */
  record Range(int offset, int bufferLength, int fileLength) {}

  static final RpcMethod<Range, RawPayload> READ =
      new RpcMethod<>(1, "Read", RpcMethod.Lane.BULK, Codec.of(Range.class), RawPayload.CODEC);
  static final RpcMethod<Range, Range> ECHO =
      RpcMethod.of(2, "Echo", Range.class, Range.class).onBulkLane();

  final EventLoopGroup serverGroup = EventLoops.createGroup("server", 1);
  final EventLoopGroup clientGroup = EventLoops.createGroup("client", 1);
  final NettyScheduler scheduler = new NettyScheduler(clientGroup.next());
  final List<FileChannel> openedFiles = new CopyOnWriteArrayList<>();
  final Random random = new Random(1);
  final byte[] content = new byte[3 << 20];
  @TempDir Path directory;
  NettyRpcServer server;
  NettyRpcClient client;

  void startServer(boolean usesTls) throws IOException {
    random.nextBytes(content);
    Files.write(directory.resolve("content"), content);
    ClusterCredentials generated = ClusterCredentials.generate();
    ClusterCredentials credentials = usesTls ? generated.withLoopbackEncryption() : generated;
    server = new NettyRpcServer(serverGroup, "127.0.0.1:0", credentials);
    server.register(READ, range -> CompletableFuture.supplyAsync(() -> openRange(range)));
    server.register(ECHO, CompletableFuture::completedFuture);
    client = new NettyRpcClient(scheduler, credentials);
  }

  RawPayload openRange(Range range) {
    try {
      FileChannel file = FileChannel.open(directory.resolve("content"));
      openedFiles.add(file);
      return new RawPayload(
          Unpooled.wrappedBuffer(content, range.offset, range.bufferLength),
          new FileRange(file, range.offset + range.bufferLength, range.fileLength));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @AfterEach
  void stopServer() {
    try {
      await().until(() -> openedFiles.stream().noneMatch(FileChannel::isOpen));
    } finally {
      server.close();
      serverGroup.shutdownGracefully(0, 0, SECONDS);
      clientGroup.shutdownGracefully(0, 0, SECONDS);
    }
  }

  <R> CompletableFuture<R> callServer(RpcMethod<Range, R> method, Range range) {
    return Futures.composeAsync(
        () -> client.call(server.getAddress(), method, range, 30_000), scheduler);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersFileRangesBetweenOtherResponses(boolean usesTls) throws IOException {
    startServer(usesTls);
    Map<Range, CompletableFuture<RawPayload>> reads = new LinkedHashMap<>();
    Map<Range, CompletableFuture<Range>> echoes = new LinkedHashMap<>();
    for (int offset = 0; offset < 200; offset++) {
      Range range = new Range(offset, random.nextInt(50), random.nextInt(1 << random.nextInt(22)));
      reads.put(range, callServer(READ, range));
      echoes.put(range, callServer(ECHO, range));
    }

    reads.forEach((range, response) -> {
      ByteBuf bytes = response.join().bytes();
      assertThat(bytes)
          .isEqualTo(
              Unpooled.wrappedBuffer(content, range.offset, range.bufferLength + range.fileLength));
      bytes.release();
    });
    echoes.forEach((range, response) -> assertThat(response.join()).isEqualTo(range));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsCallIfFileEndsWithinRange(boolean usesTls) throws IOException {
    startServer(usesTls);

    var response = callServer(READ, new Range(content.length - 100_000, 4, 500_000));

    assertThat(TransportTest.getFailure(response).getCode())
        .isEqualTo(usesTls ? Code.UNAVAILABLE : Code.DISCONNECTED);
  }
}
