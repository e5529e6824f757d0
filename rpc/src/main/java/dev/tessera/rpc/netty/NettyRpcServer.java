package dev.tessera.rpc.netty;

import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts authenticated connections and dispatches their requests. Thread-safe. */
public final class NettyRpcServer implements RpcServer, AutoCloseable {
  private static final int METHOD_ID_LIMIT = 1024;

  /** Frees a connection whose client has closed it during a partition. Linux would wait 2 hours. */
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  /** A connection is not read while more response bytes than this wait for its socket. */
  private static final WriteBufferWaterMark RESPONSE_BUFFER_BYTES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  record Registration<Q, R>(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  private final AtomicReferenceArray<@Nullable Registration<?, ?>> registrations =
      new AtomicReferenceArray<>(METHOD_ID_LIMIT);
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final ThrottledLog log = new ThrottledLog(NettyRpcServer.class);
  private final Map<EventLoop, HandshakeQueue> handshakeQueues = new ConcurrentHashMap<>();
  private final InetSocketAddress localAddress;
  private volatile String roleName = "unknown";
  private volatile @Nullable PacedLoop pacedLoop;

  /** Netty's epoll transport accepts one connection per pass, which is slow on a busy loop. */
  private final EventLoopGroup acceptor = EventLoops.createGroup("rpc-accept", 1);

  /** Listens on {@code address} ({@code host:port}; port 0 selects a free one). Blocks. */
  public NettyRpcServer(EventLoopGroup group, String address, ClusterCredentials credentials)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, group)
            .channel(EventLoops.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, RESPONSE_BUFFER_BYTES)
            .childOption(ChannelOption.MESSAGE_SIZE_ESTIMATOR, ServerConnection.SIZE_ESTIMATOR)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channels.add(channel);
                    handshakeQueues
                        .computeIfAbsent(
                            channel.eventLoop(),
                            loop ->
                                new HandshakeQueue(
                                    new NettyScheduler(loop),
                                    accepted -> startHandshake(accepted, credentials)))
                        .add(channel);
                  }
                })
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "Cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    channels.add(bound.channel());
    localAddress = (InetSocketAddress) bound.channel().localAddress();
  }

  /** Sets the role that the error for a method without a handler names. */
  public void setRoleName(String name) {
    roleName = name;
  }

  /**
   * Starts an event loop, to which the connections of clients that flush on a timer move. A service
   * that runs on it gets their requests without a hand-off. The caller owns the loop.
   */
  public NettyScheduler startPacedLoop(String name) {
    if (pacedLoop != null) {
      throw new IllegalStateException("The server already has a paced loop: name=" + name);
    }
    PacedLoop loop = new PacedLoop(name);
    loop.start();
    pacedLoop = loop;
    return loop.getScheduler();
  }

  /** Returns the bound {@code host:port}. */
  public String getAddress() {
    return Addresses.format(localAddress);
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    if (method.id() == FrameWriter.PING_METHOD_ID
        || !registrations.compareAndSet(method.id(), null, new Registration<>(method, handler))) {
      throw new IllegalStateException(
          "methodId=" + method.id() + " of " + method.name() + " is already in use");
    }
  }

  private void startHandshake(SocketChannel channel, ClusterCredentials credentials) {
    Handshake.install(channel, channel.remoteAddress(), credentials, false);
    channel
        .pipeline()
        .addLast(
            new ServerConnection(channel, this::findRegistration, log, roleName, () -> pacedLoop));
    channel.config().setAutoRead(true);
  }

  private @Nullable Registration<?, ?> findRegistration(int methodId) {
    return methodId < METHOD_ID_LIMIT ? registrations.get(methodId) : null;
  }

  /** Closes the listener and every connection. Blocks. */
  @Override
  public void close() {
    channels.close().awaitUninterruptibly();
    acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
