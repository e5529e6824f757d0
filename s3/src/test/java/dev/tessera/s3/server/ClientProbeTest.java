package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientProbeTest {
  /** With the value 255, the kernel silently drops the client's packets. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

  private static final String RESPONSE = "HTTP/1.1 204 No Content\r\n\r\n";

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final Socket client = new Socket();
  private Channel channel;
  private ClientProbe probe;

  @BeforeEach
  void connect() throws IOException {
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel child) {
                    accepted.complete(child);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    client.connect(listener.localAddress());
    client.setSoTimeout(30_000);
    channel = accepted.join();
    probe = new ClientProbe(channel);
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void hasNoProofUntilAProbeIsAcknowledged() {
    assertThat(callOnLoop(probe::pollProofAgeMillis)).isEqualTo(Long.MAX_VALUE);
    assertThat(callOnLoop(probe::sendProbe).join()).isTrue();
    assertThat(callOnLoop(probe::pollProofAgeMillis)).isStrictlyBetween(0L, Long.MAX_VALUE);
  }

  @Test
  void takesNoProofFromAnUnacknowledgedResponse() {
    channel.config().setOption(IP_MINTTL, 255);
    sendResponse();
    assertThat(callOnLoop(probe::pollProofAgeMillis)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void failsTheProbeOfAClientWhoseFinWasLost() throws IOException {
    channel.config().setOption(IP_MINTTL, 255);
    client.close();
    assertThat(callOnLoop(probe::pollProofAgeMillis)).as("the connection looks open").isPositive();
    CompletableFuture<Boolean> result = callOnLoop(probe::sendProbe);
    channel.config().setOption(IP_MINTTL, 0);
    assertThat(result.join()).isFalse();
  }

  @Test
  void leavesEachResponseIntactAfterItsProbes() throws IOException {
    for (int probeCount : new int[] {5, 0, 1, 4}) {
      for (int index = 0; index < probeCount; index++) {
        assertThat(callOnLoop(probe::sendProbe).join()).isEqualTo(index < 4);
      }
      sendResponse();
      assertThat(client.getInputStream().readNBytes(RESPONSE.length()))
          .asString(US_ASCII)
          .isEqualTo(RESPONSE);
    }
  }

  private void sendResponse() {
    callOnLoop(() ->
            channel.writeAndFlush(probe.beginResponse(Unpooled.copiedBuffer(RESPONSE, US_ASCII))))
        .syncUninterruptibly();
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }
}
