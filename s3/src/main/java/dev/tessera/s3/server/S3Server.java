package dev.tessera.s3.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts HTTP connections, and gives each one to the handler of its event loop. */
public final class S3Server implements AutoCloseable {
  /** One socket read per connection and loop iteration, so that an upload delays others little. */
  private static final int MAX_READ_BYTES = 64 << 10;

  /** Without this limit, the kernel buffers up to 4 MiB for each slow client. */
  private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

  private static final int ACCEPT_BACKLOG = 4096;

  /**
   * Connections above the limit get a 503; above this excess they are closed without a response.
   */
  private static final int MAX_REJECTED_CONNECTIONS = 256;

  /** The input of all waiting requests, for each active permit: 1/16 of the heap size in all. */
  private static final int WAITING_BYTES_PER_PERMIT = 16 << 10;

  /** A busy keep-alive connection learns of a drain from its next response within this time. */
  private static final long DRAIN_IDLE_MILLIS = 1000;

  private static final long DRAIN_TIMEOUT_MILLIS = 20_000;

  private final ServerSettings settings;

  /** Accepts connections, and completes their TLS handshakes. */
  private final EventLoopGroup initialLoops;

  private final Class<? extends ServerChannel> channelType;
  private final EventLoop acceptorLoop;
  private final List<LoopState> loopStates = new ArrayList<>();
  private final LoopBalancer balancer;
  private final Future<?> balancing;
  private final ChannelGroup connections;
  private final ConnectionLimiter limiter;
  private final ArrivalQueue.Totals arrivalTotals;
  private final Semaphore rejectionPermits = new Semaphore(MAX_REJECTED_CONNECTIONS);
  private final @Nullable CertificateLoader certificates;
  private final InetSocketAddress address;
  private volatile ListenerState listenerState = new ListenerState();

  /** The listening socket, after all changes that were requested so far. */
  private CompletableFuture<Channel> listener;

