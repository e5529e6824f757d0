package dev.tessera.rpc.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.netty.AuthenticatedChannels.ReplacementRequest;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One outgoing TCP connection and its calls. It is never reopened.
 *
 * <p>After a partition heals, TCP's exponential backoff can keep a connection silent for as long
 * again, so a connection that loses its packets is closed. One to a paused or overloaded server is
 * kept, because a handshake would add to that server's load. The two differ in whether the server's
 * kernel acknowledges a ping. {@code TCP_USER_TIMEOUT} would also close a connection to a server
 * whose receive buffer is full.
 */
final class ClientConnection extends FrameReader {
  /** Below the kernel's first SYN retransmission (1 s), so that a new attempt comes sooner. */
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  private static final long PROBE_CHECK_PERIOD_MILLIS = 100;

  /** The second consecutive timeout comes at least 600 ms after the first lost packet. */
  private static final int MAX_RETRANSMISSION_TIMEOUTS = 2;

  /** 10 s, for a proxy that acknowledges what it cannot forward. A local pause does not count. */
  private static final int MAX_PROBE_CHECKS = 100;

  private static final long DELIVERY_TIMEOUT_MILLIS = 10_000;
  private static final long DRAIN_CHECK_PERIOD_MILLIS = 100;
  private static final int MAX_PENDING_CALLS = 65_536;
  private static final long MAX_QUEUED_BYTES = 64L << 20;
  private static final long PING_CALL_ID = 0;
  private static final Codec<Empty> EMPTY_CODEC = Codec.of(Empty.class);

  /** Learns that a connection has closed, before its calls fail. */
  interface CloseListener {
    void onClosed(RpcException failure, boolean needsOperator);
  }

  private final String address;
  private final NettyScheduler scheduler;
  private final CloseListener listener;
  private final FrameWriter writer;
  private final PendingCalls calls;
  private @Nullable EpollSocketChannel channel;
  private Consumer<ReplacementRequest> replacementListener = _ -> {};
  private long lastCallId = PING_CALL_ID;
  private boolean isBatching;
  private boolean isProbing;
  private boolean hasReceivedSinceProbe;
  private boolean isClosed;

  ClientConnection(String address, NettyScheduler scheduler, CloseListener listener) {
    this.address = address;
    this.scheduler = scheduler;
    this.listener = listener;
    writer = new FrameWriter(scheduler);
    calls = new PendingCalls(address, scheduler, this::startProbe);
  }

  void setReplacementListener(Consumer<ReplacementRequest> newListener) {
    replacementListener = newListener;
  }

  /**
   * Completes once the server has accepted this connection and dispatched its earlier requests. A
   * failure closes the connection.
   */
  CompletableFuture<Empty> confirmDelivery() {
    writer.write(++lastCallId, FrameWriter.PING_METHOD_ID, EMPTY_CODEC, Empty.INSTANCE);
    return calls
        .add(lastCallId, HeartbeatDetector.HEARTBEAT, DELIVERY_TIMEOUT_MILLIS)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            close(String.valueOf(failure.getMessage()));
          }
        });
  }

  /** Queues the requests of an authenticated connection until {@link #resumeSending}. */
  void suspendSending() {
    writer.detach();
  }

  void resumeSending() {
    writer.attach(requireNonNull(channel));
  }

  void closeWhenDrained() {
    if (hasPendingCalls()) {
      scheduler.schedule(DRAIN_CHECK_PERIOD_MILLIS, this::closeWhenDrained);
    } else {
      close("the client replaced the connection");
    }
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
            .channel(EpollSocketChannel.class)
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
    // Netty substitutes another type of channel if it cannot create a socket.
    channel = connected.channel() instanceof EpollSocketChannel socket ? socket : null;
    connected.addListener(_ -> {
      if (!connected.isSuccess()) {
        close(String.valueOf(connected.cause().getMessage()));
      }
    });
  }

  /** Sends a request, or throws {@link RpcException} without sending it. */
  <Q, R> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, long timeoutMillis, long batchDelayNanos) {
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
    long callId = CallIds.createCallId(++lastCallId, batchDelayNanos);
    if ((CallIds.getDelayNanos(callId) > 0) != isBatching
        && channel != null
        && channel.isActive()) {
      isBatching = !isBatching;
      SocketTuning.setBatching(channel, isBatching);
    }
    if (method.lane() == RpcMethod.Lane.BULK) {
      writer.enqueue(
          FrameWriter.encodeFrame(
              callId, method.id(), method.requestCodec(), request, /* sharesBuffers= */ true));
      writer.requestFlush();
    } else {
      writer.write(callId, method.id(), method.requestCodec(), request);
    }
    return calls.add(callId, method, timeoutMillis);
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean hasPendingCalls() {
    return calls.getCount() > 0;
  }

  /** Closes this connection if its server turns out to be unreachable. */
  void startProbe() {
    if (!isProbing) {
      isProbing = true;
      hasReceivedSinceProbe = false;
      writer.write(PING_CALL_ID, FrameWriter.PING_METHOD_ID, EMPTY_CODEC, Empty.INSTANCE);
      scheduler.schedule(PROBE_CHECK_PERIOD_MILLIS, () -> checkProbe(1));
    }
  }

  private void checkProbe(int checkCount) {
    if (isClosed || hasReceivedSinceProbe) {
      isProbing = false;
    } else if (channel != null
        && channel.isActive()
        && channel.tcpInfo().retransmits() >= MAX_RETRANSMISSION_TIMEOUTS) {
      close("the peer's host acknowledges no packets");
    } else if (checkCount >= MAX_PROBE_CHECKS) {
      close("no response to a ping within " + checkCount * PROBE_CHECK_PERIOD_MILLIS + " ms");
    } else {
      scheduler.schedule(PROBE_CHECK_PERIOD_MILLIS, () -> checkProbe(checkCount + 1));
    }
  }

  @Override
  void onAuthenticated(Channel authenticatedChannel) {
    writer.attach(authenticatedChannel);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ReplacementRequest request) {
      replacementListener.accept(request);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    hasReceivedSinceProbe = true;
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
    listener.onClosed(failure, needsOperator);
    calls.failAll(failure);
  }
}
