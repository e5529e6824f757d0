package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A connection between its eviction and the task that closes it. */
class EvictedConnectionTest implements RequestHandler {
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final AtomicLong clockMillis = new AtomicLong();
  private final ConnectionLimiter limiter = new ConnectionLimiter(1, 1, clockMillis::get);

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** A browser or a CDN repeats a request after a closed connection, but not after a 400. */
  @Test
  void doesNotSendTheErrorOfAReadThatItsEvictionHasDropped() throws IOException {
    LoopState state =
        new LoopState(this, loop.next(), 0, () -> 0, new ArrivalQueue.Totals(1 << 20));
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ConnectionSlot slot =
                        limiter.tryAcquireSlot(
                            () -> loop.schedule(() -> channel.close(), 0, TimeUnit.SECONDS));
                    channel
                        .pipeline()
                        .addLast(
                            new Connection(
                                channel, state, _ -> state, new ListenerState(), 60_000, slot));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();

    try (Socket client = new Socket()) {
      client.connect(listener.localAddress());
      client.setSoTimeout(30_000);
      client.getOutputStream().write("GET /public/key HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

      assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
          .as("the response on an evicted connection")
          .isEmpty();
    }
  }

  /** Like the gateway, it drops the read of a client that counts as disconnected. */
  @Override
  public void handleRequest(Exchange exchange) {
    clockMillis.addAndGet(60_000);
    limiter.tryAcquireSlot(() -> {});
    exchange.sendResponse(new S3Response(exchange.isConnected() ? 200 : 400));
  }

  @Override
  public void reportFailure(String requestId, Throwable failure) {
    throw new AssertionError(failure);
  }
}
