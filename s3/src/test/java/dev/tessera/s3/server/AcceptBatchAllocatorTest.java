package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.logging.LoggingHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptBatchAllocatorTest {
  private static final int CLIENT_COUNT = 50;

  @Test
  void acceptsTheWholeBacklogInOnePass() throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    CompletableFuture<Integer> firstPassCount = new CompletableFuture<>();
    List<Socket> clients = new ArrayList<>();
    try {
      Channel listener =
          new ServerBootstrap()
              .group(loop)
              .channel(EpollServerSocketChannel.class)
              .option(ChannelOption.AUTO_READ, false)
              .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptBatchAllocator(1000))
              .handler(
                  new ChannelInboundHandlerAdapter() {
                    private int acceptCount;

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object child) {
                      acceptCount++;
                      context.fireChannelRead(child);
                    }

                    @Override
                    public void channelReadComplete(ChannelHandlerContext context) {
                      firstPassCount.complete(acceptCount);
                    }
                  })
              .childHandler(new LoggingHandler())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        clients.add(
            new Socket(
                InetAddress.getLoopbackAddress(),
                ((InetSocketAddress) listener.localAddress()).getPort()));
      }

      listener.config().setAutoRead(true);

      assertThat(firstPassCount.get(30, TimeUnit.SECONDS)).isEqualTo(CLIENT_COUNT);
    } finally {
      for (Socket client : clients) {
        client.close();
      }
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }
}
