package dev.tessera.loadtest.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.traffic.ChannelTrafficShapingHandler;
import io.netty.internal.tcnative.SSL;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to a random endpoint, and retries it on another one. Like a load balancer, it
 * sends only occasional probes to an endpoint after a transport error. Confined to one event loop.
 */
public final class S3Client implements CallSender {
  public static final int NO_ENDPOINT = -1;
  private static final long MIN_TIMEOUT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Throttled calls start at random times within this, so that they are not synchronized. */
  private static final long MAX_THROTTLED_START_DELAY_MILLIS = 4_000;

  private static final int LOOPBACK_ADDRESS_COUNT = 64;
  private static final int THROTTLED_CHUNK_BYTES = 16 << 10;

  /** The payload of a packet on a cellular link. */
  private static final int PACKET_BYTES = 1_400;

  /** Without a limit, the kernel would receive megabytes at full speed. */
  private static final int THROTTLED_SOCKET_BUFFER_BYTES = 64 << 10;

  private static final class Endpoint {
    final String host;

    /** Apart from those of writes, so that slow writes do not make a read wait for a handshake. */
    final ArrayDeque<Connection> idleReadConnections = new ArrayDeque<>();

    final ArrayDeque<Connection> idleWriteConnections = new ArrayDeque<>();
    int inFlightCount;
    boolean isSuspected;
    long nextProbeNanos;

    Endpoint(String host) {
      this.host = host;
    }
  }

  private final EventLoop eventLoop;
  private final Target target;
  private final RetryPolicy retryPolicy;
  private final RandomGenerator random;

  /** Not derived from the run's seed: another run or generator must not repeat these IDs. */
  private final RandomGenerator invocationRandom =
      RandomGeneratorFactory.of("L64X128MixRandom").create(new SecureRandom().generateSeed(32));

  private final RequestSigner signer;
  private final List<Endpoint> endpoints;
  private final ReusingReadAllocator readAllocator = new ReusingReadAllocator();
  private final ReusableBuffer writeBuffer = new ReusableBuffer();
  private final Set<Connection> connections = new HashSet<>();
  private final Link link;
  private final ChannelFactory<Channel> channelFactory;
  private boolean isCancelled;

  public S3Client(
      EventLoop eventLoop, Target target, RetryPolicy retryPolicy, RandomGenerator random) {
    this(eventLoop, target, retryPolicy, random, Link.FAST);
  }

  public S3Client(
      EventLoop eventLoop,
      Target target,
      RetryPolicy retryPolicy,
      RandomGenerator random,
      Link link) {
    this(eventLoop, target, retryPolicy, random, link, EpollSocketChannel::new);
  }

  S3Client(
      EventLoop eventLoop,
      Target target,
      RetryPolicy retryPolicy,
      RandomGenerator random,
      Link link,
      ChannelFactory<Channel> channelFactory) {
    this.channelFactory = channelFactory;
    this.link = link;
    this.eventLoop = eventLoop;
    this.target = target;
    this.retryPolicy = retryPolicy;
    this.random = random;
    this.signer = new RequestSigner(target, retryPolicy.maxAttempts());
    this.endpoints =
        target.endpoints().stream()
            .map(address ->
                new Endpoint(
                    NetUtil.toSocketAddressString(address.getHostString(), address.getPort())))
            .toList();
    eventLoop.execute(this::abortTimedOutAttempts);
  }

  @Override
  public void sendCall(Call call, int excludedEndpointIndex, CallListener listener) {
    Exchange exchange =
        new Exchange(
            call,
            listener,
            target.sendsSdkHeaders() ? drawInvocationId() : null,
            call.drawSession(random),
            excludedEndpointIndex);
    if (isThrottled()) {
      eventLoop.schedule(
          () -> startAttempt(exchange),
          random.nextLong(MAX_THROTTLED_START_DELAY_MILLIS),
          TimeUnit.MILLISECONDS);
    } else {
      startAttempt(exchange);
    }
  }

  @Override
  public void cancelThrottledCalls() {
    if (isThrottled()) {
      isCancelled = true;
      List.copyOf(connections).forEach(connection -> connection.abort("cancelled"));
    }
  }

  /** Returns a UUID of version 4. */
  private UUID drawInvocationId() {
    return new UUID(
        (invocationRandom.nextLong() & ~0xF000L) | 0x4000,
        (invocationRandom.nextLong() >>> 2) | Long.MIN_VALUE);
  }

  boolean isThrottled() {
    return link.bytesPerSecond() > 0;
  }

  Link getLink() {
    return link;
  }

  /** Returns the most bytes of a request body that are sent with the head. */
  int getFirstChunkBytes() {
    return link.bodyDelay().isZero() ? getChunkBytes() : 0;
  }

