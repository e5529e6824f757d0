package dev.tessera.rpc.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One outgoing TCP connection and its calls. It is never reopened. */
final class ClientConnection extends FrameReader {
  /** Below the kernel's first SYN retransmission (1 s), so that a new attempt comes sooner. */
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  private static final int MAX_PENDING_CALLS = 65_536;
  private static final long MAX_QUEUED_BYTES = 64L << 20;
  private static final long PING_CALL_ID = 0;
  private static final Codec<Empty> EMPTY_CODEC = Codec.of(Empty.class);

  /** Receives the state changes of a connection. */
  interface Listener {
    void onAuthenticated(ClientConnection connection);

    /** A call timed out, and nothing has arrived since it was sent. */
    void onSilent(ClientConnection connection);

    void onClosed(ClientConnection connection, RpcException failure, boolean needsOperator);
  }

  private final String address;
  private final NettyScheduler scheduler;
  private final Listener listener;
  private final FrameWriter writer;
  private final PendingCalls calls;
  private @Nullable Channel channel;
  private long lastCallId = PING_CALL_ID;
  private long lastCallIdAtLastRead = PING_CALL_ID;
  private boolean isAuthenticated;
  private boolean isSilent;
  private boolean isClosed;

  ClientConnection(String address, NettyScheduler scheduler, Listener listener) {
    this.address = address;
    this.scheduler = scheduler;
    this.listener = listener;
    writer = new FrameWriter(scheduler);
    calls = new PendingCalls(address, scheduler, this::onTimeout);
  }

  void connect(ClusterCredentials credentials) {
    CompletableFuture<InetSocketAddress> resolved;
    try {
      resolved =
          Addresses.hasLiteralHost(address)
              ? completedFuture(Addresses.resolve(address))
              : CompletableFuture.supplyAsync(
                  () -> Addresses.resolve(address), Thread::startVirtualThread);
    } catch (IllegalArgumentException exception) {
      resolved = failedFuture(exception);
    }
    Futures.onCompleteAsync(
        resolved,
        scheduler,
        peer -> connectTo(peer, credentials),
        failure -> close(String.valueOf(failure.getMessage())));
  }

  private void connectTo(InetSocketAddress peer, ClusterCredentials credentials) {
    if (isClosed) {
      return;
    }
    ChannelFuture connected =
        new Bootstrap()
            .group(scheduler.getEventLoop())
            .channel(EventLoops.getChannelType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    Handshake.install(newChannel, peer, credentials, true);
                    newChannel.pipeline().addLast(ClientConnection.this);
                  }
                })
            .connect(peer);
    channel = connected.channel();
    connected.addListener(_ -> {
      if (!connected.isSuccess()) {
        close(String.valueOf(connected.cause().getMessage()));
      }
    });
  }

  /** Sends a request, or throws {@link RpcException} without sending it. */
  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (calls.getCount() >= MAX_PENDING_CALLS || writer.getQueuedBytes() >= MAX_QUEUED_BYTES) {
      throw new RpcException(
          Code.OVERLOADED,
          "The connection to "
              + address
              + " has pendingCalls="
              + calls.getCount()
              + " and queuedBytes="
              + writer.getQueuedBytes());
    }
    writer.write(++lastCallId, method.id(), method.requestCodec(), request);
    return calls.add(lastCallId, method, timeoutMillis);
  }

  boolean hasPendingCalls() {
    return calls.getCount() > 0;
  }

  boolean isSilent() {
    return isSilent;
  }

  private void onTimeout(long callId) {
    if (isAuthenticated && !isSilent && callId > lastCallIdAtLastRead) {
      isSilent = true;
      writer.write(PING_CALL_ID, FrameWriter.PING_METHOD_ID, EMPTY_CODEC, Empty.INSTANCE);
      listener.onSilent(this);
    }
  }

  @Override
  void onAuthenticated(Channel authenticatedChannel) {
    isAuthenticated = true;
    lastCallIdAtLastRead = lastCallId;
    writer.attach(authenticatedChannel);
    listener.onAuthenticated(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastCallIdAtLastRead = lastCallId;
    isSilent = false;
    super.channelRead(context, message);
  }

  @Override
  void onFrame(long callId, int status, ByteBuf payload) {
    calls.complete(callId, status, payload);
  }

  @Override
  void onFailure(String reason, boolean needsOperator) {
    close(reason, needsOperator);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the peer closed the connection");
  }

  void close(String reason) {
    close(reason, false);
  }

  private void close(String reason, boolean needsOperator) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    writer.close();
    if (channel != null && channel.isOpen()) {
      // A reset discards unsent requests, which would otherwise arrive after their successors.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      // The first context skips the TLS handler, which would keep sending for up to 3 s.
      channel.pipeline().firstContext().close();
    }
    RpcException failure =
        new RpcException(Code.DISCONNECTED, "No connection to " + address + ": " + reason);
    listener.onClosed(this, failure, needsOperator);
    calls.failAll(failure);
  }
}
