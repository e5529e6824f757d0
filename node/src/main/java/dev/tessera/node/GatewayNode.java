package dev.tessera.node;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.config.Converters;
import dev.tessera.command.config.Settings;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.gateway.Gateway;
import dev.tessera.gateway.GatewaySettings;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.pool.PoolMembership;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.batch.AdaptiveBatchPolicy;
import dev.tessera.rpc.netty.Addresses;
import dev.tessera.rpc.netty.EventLoops;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Assembles a gateway. Each event loop has its own clients, and all share the caches. */
@Command(
    name = "gateway",
    description = "Run a gateway, which serves the S3 API from its cache and from storage nodes.")
public final class GatewayNode extends NodeCommand {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);
  private static final Duration MAX_LISTEN_DELAY = Duration.ofSeconds(5);

  /**
   * Closing the listener resets the connections in its accept queue, whose requests a load balancer
   * does not repeat. The documented one notices within 1 s that the gateway is no longer ready.
   */
  private static final Duration LISTENER_CLOSE_DELAY = Duration.ofSeconds(2);

  /** A request costs its S3 loop over three times the CPU time that it costs its owner. */
  private static final int S3_LOOPS_PER_POOL_LOOP = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** With fewer, a warm-up would delay the nodes on this machine that the gateway waits for. */
  private static final int MIN_EARLY_WARM_UP_PROCESSORS = 3;

  @Option(
      names = "--s3-listen",
      paramLabel = "HOST:PORT",
      converter = Converters.Address.class,
      description = "Address of the S3 API.")
  String s3Address = "127.0.0.1:9000";

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "PEM certificate chain for HTTPS; reloaded when it changes.")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "PEM private key of that certificate.")
  @Nullable Path keyFile;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      converter = Converters.Name.class,
      description = "Region that the S3 API reports.")
  String region = "us-east-1";

  @Option(
      names = "--domain",
      paramLabel = "NAME",
      converter = Converters.Domain.class,
      description = "Also accept BUCKET.NAME as the host (virtual-hosted addressing).")
  @Nullable String domain;

  @Option(names = "--access-log", description = "Log every S3 request.")
  boolean logsAccess;

  // Pools save the metadata nodes up to 38% of their CPU time, but lowered the peak by 16 to 19%
  // wherever those nodes had idle cores, so they are off. Turn them on if the gateways' calls
  // saturate the metadata nodes (journal/cache-pools.md).
  @Option(
      names = "--pool-size",
      paramLabel = "N",
      description =
          "Gateways that share their caches and storage connections. Default: 0, for none.")
  int poolSize;

  @Mixin CapacityOptions capacity = new CapacityOptions();

  @Mixin EncryptionOptions encryption = new EncryptionOptions();

  GatewayNode() {
    super(NodeInfo.Role.GATEWAY, 7400);
  }

  @Override
  void validateSettings(CommandSpec commandSpec, Node.Description description) {
    capacity.validateOptions(commandSpec);
    encryption.readKeyFile(commandSpec);
    if (poolSize < 0) {
      throw new ParameterException(
          commandSpec.commandLine(), "pool-size=" + poolSize + " must not be negative");
    }
    if (certificateFile != null || keyFile != null) {
      Settings.requireValue(commandSpec, "tls-cert", certificateFile);
      Settings.requireValue(commandSpec, "tls-key", keyFile);
    }
  }

  @Override
  int getServerThreadCount() {
    return poolSize == 0 ? 1 : Math.ceilDiv(capacity.threadCount, S3_LOOPS_PER_POOL_LOOP);
  }

  @Override
  List<Class<?>> listPreloadedClasses() {
    return List.of(
        MetadataRpc.class, CoordinatorRpc.class, BlobRpc.class, WitnessRpc.class, PoolRpc.class);
  }

  @Override
  void startRole(Node node) throws IOException, InterruptedException {
    // The server's loops run the tasks of the pool, which must not delay the polls.
    RpcLoop controlLoop = node.startLoop("control");
    NodeRef self = node.drawIdentity();
    CoordinatorClient coordinator = node.createCoordinatorClient(controlLoop, self);
    CompletableFuture<Gateway> createdGateway = new CompletableFuture<>();
    GroupDirectory directory =
        new GroupDirectory(
            controlLoop.scheduler(),
            controlLoop.client(),
            coordinator::getMap,
            () -> createdGateway.thenCompose(Gateway::closeAllConnections));
    directory.setFreezeListener(coordinator::expireKeyLease);
    AdaptiveBatchPolicy policy = new AdaptiveBatchPolicy();
    PoolMembership pool = new PoolMembership(coordinator::getMap, self.address(), poolSize);
    Gauge.builder("tessera.pool.members", pool::countMembers).register(node.getMeters());
    policy.start(
        controlLoop.scheduler(), () -> pool.countPeers(directory.countPeers()), node.getMeters());
    EventLoopGroup s3Loops =
        EventLoops.createPollingGroup("s3", capacity.threadCount, policy::getPollPeriodNanos);
    GatewayBackends backends =
        new GatewayBackends(
            node, coordinator, directory, pool, policy, s3Loops, capacity.cacheBytes);
    backends.startPoolServers();
    Gateway gateway =
        new Gateway(
            createSettings()
                .withEncryption(encryption.startServices(node, controlLoop, coordinator)),
            s3Loops,
            backends::createBackends,
            id -> findAccessKey(coordinator, id),
            node.getMeters());
    createdGateway.complete(gateway);
    TrafficReporter traffic =
        new TrafficReporter(self, node.getServer(), controlLoop.scheduler(), node.getMeters());
    gateway.sampleRequests(TrafficReporter.SAMPLE_PERIOD, traffic::recordSample);
    coordinator.start();
    directory.start();
    BooleanSupplier canServe =
        () -> coordinator.isFormed() && coordinator.isKeySetCurrent() && directory.isReady();
    coordinator.reportReadiness(canServe);
    long deadlineNanos = System.nanoTime() + MAX_LISTEN_DELAY.toNanos();
    // A rejected connection goes to another gateway at once, but an accepted request would wait.
    // The wait is bounded, so that one unavailable group does not block the keys of the others.
    BooleanSupplier awaitsCluster =
        () -> !canServe.getAsBoolean() && System.nanoTime() - deadlineNanos < 0;
    warmUpGateway(
        gateway,
        awaitsCluster,
        () ->
            canServe.getAsBoolean()
                && TrafficReporter.hasBusyPeer(controlLoop, coordinator.getMap(), self));
    startListening(gateway);
    if (certificateFile != null) {
      coordinator.followTicketKeys(gateway::setTicketKeys);
    }
    node.getLifecycle().addShutdownStep(() -> gateway.drainConnections().join());
    node.getLifecycle().addShutdownStep(() -> Thread.sleep(LISTENER_CLOSE_DELAY));
    node.getLifecycle().setReadiness(canServe);
  }

  private static void warmUpGateway(
      Gateway gateway, BooleanSupplier awaitsCluster, BooleanSupplier hasBusyPeer)
      throws InterruptedException {
    if (Runtime.getRuntime().availableProcessors() < MIN_EARLY_WARM_UP_PROCESSORS) {
      waitWhile(awaitsCluster);
    }
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    WarmUpPolicy policy =
        new WarmUpPolicy(
            () -> System.nanoTime() / 1_000_000,
            () -> compiler == null ? 0 : compiler.getTotalCompilationTime(),
            awaitsCluster,
            hasBusyPeer);
    try {
      if (policy.shouldContinue()) {
        int requestCount =
            gateway.warmUp(
                policy::shouldContinue, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        LOG.info("Warmed up with requestCount={}", requestCount);
      }
    } catch (IOException exception) {
      LOG.info("The warm-up ended early: {}", exception.toString());
    }
    waitWhile(awaitsCluster);
  }

  private static void waitWhile(BooleanSupplier condition) throws InterruptedException {
    while (condition.getAsBoolean()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void startListening(Gateway gateway) throws IOException {
    try {
      gateway.start();
    } catch (Exception exception) {
      // Netty throws a failed bind's IOException without declaring it.
      if (exception instanceof IOException) {
        throw new IOException(
            "Cannot listen on " + s3Address + ": " + exception.getMessage(), exception);
      }
      throw exception;
    }
  }

  private static @Nullable AccessKey findAccessKey(CoordinatorClient coordinator, String id) {
    if (!coordinator.isKeySetCurrent()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "This gateway's access keys may be out of date");
    }
    return coordinator.getAccessKey(id);
  }

  private GatewaySettings createSettings() {
    GatewaySettings settings =
        GatewaySettings.of(Addresses.resolve(s3Address), region).withAccessLog(logsAccess);
    if (domain != null) {
      settings = settings.withDomain(domain);
    }
    return certificateFile == null
        ? settings
        : settings.withTls(certificateFile, requireNonNull(keyFile));
  }
}