  /** Returns the most bytes of a request body that one buffer holds. */
  int getChunkBytes() {
    if (!link.packetInterval().isZero()) {
      return PACKET_BYTES;
    }
    return isThrottled() ? THROTTLED_CHUNK_BYTES : ReusableBuffer.CAPACITY_BYTES;
  }

  private void startAttempt(Exchange exchange) {
    if (isCancelled) {
      cancelCall(exchange);
      return;
    }
    exchange.attemptCount++;
    exchange.attemptStartNanos = System.nanoTime();
    exchange.endpointIndex = chooseEndpoint(exchange);
    Endpoint endpoint = endpoints.get(exchange.endpointIndex);
    endpoint.inFlightCount++;
    ArrayDeque<Connection> pool =
        exchange.call.isRead() ? endpoint.idleReadConnections : endpoint.idleWriteConnections;
    Connection idle = takeIdleConnection(pool);
    if (idle != null) {
      idle.start(exchange);
      return;
    }
    Connection connection = new Connection(this, pool);
    connections.add(connection);
    connection.start(exchange);
    InetSocketAddress address = target.endpoints().get(exchange.endpointIndex);
    ChannelFuture connected =
        createBootstrap().handler(connection).connect(address, drawLocalAddress(address));
    connected.addListener(result -> {
      if (result.isSuccess()) {
        addTlsHandler(connected.channel(), address, exchange.listener);
        if (isThrottled()) {
          connected
              .channel()
              .pipeline()
              .addFirst(
                  new ChannelTrafficShapingHandler(link.bytesPerSecond(), link.bytesPerSecond()));
        }
        connection.onConnected(connected.channel());
      } else {
        // If no socket could be created, Netty calls this listener on a thread of its own.
        String reason =
            result.cause() instanceof ChannelException failure
                ? GeneratorFailures.describeSocketFailure(failure)
                : "connection failed";
        eventLoop.execute(() -> connection.abort(reason));
      }
    });
  }

  private @Nullable Connection takeIdleConnection(ArrayDeque<Connection> pool) {
    if (link.minConnectionCount() == 0) {
      return pool.pollLast();
    }
    return connections.size() < link.minConnectionCount() ? null : pool.pollFirst();
  }

  /** One local address has ports for about 28,000 connections to an endpoint. */
  private @Nullable InetSocketAddress drawLocalAddress(InetSocketAddress remote) {
    return link.minConnectionCount() > 0
            && remote.getAddress() instanceof Inet4Address address
            && address.isLoopbackAddress()
        ? new InetSocketAddress(
            InetAddress.ofLiteral("127.0.0." + random.nextInt(1, LOOPBACK_ADDRESS_COUNT + 1)), 0)
        : null;
  }

