package dev.tessera.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.command.PrivateFiles;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.raft.identity.DisklessObserver;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.jraft.JraftHost;
import dev.tessera.raft.jraft.RaftSettings;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.netty.Addresses;
import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyRpcClient;
import dev.tessera.rpc.netty.NettyRpcServer;
import dev.tessera.rpc.netty.NettyScheduler;
import dev.tessera.rpc.netty.TransportMetrics;
import dev.tessera.witness.WitnessService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** What every role is assembled from: the RPC server, event loops, metrics and the lifecycle. */
final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** The validated settings that all roles share. */
  record Description(
      NodeInfo.Role role,
      String name,
      String zone,
      String listenAddress,
      String advertisedAddress,
      String metricsAddress,
      String metricsUrl,
      List<String> coordinatorAddresses,
      boolean isStoppedUpgrade) {}

  /** The identity and the Raft replicas of a node that has a disk. */
  record Disk(NodeRef self, Path dataDirectory, JraftHost raftHost) {
    void handOverGroups() throws InterruptedException {
      new LeadershipHandover(raftHost).handOverGroups();
    }
  }

  private final Description description;
  private final ClusterCredentials credentials;
  private final Lifecycle lifecycle = new Lifecycle();
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final EventLoopGroup serverLoops;
  private final NettyRpcServer server;
  private final HeartbeatDetector detector;
  private volatile @Nullable NodeIdentity diskIdentity;
  private volatile @Nullable SpeedSampler speedSampler;

  Node(Description description, ClusterCredentials credentials, int serverThreadCount)
      throws IOException {
    this.description = description;
    this.credentials = credentials;
    credentials.prepareTls(Addresses.resolve(description.listenAddress()));
    RpcLoop detectorLoop = RpcLoop.start("failure-detector", credentials);
    detector =
        new HeartbeatDetector(
            detectorLoop.scheduler(), detectorLoop.client(), detectorLoop.random().nextLong());
    detector.start();
    serverLoops = EventLoops.createGroup("rpc", serverThreadCount);
    server = new NettyRpcServer(serverLoops, description.listenAddress(), credentials);
    server.setRoleName(description.role().name().toLowerCase(Locale.ROOT));
    server.register(
        OutdatedConnections.REPLACE,
        _ -> completedFuture(new OutdatedConnections(credentials.replaceOutdatedConnections())));
    // A halting JVM keeps its sockets open for 300 ms, and peers would wait for a timeout.
    lifecycle.addShutdownStep(server);
    meters.config().meterFilter(new MetricDescriptions());
    TransportMetrics.bindTo(meters);
    MonitoringServer.start(description.metricsAddress(), meters, lifecycle::isReady);
    Thread.ofPlatform().name("jvm-metrics").daemon().start(this::bindJvmMetrics);
  }

  private void bindJvmMetrics() {
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(meters));
  }

  Description getDescription() {
    return description;
  }

  Lifecycle getLifecycle() {
    return lifecycle;
  }

  MeterRegistry getMeters() {
    return meters;
  }

  NettyRpcServer getServer() {
    return server;
  }

  /** Returns the loops on which the handlers of the server run. */
  EventLoopGroup getServerLoops() {
    return serverLoops;
  }

  /** Returns one of the loops that serve incoming connections. */
  RpcLoop shareServerLoop() {
    return wrapLoop(new NettyScheduler(serverLoops.next()));
  }

  RpcLoop wrapLoop(NettyScheduler scheduler) {
    return RpcLoop.of(scheduler, credentials).withMetrics(meters).withDetector(detector);
  }

  /** Like the above, for a loop that flushes its calls with the delay of {@code policy}. */
  RpcLoop wrapLoop(NettyScheduler scheduler, BatchPolicy policy) {
    return RpcLoop.of(scheduler, new NettyRpcClient(scheduler, credentials, policy::getDelayNanos))
        .withMetrics(meters)
        .withDetector(detector);
  }

  RpcLoop startLoop(String name) {
    return RpcLoop.start(name, credentials).withMetrics(meters).withDetector(detector);
  }

  /** Returns a single thread for a service's blocking work. */
  static Executor startBlockingThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  /** Returns a new identity, for a node that has no disk. */
  NodeRef drawIdentity() {
    return new NodeRef(
        new SecureRandom().nextInt(1, Integer.MAX_VALUE), description.advertisedAddress());
  }

  /** Locks {@code directory}, checks that it has not rolled back, and starts the Raft host. */
  Disk openDisk(Path directory, RaftSettings settings) throws IOException {
    RpcLoop loop = startLoop("raft");
    PrivateFiles.createDirectories(directory);
    NodeIdentity identity = NodeIdentity.open(directory);
    lifecycle.addShutdownStep(identity);
    lifecycle.addShutdownStep(server); // No request may arrive after the directory is unlocked.
    DirectoryBinding.checkOrCreate(directory, description.role(), description.advertisedAddress());
    identity.verifyDisk(
        description.advertisedAddress(),
        description.coordinatorAddresses(),
        server,
        loop.scheduler(),
        loop.client());
    diskIdentity = identity;
    Gauge.builder("tessera.disk.awaited.peers", () -> getAwaitedAddresses().size())
        .register(meters);
    identity
        .getRetirement()
        .thenAccept(reason -> {
          LOG.error("Stopping, because {}. {}", reason, NodeState.RETIREMENT_ADVICE);
          Lifecycle.haltProcess(1);
        });
    identity
        .getDiskFailure()
        .thenAccept(failure -> {
          LOG.error(
              "Stopping, because the disk of directory={} accepts no writes. Repair or replace it.",
              directory,
              failure);
          Lifecycle.haltProcess(1);
        });
    JraftHost raftHost =
        new JraftHost(identity, server, loop.scheduler(), loop.client(), settings, meters);
    return new Disk(identity.getSelf(), identity.getDataDirectory(), raftHost);
  }

  /** Returns a coordinator client that has not started yet. */
  CoordinatorClient createCoordinatorClient(RpcLoop loop, NodeRef self) {
    NodeInfo info =
        new NodeInfo(
            self,
            description.name(),
            description.role(),
            description.zone(),
            description.metricsUrl(),
            true,
            false);
    CoordinatorClient client =
        new CoordinatorClient(
            loop.scheduler(),
            loop.client(),
            loop.random(),
            InstantSource.system(),
            description.coordinatorAddresses(),
            info);
    server.register(
        NodeState.DESCRIBE,
        _ ->
            completedFuture(
                new NodeState(
                    lifecycle.isReady(),
                    client.getMap().version(),
                    getAwaitedAddresses(),
                    credentials.getKeys().listFingerprints())));
    client.addListener(Runnable::run, this::followWireVersion);
    if (info.role() == NodeInfo.Role.STORAGE || info.role() == NodeInfo.Role.WITNESS) {
      SpeedSampler sampler = new SpeedSampler(meters);
      speedSampler = sampler;
      client.reportSpeed(sampler::sampleSpeed);
    }
    NodeIdentity identity = diskIdentity;
    if (identity == null) {
      DisklessObserver.start(server, loop.scheduler());
    } else {
      client.addListener(Runnable::run, map -> updateIdentity(identity, map));
      client.reportReadiness(() -> getAwaitedAddresses().isEmpty());
    }
    return client;
  }

  /** Returns the share of a storage node's or witness's cores that is not idle, or 0 if unknown. */
  double getCpuUtilization() {
    SpeedSampler sampler = speedSampler;
    return sampler == null ? 0 : sampler.getUtilization();
  }

  /** Rejects the peers, or stops this node, if they cannot read the cluster's messages. */
  void followWireVersion(ClusterMap map) {
    if (map.groups().isEmpty()) {
      return;
    }
    WireVersions supported = WireVersions.SUPPORTED;
    if (map.wireVersion() < supported.min()) {
      if (!description.isStoppedUpgrade()) {
        LOG.error(
            "Stopping, because the cluster uses wire format version {}, and this release supports {}. Either run 'tessera upgrade finalize' with release 0.2.0 first, or stop every node, start all of them with this release and --stopped-upgrade, and then run 'tessera upgrade finalize'.",
            map.wireVersion(),
            supported);
        Lifecycle.haltProcess(CommandLine.ExitCode.USAGE);
      }
      // An older node would go by the map, and could pass a newer Raft entry to one that cannot
      // read it.
      credentials.setWireVersions(new WireVersions(supported.max(), supported.max()));
      return;
    }
    if (map.wireVersion() > supported.max()) {
      LOG.error(
          "Stopping, because the cluster uses wire format version {}, and this release supports {}. Install the release of the other nodes.",
          map.wireVersion(),
          supported);
      Lifecycle.haltProcess(CommandLine.ExitCode.USAGE);
    }
    credentials.setWireVersions(new WireVersions(map.wireVersion(), supported.max()));
  }

  private void updateIdentity(NodeIdentity identity, ClusterMap map) {

    map.groups().forEach(group -> group.getLostNodes().forEach(identity::revokeNode));
    if (description.role() == NodeInfo.Role.STORAGE) {
      identity.setRegisteredCoordinatorAddresses(
          map.nodes().stream()
              .filter(node -> node.role() == NodeInfo.Role.COORDINATOR)
              .map(node -> node.ref().address())
              .toList());
      List<String> observerAddresses =
          ObserverSelection.selectAddresses(description.advertisedAddress(), map.nodes());
      if (!observerAddresses.isEmpty()) {
        identity.setObserverAddresses(observerAddresses);
      }
    }
  }

  private List<String> getAwaitedAddresses() {
    NodeIdentity identity = diskIdentity;
    return identity == null ? List.of() : identity.getVerification().getAwaitedAddresses();
  }

  /**
   * Starts a witness service on {@code loop}, whose tables may fill {@code heapShare} of the heap.
   */
  void startWitness(RpcLoop loop, NodeRef self, long tableHeapBytes) {
    new WitnessService(
            self,
            WitnessService.DEFAULT_SLOT_COUNT,
            WitnessService.computeTableBytes(tableHeapBytes),
            loop.scheduler(),
            loop.client(),
            startBlockingThread("table-allocator"),
            loop.random(),
            meters)
        .start(server);
  }
}
