package dev.tessera.rpc.netty;

import dev.tessera.rpc.RpcMethod;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** An echo server on loopback whose kernel can drop the packets of its connections. */
final class LossyServer implements AutoCloseable {
  /** The kernel silently drops a packet with a lower TTL. This needs no privilege. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

  private final List<Channel> connections = new CopyOnWriteArrayList<>();
  private final Channel listener;

  <T> LossyServer(EventLoopGroup group, ClusterCredentials credentials, RpcMethod<T, T> echo) {
    var registration = new NettyRpcServer.Registration<>(echo, CompletableFuture::completedFuture);
    listener =
        new ServerBootstrap()
            .group(group)
            .channel(EventLoops.getServerChannelType())
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    connections.add(channel);
                    Handshake.install(channel, channel.remoteAddress(), credentials, false);
                    channel
                        .pipeline()
                        .addLast(
                            new ServerConnection(
                                channel,
                                _ -> registration,
                                new ThrottledLog(LossyServer.class),
                                "test",
                                () -> null));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
  }

  String getAddress() {
    return Addresses.format((InetSocketAddress) listener.localAddress());
  }

  void dropPacketsOfOpenConnections() {
    connections.forEach(connection -> connection.config().setOption(IP_MINTTL, 255));
  }

  @Override
  public void close() {
    listener.close();
    connections.forEach(Channel::close);
  }
}