  /**
   * Binds the listen address. It blocks, so it must not run on one of {@code loops}.
   *
   * @param handshakeLoops null for plain HTTP. A handshake costs as much as dozens of requests, so
   *     a connection gets to one of {@code loops} only afterwards.
   * @param busyClockFactory called once on each event loop; its result returns the nanoseconds in
   *     which that loop has had work
   * @param handlerFactory called once on each event loop
   */
  public S3Server(
      ServerSettings settings,
      EventLoopGroup loops,
      @Nullable EventLoopGroup handshakeLoops,
      Class<? extends ServerChannel> channelType,
      Supplier<LongSupplier> busyClockFactory,
      Function<EventLoop, RequestHandler> handlerFactory) {
    this.settings = settings;
    this.initialLoops = settings.tls() == null ? loops : requireNonNull(handshakeLoops);
    this.channelType = channelType;
    this.acceptorLoop = initialLoops.next();
    this.connections = new DefaultChannelGroup(acceptorLoop);
    this.limiter =
        new ConnectionLimiter(
            settings.maxConnections(),
            settings.maxActiveConnections(),
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    this.arrivalTotals =
        new ArrivalQueue.Totals((long) settings.maxActiveConnections() * WAITING_BYTES_PER_PERMIT);
    this.certificates = settings.tls() == null ? null : new CertificateLoader(settings.tls());
    for (EventExecutor loop : loops) {
      EventLoop eventLoop = (EventLoop) loop;
      int index = loopStates.size();
      loopStates.add(
          loop.submit(() ->
                  new LoopState(
                      handlerFactory.apply(eventLoop),
                      eventLoop,
                      index,
                      busyClockFactory.get(),
                      arrivalTotals))
              .syncUninterruptibly()
              .getNow());
    }
    this.balancer = new LoopBalancer(loopStates.size());
    LoopBalancer.Sampler sampler = new LoopBalancer.Sampler(loopStates);
    this.balancing =
        loops
            .next()
            .scheduleWithFixedDelay(
                () -> balancer.addSample(sampler.takeSample()),
                LoopBalancer.PERIOD_MILLIS,
                LoopBalancer.PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
    Channel channel =
        bindListener(settings.listenAddress(), listenerState).syncUninterruptibly().channel();
    this.listener = completedFuture(channel);
    this.address = (InetSocketAddress) channel.localAddress();
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /**
   * Sets the keys of TLS session tickets: the first encrypts, and all decrypt. Each of the {@code
   * secrets} has 48 random bytes.
   */
  public void setTicketKeys(List<byte[]> secrets) {
    requireNonNull(certificates).setTicketKeys(secrets);
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the number of requests that wait undecoded for their event loop or for a permit. */
  public int getWaitingRequestCount() {
    return arrivalTotals.getWaitingCount();
  }

  /** Returns how many requests have been rejected instead of that wait, or at its end. */
  public long getShedRequestCount() {
    return arrivalTotals.getShedCount();
  }

  /**
   * Closes every connection, including those in the accept backlog, and listens again. None of them
   * processes another byte after this call returns. Callable from any thread.
   */
  public synchronized CompletableFuture<?> closeAllConnections() {
    ListenerState previous = listenerState;
    previous.revoked = true;
    if (previous.draining) {
      return toFuture(closeConnections());
    }
    ListenerState next = new ListenerState();
    listenerState = next;
    listener =
        closeListener()
            .thenCompose(_ -> {
              closeConnections();
              ChannelFuture bound = bindListener(address, next);
              return toFuture(bound).thenApply(_ -> bound.channel());
            });
    return listener;
  }

  /** Stops accepting, lets requests in progress finish for a bounded time, and closes the rest. */
  public synchronized CompletableFuture<?> drainConnections() {
    listenerState.draining = true;
    Future<?> idleCheck =
        acceptorLoop.scheduleWithFixedDelay(
            this::closeIdleConnections,
            DRAIN_IDLE_MILLIS,
            DRAIN_IDLE_MILLIS,
            TimeUnit.MILLISECONDS);
    Future<?> timeout =
        acceptorLoop.schedule(
            () -> closeConnections(), DRAIN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return closeListener()
        .thenCompose(_ -> toFuture(connections.newCloseFuture()))
        .whenComplete((_, failure) -> {
          idleCheck.cancel(false);
          timeout.cancel(false);
        });
  }

  /** Closes the listener and all connections at once. It blocks. */
  @Override
  public void close() {
    CompletableFuture<?> closed;
    synchronized (this) {
      listenerState.draining = true;
      closed = closeListener().thenCompose(_ -> closeAllConnections());
    }
    closed.join();
    balancing.cancel(false);
    if (certificates != null) {
      certificates.close();
    }
  }

  private CompletableFuture<Boolean> closeListener() {
    return listener
        .thenCompose(channel -> toFuture(channel.close()))
        .exceptionally(failure -> false);
  }

  private Future<?> closeConnections() {
    Future<?> closed = connections.newCloseFuture();
    runOnEachConnection((channel, _) -> channel.close());
    return closed;
  }

  private void closeIdleConnections() {
    runOnEachConnection((_, connection) -> connection.closeIfIdle());
  }

  private void runOnEachConnection(BiConsumer<Channel, Connection> action) {
    for (Channel channel : connections) {
      Connection connection = channel.pipeline().get(Connection.class);
      if (connection != null) {
        connection.runOnLoop(() -> action.accept(channel, connection));
      }
    }
  }

  private ChannelFuture bindListener(InetSocketAddress bindAddress, ListenerState state) {
    return new ServerBootstrap()
        .group(acceptorLoop, initialLoops)
        .channel(channelType)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptBatchAllocator(ACCEPT_BACKLOG))
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(2048, 16 << 10, MAX_READ_BYTES).maxMessagesPerRead(1))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                initializeConnection(channel, state);
              }
            })
        .bind(bindAddress);
  }

  private void initializeConnection(Channel channel, ListenerState state) {
    ConnectionSlot slot = limiter.tryAcquireSlot(() -> evictConnection(channel));
    if (slot != null) {
      channel.closeFuture().addListener(_ -> slot.release());
    } else if (rejectionPermits.tryAcquire()) {
      channel.closeFuture().addListener(_ -> rejectionPermits.release());
    } else {
      channel.close();
      return;
    }
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    if (certificates != null) {
      SslHandler tls = certificates.getContext().newHandler(channel.alloc());
      tls.setHandshakeTimeoutMillis(0); // The connection's timeout for its first head covers it.
      channel.pipeline().addLast(tls);
    }
    LoopState loop =
        loopStates.stream()
            .filter(candidate -> candidate.eventLoop.inEventLoop())
            .findAny()
            .orElseGet(
                () -> loopStates.get(ThreadLocalRandom.current().nextInt(loopStates.size())));

    Connection connection =
        new Connection(
            channel,
            loop,
            balancer.createSelector(loopStates),
            state,
            settings.idleTimeoutMillis(),
            slot);
    channel.pipeline().addLast(connection);
    connections.add(channel);
    if (state.revoked) {
      channel.close();
    }
  }

  /** The task runs after the channel's initialization, which may still be in progress. */
  private static void evictConnection(Channel channel) {
    channel
        .eventLoop()
        .execute(() -> {
          Connection connection = channel.pipeline().get(Connection.class);
          if (connection != null) {
            connection.runOnLoop(connection::closeImmediately);
          }
        });
  }

  private static CompletableFuture<Boolean> toFuture(Future<?> future) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    future.addListener(done -> {
      if (done.isSuccess()) {
        result.complete(true);
      } else {
        result.completeExceptionally(done.cause());
      }
    });
    return result;
  }
}
