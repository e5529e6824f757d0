package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server reads nothing, like a paused gateway. */
class ClientSocketTest {
  private static final long PAUSE_MILLIS = 600;

  /** The kernel's tick count can lag while a virtual CPU is not scheduled. */
  private static final long MAX_ERROR_NANOS = 200_000_000;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final Socket client = new Socket();
  private ClientSocket socket;

  @BeforeEach
  void connect() throws IOException {
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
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
    socket = new ClientSocket(accepted.join());
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void datesUnreadBytesByTheirArrival() throws Exception {
    Thread.sleep(PAUSE_MILLIS);
    long startNanos = System.nanoTime();
    client.getOutputStream().write(1);
    long endNanos = System.nanoTime();
    Thread.sleep(PAUSE_MILLIS);

    assertThat(socket.pollArrivalNanos())
        .isBetween(startNanos - MAX_ERROR_NANOS, endNanos + MAX_ERROR_NANOS);
    assertThat(socket.getEarliestSendNanos()).isLessThan(startNanos);
  }

  @Test
  void datesAPipelinedRequestAfterThePreviousResponse() throws Exception {
    client.getOutputStream().write(1);
    Thread.sleep(PAUSE_MILLIS);
    long responseNanos = System.nanoTime();
    socket.recordResponse();

    assertThat(socket.pollArrivalNanos()).isGreaterThanOrEqualTo(responseNanos);
  }

  @Test
  void reportsAFinBehindUnreadBytes() throws Exception {
    client.getOutputStream().write(1);
    client.shutdownOutput();
    Thread.sleep(PAUSE_MILLIS);

    assertThat(socket.pollArrivalNanos()).isEqualTo(Exchange.DISCONNECTED);
  }

  @Test
  void sendsNoDataToSolicitAFin() throws Exception {
    client.getOutputStream().write(1);
    socket.pollArrivalNanos();

    assertThat(socket.solicitFin()).isPositive();
    Thread.sleep(PAUSE_MILLIS);
    assertThat(client.getInputStream().available()).isZero();
  }
}
