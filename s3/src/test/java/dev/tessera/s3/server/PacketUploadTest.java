package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bodies that arrive one packet at a time. */
class PacketUploadTest {
  private static final int PACKET_BYTES = 1_400;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final BlockingQueue<Read> reads = new LinkedBlockingQueue<>();
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
  private final Socket client = new Socket();
  private final BlockingQueue<Wait> waits = new LinkedBlockingQueue<>();

  /**
   * The state after a wake-up, which may take several reads. {@code receivedBytes} includes the
   * request head.
   */
  private record Wait(int receivedBytes, int watermarkBytes) {}

  private record Read(int byteCount, int watermarkBytes) {}

  @BeforeEach
  void connect() throws IOException {
    LoopState state =
        new LoopState(new Handler(), loop.next(), 0, () -> 0, new ArrivalQueue.Totals(1 << 20));
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ConnectionSlot slot =
                        new ConnectionLimiter(1, 1, () -> 0).tryAcquireSlot(channel::close);
                    channel
                        .pipeline()
                        .addLast(
                            new ReadRecorder(),
                            new Connection(
                                channel, state, _ -> state, new ListenerState(), 60_000, slot));
                    accepted.complete(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    client.connect(listener.localAddress());
    client.setSoTimeout(30_000);
    client.setTcpNoDelay(true);
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void readsManyPacketsAtOnceAndTheLastWithoutADelay() throws Exception {
    int packetCount = 300;
    sendHead(packetCount * PACKET_BYTES);
    for (int index = 0; index < packetCount; index++) {
      client.getOutputStream().write(new byte[PACKET_BYTES]);
      Thread.sleep(1);
    }

    assertThat(
            new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII)).readLine())
        .isEqualTo("HTTP/1.1 200 OK");
    assertThat(reads).hasSizeLessThan(packetCount / 4);
    assertThat(loop.submit(() -> getWatermarkBytes(accepted.join())).get()).isEqualTo(1);
    int requestBytes = waits.element().receivedBytes + packetCount * PACKET_BYTES;
    for (Wait wait : waits) {
      assertThat(wait.watermarkBytes)
          .isLessThanOrEqualTo(Math.max(1, requestBytes - wait.receivedBytes));
    }
  }

  @Test
  void readsFewerBytesThanTheWatermarkAfterADelay() throws Exception {
    sendHead(1 << 20);
    client.getOutputStream().write(new byte[PACKET_BYTES]);

    assertThat(reads.poll(30, TimeUnit.SECONDS)).isEqualTo(new Read(PACKET_BYTES, 1));
  }

  private void sendHead(int bodyLength) throws Exception {
    String head = "PUT /key HTTP/1.1\r\nContent-Length: " + bodyLength + "\r\n\r\n";
    client.getOutputStream().write(head.getBytes(US_ASCII));
    reads.take();
    loop.submit(() -> {}).get();
  }

  private static int getWatermarkBytes(Channel channel) {
    return channel.config().getOption(ReceiveWatermark.SO_RCVLOWAT);
  }

  private final class ReadRecorder extends ChannelInboundHandlerAdapter {
    private int receivedBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      reads.add(
          new Read(((ByteBuf) message).readableBytes(), getWatermarkBytes(context.channel())));
      receivedBytes += ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      waits.add(new Wait(receivedBytes, getWatermarkBytes(context.channel())));
    }
  }

  private static final class Handler implements RequestHandler {
    @Override
    public void handleRequest(Exchange exchange) {
      exchange
          .getBody()
          .read(1 << 20)
          .thenAccept(body -> {
            body.release();
            exchange.sendResponse(new S3Response(200));
          });
    }

    @Override
    public void reportFailure(String requestId, Throwable failure) {
      throw new AssertionError(failure);
    }
  }
}
