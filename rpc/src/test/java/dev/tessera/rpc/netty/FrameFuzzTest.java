package dev.tessera.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.rpc.Mutations;
import dev.tessera.rpc.WireVersions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A normal build runs seeded mutations of valid byte streams. To fuzz with coverage guidance:
 * {@code JAZZER_FUZZ=1 ./mvnw -pl rpc test -Dtest=FrameFuzzTest#findsSameFramesInAnySegmentation}.
 */
class FrameFuzzTest {
  static final InetSocketAddress LOOPBACK = Addresses.resolve("127.0.0.1:1");
  static ClusterCredentials credentials;

  /** Records what a connection would receive. */
  static final class Recorder extends FrameReader {
    final List<String> frames = new ArrayList<>();
    boolean isAuthenticated;
    String failure;

    @Override
    void onAuthenticated(Channel channel) {
      isAuthenticated = true;
    }

    @Override
    void onFrame(long callId, int code, ByteBuf payload) {
      frames.add(callId + " " + code + " " + ByteBufUtil.hexDump(payload));
    }

    @Override
    void onFailure(String reason, boolean needsOperator) {
      failure = needsOperator ? reason : "unexpected";
    }
  }

  @BeforeAll
  static void generateCredentials() throws IOException {
    credentials = ClusterCredentials.generate();
  }

  static byte[] encodeFrames() {
    ByteBuf frames =
        Unpooled.wrappedBuffer(
            IntStream.range(0, 3)
                .mapToObj(index ->
                    FrameWriter.encodeFrame(
                        index,
                        7,
                        ErrorMessage.CODEC,
                        new ErrorMessage("x".repeat(index * 10)),
                        false))
                .toArray(ByteBuf[]::new));
    byte[] bytes = ByteBufUtil.getBytes(frames);
    frames.release();
    return bytes;
  }

  static Recorder receive(byte[] input, int segmentBytes) {
    Recorder recorder = new Recorder();
    EmbeddedChannel channel = new LoopbackChannel(recorder);
    for (int offset = 0; offset < input.length && channel.isOpen(); offset += segmentBytes) {
      ByteBuf segment =
          Unpooled.wrappedBuffer(input, offset, Math.min(segmentBytes, input.length - offset));
      channel.writeInbound(segment);
      assertThat(segment.refCnt()).isZero();
    }
    channel.finishAndReleaseAll();
    return recorder;
  }

  static Stream<byte[]> createFrameStreams() {
    return Mutations.mutate(encodeFrames());
  }

  @MethodSource("createFrameStreams")
  @FuzzTest(maxDuration = "1m")
  void findsSameFramesInAnySegmentation(byte[] input) {
    List<String> expected = receive(input, Math.max(1, input.length)).frames;
    for (int segmentBytes : new int[] {1, 3, 19, 23}) {
      Recorder recorder = receive(input, segmentBytes);
      assertThat(recorder.frames).isEqualTo(expected);
      assertThat(recorder.failure).isNotEqualTo("unexpected");
    }
  }

  @Test
  void deliversNoFrameFromFlippedBitOn() {
    byte[] stream = encodeFrames();
    List<String> intact = receive(stream, 5).frames;
    assertThat(intact).hasSize(3);
    for (int bit = 0; bit < stream.length * 8; bit++) {
      byte[] damaged = stream.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      List<String> frames = receive(damaged, 5).frames;
      assertThat(frames).hasSizeLessThan(3).isEqualTo(intact.subList(0, frames.size()));
    }
  }

  static EmbeddedChannel openServerChannel(Recorder recorder) {
    return new LoopbackChannel(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            Handshake.install(channel, LOOPBACK, credentials, false);
            channel.pipeline().addLast(recorder);
          }
        });
  }

  static Stream<byte[]> createHandshakes() {
    byte[] frames = encodeFrames();
    return Mutations.mutate(
        ByteBuffer.allocate(Handshake.HELLO_BYTES + frames.length)
            .putInt(Handshake.MAGIC)
            .putInt(WireVersions.SUPPORTED.min())
            .put(Handshake.HELLO_BYTES, frames)
            .array());
  }

  @MethodSource("createHandshakes")
  @FuzzTest(maxDuration = "1m")
  void acceptsNothingWithoutCredentials(byte[] input) {
    Recorder recorder = new Recorder();
    EmbeddedChannel channel = openServerChannel(recorder);
    channel.writeInbound(Unpooled.wrappedBuffer(input));
    channel.advanceTimeBy(1, TimeUnit.MINUTES);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
    assertThat(recorder.isAuthenticated).isFalse();
    assertThat(recorder.frames).isEmpty();
    channel.finishAndReleaseAll();
  }

  @Test
  void rejectsReflectedHandshake() {
    Recorder recorder = new Recorder();
    EmbeddedChannel channel = openServerChannel(recorder);
    for (int message = 0; message < 2; message++) {
      channel.writeInbound(channel.<ByteBuf>readOutbound());
    }
    assertThat(recorder.isAuthenticated).isFalse();
    assertThat(recorder.failure).contains("another cluster");
  }

  @Test
  void namesIncompatibleWireVersion() {
    Recorder recorder = new Recorder();
    openServerChannel(recorder)
        .writeInbound(
            Unpooled.buffer()
                .writeInt(Handshake.MAGIC)
                .writeInt(99)
                .writeZero(Handshake.HELLO_BYTES));
    assertThat(recorder.failure).contains("wire format version 99");
  }

  private static final class LoopbackChannel extends EmbeddedChannel {
    LoopbackChannel(ChannelHandler... handlers) {
      super(handlers);
    }

    @Override
    protected SocketAddress localAddress0() {
      return Addresses.resolve("127.0.0.1:1");
    }

    @Override
    protected SocketAddress remoteAddress0() {
      return localAddress0();
    }
  }
}
