package dev.tessera.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.operation.Backends;
import dev.tessera.gateway.operation.Dispatcher;
import dev.tessera.gateway.operation.RequestRecorder;
import dev.tessera.gateway.operation.RequestSample;
import dev.tessera.gateway.trace.SlowRequestLog;
import dev.tessera.gateway.transfer.TransferBudgets;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.gateway.warmup.WarmUp;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.rpc.netty.BusyClock;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyScheduler;
import dev.tessera.s3.server.S3Server;
import dev.tessera.s3.server.ServerSettings;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The S3 endpoint of a gateway process. */
public final class Gateway implements AutoCloseable {
  private static final int LOOPS_PER_HANDSHAKE_LOOP = 2;

  private final GatewaySettings settings;
  private final EventLoopGroup loops;
  private final @Nullable EventLoopGroup handshakeLoops;
  private final Function<EventLoop, Backends> backendFactory;
  private final Function<String, @Nullable AccessKey> accessKeys;
  private final MeterRegistry metrics;
  private final SlowRequestLog slowRequests = new SlowRequestLog();
  private final Map<EventLoop, Backends> backendsByLoop = new ConcurrentHashMap<>();

  // Transfer buffers are direct memory, whose default limit is the maximum heap size.
  private final TransferBudgets budgets = TransferBudgets.create(Runtime.getRuntime().maxMemory());
  private final ExecutorService workers =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          Thread.ofPlatform().name("digest-", 0).daemon().factory());
  private Function<EventLoop, Admission> admissionFactory;
  private volatile @Nullable S3Server server;
  private RequestRecorder.@Nullable Sampler sampler;

  /**
   * Creates a gateway that does not listen yet.
   *
   * @param loops created by {@link EventLoops}, which the caller shuts down
   * @param backendFactory called once on each loop
   * @param accessKeys returns the key with an ID, or null; it may throw {@link RpcException}
   */
  public Gateway(
      GatewaySettings settings,
      EventLoopGroup loops,
      Function<EventLoop, Backends> backendFactory,
      Function<String, @Nullable AccessKey> accessKeys,
      MeterRegistry metrics) {
    this.settings = settings;
    this.loops = loops;
    int loopCount = (int) StreamSupport.stream(loops.spliterator(), false).count();
    this.handshakeLoops =
        settings.server().tls() == null
            ? null
            : EventLoops.createGroup(
                "tls-handshake", Math.ceilDiv(loopCount, LOOPS_PER_HANDSHAKE_LOOP));
    this.backendFactory = backendFactory;
    this.accessKeys = accessKeys;
    this.metrics = metrics;
    Admission.GatewayLoad load = new Admission.GatewayLoad();
    this.admissionFactory =
        loop ->
            new Admission(
                new NettyScheduler(loop), BusyClock.getCurrent()::getNanosUntilNow, load, metrics);
  }

  /** For tests. Call it before {@link #start}. */
  void setAdmissionFactory(Function<EventLoop, Admission> factory) {
    admissionFactory = factory;
  }

  /**
   * Passes a random one in {@code period} authenticated requests to {@code consumer}, on their
   * event loops. Call it before {@link #start}.
   */
  public void sampleRequests(int period, Consumer<RequestSample> consumer) {
    sampler = new RequestRecorder.Sampler(period, consumer);
  }

  /**
   * Serves synthetic requests on a temporary loopback port while {@code shouldContinue}, and
   * returns their number. It blocks. Call it before {@link #start}.
   *
   * @param discardedMetrics of the same class as the gateway's registry, so that compiled code
   *     stays valid
   */
  public int warmUp(BooleanSupplier shouldContinue, MeterRegistry discardedMetrics)
      throws IOException {
    ServerSettings loopbackSettings =
        new ServerSettings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            settings.server().maxActiveConnections(),
            settings.server().idleTimeoutMillis());
    RequestRecorder.Sampler discardingSampler =
        sampler == null ? null : new RequestRecorder.Sampler(sampler.period(), _ -> {});
    // Each event loop has its own caches, whose gauges would have the same ID.
    discardedMetrics.config().meterFilter(MeterFilter.deny(id -> id.getType() == Meter.Type.GAUGE));
    try (WarmUp warmUp = new WarmUp();
        S3Server temporary =
            startServer(
                loopbackSettings,
                loop ->
                    warmUp.isolateBackends(
                        new NettyScheduler(loop), getBackends(loop), discardedMetrics),
                warmUp::findAccessKey,
                () ->
                    new RequestRecorder(
                        discardedMetrics, false, new SlowRequestLog(_ -> {}), discardingSampler))) {
      int requestCount = 0;
      while (shouldContinue.getAsBoolean()) {
        requestCount += warmUp.sendRequests(temporary.getAddress(), shouldContinue);
      }
      return requestCount;
    }
  }

  /** Starts listening and returns the bound address. It blocks, so do not call it on a loop. */
  public InetSocketAddress start() {
    S3Server started =
        startServer(
            settings.server(),
            this::getBackends,
            accessKeys,
            () -> new RequestRecorder(metrics, settings.accessLog(), slowRequests, sampler));
    server = started;
    Gauge.builder("tessera.s3.connections", started::getConnectionCount).register(metrics);
    Gauge.builder("tessera.s3.queued.requests", started::getWaitingRequestCount).register(metrics);
    FunctionCounter.builder(
            "tessera.s3.queued.requests.shed", started, S3Server::getShedRequestCount)
        .register(metrics);
    Gauge.builder("tessera.s3.transfer.buffer.bytes", budgets::getReservedBytes).register(metrics);
    return started.getAddress();
  }

  /**
   * Closes every client connection and discards the accept backlog, so that a request that waited
   * in a socket buffer during a pause is never committed. Callable from any thread.
   */
  public CompletableFuture<?> closeAllConnections() {
    S3Server current = server;
    return current == null ? completedFuture(true) : current.closeAllConnections();
  }

  /** See {@link S3Server#setTicketKeys}. Call it after {@link #start}, from any thread. */
  public void setTicketKeys(List<byte[]> secrets) {
    requireNonNull(server).setTicketKeys(secrets);
  }

  /** Stops accepting connections, and completes when the requests in progress have finished. */
  public CompletableFuture<?> drainConnections() {
    S3Server current = server;
    return current == null ? completedFuture(true) : current.drainConnections();
  }

  @Override
  public void close() {
    S3Server current = server;
    if (current != null) {
      current.close();
    }
    workers.shutdown();
    if (handshakeLoops != null) {
      handshakeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private Backends getBackends(EventLoop loop) {
    return backendsByLoop.computeIfAbsent(loop, backendFactory);
  }

  private S3Server startServer(
      ServerSettings serverSettings,
      Function<EventLoop, Backends> backendsOfLoop,
      Function<String, @Nullable AccessKey> keys,
      Supplier<RequestRecorder> recorderFactory) {
    return new S3Server(
        serverSettings,
        loops,
        handshakeLoops,
        EventLoops.getServerChannelType(),
        () -> BusyClock.getCurrent()::getNanos,
        loop -> {
          Backends backends = backendsOfLoop.apply(loop);
          return new Dispatcher(
              settings.operations(),
              backends,
              new TransferResources(loop, backends.blobs(), budgets, workers),
              admissionFactory.apply(loop),
              keys,
              recorderFactory.get());
        });
  }
}