  private Bootstrap createBootstrap() {
    Bootstrap bootstrap = new Bootstrap().group(eventLoop).channelFactory(channelFactory);
    bootstrap.option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    return isThrottled()
        ? bootstrap
            .option(ChannelOption.SO_RCVBUF, THROTTLED_SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, THROTTLED_SOCKET_BUFFER_BYTES)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(THROTTLED_CHUNK_BYTES).maxMessagesPerRead(1))
        : bootstrap.option(ChannelOption.RECVBUF_ALLOCATOR, readAllocator);
  }

  private void addTlsHandler(Channel channel, InetSocketAddress address, CallListener listener) {
    SslContext context = target.tlsContext();
    if (context != null) {
      // Sessions are cached by host and port. With one port, a host's gateways get each other's
      // tickets, as they do behind a load balancer.
      SslHandler handler =
          context.newHandler(
              channel.alloc(), address.getHostString(), target.endpoints().getFirst().getPort());
      handler
          .handshakeFuture()
          .addListener(handshake -> {
            if (handshake.isSuccess()) {
              listener.onTlsHandshake(
                  SSL.isSessionReused(
                      ((ReferenceCountedOpenSslEngine) handler.engine()).sslPointer()));
            }
          });
      handler.setHandshakeTimeoutMillis(0); // The attempt timeout covers the handshake.
      channel.pipeline().addFirst(handler);
    }
  }

  /** Draws uniformly among the best usable endpoints. Only a first attempt serves as a probe. */
  private int chooseEndpoint(Exchange exchange) {
    int chosenIndex = NO_ENDPOINT;
    int candidateCount = 0;
    int lowestLoad = Integer.MAX_VALUE;
    for (int index = 0; index < endpoints.size(); index++) {
      Endpoint endpoint = endpoints.get(index);
      boolean isUsable =
          !endpoint.isSuspected
              || (exchange.attemptCount == 1
                  && exchange.attemptStartNanos - endpoint.nextProbeNanos >= 0);
      int load = target.prefersLeastBusy() ? endpoint.inFlightCount : 0;
      if (isUsable && index != exchange.endpointIndex && load <= lowestLoad) {
        candidateCount = load < lowestLoad ? 1 : candidateCount + 1;
        lowestLoad = load;
        if (random.nextInt(candidateCount) == 0) {
          chosenIndex = index;
        }
      }
    }
    if (chosenIndex == NO_ENDPOINT) {
      boolean canRepeat =
          exchange.endpointIndex != NO_ENDPOINT
              && !endpoints.get(exchange.endpointIndex).isSuspected;
      return canRepeat ? exchange.endpointIndex : random.nextInt(endpoints.size());
    }
    endpoints.get(chosenIndex).nextProbeNanos = exchange.attemptStartNanos + PROBE_INTERVAL_NANOS;
    return chosenIndex;
  }

  /** Returns the head of {@code request}, and the first chunk of its body. */
  ByteBuf encodeRequest(HttpRequest request, Exchange exchange, ByteBufAllocator allocator) {
    AsciiBuilder head =
        signer.formatHead(
            request,
            exchange,
            endpoints.get(exchange.endpointIndex).host,
            System.currentTimeMillis() / 1000);
    int bodyBytes = Math.min(request.payload().length(), getFirstChunkBytes());
    ByteBuf buffer = writeBuffer.acquireBuffer(allocator, head.getLength() + bodyBytes);
    buffer.writeBytes(head.getBytes(), 0, head.getLength());
    request
        .payload()
        .body()
        .forEachBlock(0, bodyBytes, (block, length) -> buffer.writeBytes(block, 0, length));
    return buffer;
  }

  void removeConnection(Connection connection) {
    if (connections.remove(connection)) {
      connection.pool.remove(connection);
    }
  }

  void onResponse(Exchange exchange, HttpResponse response) {
    endpoints.get(exchange.endpointIndex).isSuspected = false;
    endpoints.get(exchange.endpointIndex).inFlightCount--;
    String result = response.describe();
    if (response.status >= 500) {
      // SlowDown is a rejection. Any other server error leaves the outcome open.
      if (!result.equals("503 SlowDown")) {
        exchange.call.onUnknownOutcome();
      }
      endAttempt(exchange, result, false, true);
    } else {
      boolean isSuccess = false;
      try {
        isSuccess = exchange.call.onResponse(response);
      } catch (RuntimeException defect) {
        result = GeneratorFailures.describeCheckFailure(defect);
        exchange.call.onUnknownOutcome();
      }
      endAttempt(exchange, result, isSuccess, false);
    }
  }

  void onTransportError(Exchange exchange, String reason, boolean wasSent) {
    Endpoint endpoint = endpoints.get(exchange.endpointIndex);
    endpoint.inFlightCount--;
    endpoint.isSuspected = true;
    endpoint.nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
    if (wasSent) {
      exchange.call.onUnknownOutcome();
    }
    if (isCancelled) {
      cancelCall(exchange);
    } else {
      endAttempt(exchange, reason, false, true);
    }
  }

  private static void cancelCall(Exchange exchange) {
    exchange.call.onFailure();
    exchange.listener.onCancellation();
  }

  private void endAttempt(
      Exchange exchange, String result, boolean isSuccess, boolean isRetryable) {
    exchange.listener.onAttemptEnd(
        exchange.endpointIndex, exchange.attemptStartNanos, result, isSuccess);
    if (isRetryable && exchange.attemptCount < retryPolicy.maxAttempts()) {
      long backoffMillis = retryPolicy.drawBackoffMillis(exchange.attemptCount, random);
      eventLoop.schedule(() -> startAttempt(exchange), backoffMillis, TimeUnit.MILLISECONDS);
      return;
    }
    if (!isSuccess) {
      exchange.call.onFailure();
    }
    exchange.listener.onCallEnd(exchange.endpointIndex, isSuccess);
  }

  /** Runs again when the oldest remaining attempt can time out. */
  private void abortTimedOutAttempts() {
    long nowNanos = System.nanoTime();
    long timeoutNanos = retryPolicy.attemptTimeout().toNanos();
    long longestWaitNanos = 0;
    for (Connection connection : List.copyOf(connections)) {
      long waitNanos = connection.getWaitNanos(nowNanos);
      if (waitNanos >= timeoutNanos) {
        connection.abort("timeout");
      } else {
        longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
      }
    }
    eventLoop.schedule(
        this::abortTimedOutAttempts,
        Math.max(MIN_TIMEOUT_CHECK_INTERVAL_NANOS, timeoutNanos - longestWaitNanos),
        TimeUnit.NANOSECONDS);
  }
}
