package dev.tessera.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tessera.blob.BlobService;
import dev.tessera.blob.DiskSettings;
import dev.tessera.blob.node.Peers;
import dev.tessera.command.CommandException;
import dev.tessera.command.config.Converters;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.disk.store.StoreOptions;
import dev.tessera.metadata.GroupHost;
import dev.tessera.metadata.MetadataService;
import dev.tessera.metadata.PeerCatchUp;
import dev.tessera.metadata.RestartService;
import dev.tessera.metadata.ScanExecutor;
import dev.tessera.metadata.leader.event.EventDelivery;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.node.webhook.HttpWebhookClient;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.raft.jraft.RaftSettings;
import dev.tessera.rpc.FailFastClient;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.netty.PacedLoop;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** Assembles a storage node: metadata groups, blob volumes, and a witness of last resort. */
@Command(
    name = "storage",
    description = "Run a storage node, which holds replicas of metadata groups and blob volumes.")
public final class StorageNode extends NodeCommand {
  /** A read of the largest object takes about a quarter of this. */
  private static final long HEAP_BYTES_PER_READ_THREAD = 96 << 20;

  private static final double TABLE_HEAP_SHARE = 0.5;
  private static final int MAX_QUEUED_READ_BATCHES = 4096;

  /** The services of a storage node. */
  enum Service {
    METADATA,
    BLOBS
  }

  @Mixin DiskOptions diskOptions = new DiskOptions();

  @Option(
      names = "--only",
      paramLabel = "SERVICE",
      description = "Run only one service: metadata or blobs.")
  @Nullable Service onlyService;

  @Option(
      names = "--snapshot-interval",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      showDefaultValue = Visibility.NEVER,
      description = "Longest pause between two snapshots of a metadata replica. Default: 10m.")
  Duration snapshotInterval = RaftSettings.DEFAULT_SNAPSHOT_INTERVAL;

  @Mixin BlobOptions blobOptions = new BlobOptions();

  @Mixin CapacityOptions capacity = new CapacityOptions();

  StorageNode() {
    super(NodeInfo.Role.STORAGE, 7200);
  }

  @Override
  void validateSettings(CommandSpec commandSpec, Node.Description description) {
    diskOptions.validateOptions(commandSpec);
    capacity.validateOptions(commandSpec);
  }

  @Override
  int getServerThreadCount() {
    return capacity.threadCount;
  }

  @Override
  List<Class<?>> listPreloadedClasses() {
    return List.of(
        MetadataRpc.class,
        CoordinatorRpc.class,
        BlobRpc.class,
        WitnessRpc.class,
        GroupCommand.class,
        StoreOptions.class);
  }

  @Override
  void startRole(Node node) throws IOException {
    long serviceCacheBytes = capacity.cacheBytes / (onlyService == null ? 2 : 1);
    // The row cache's index, a twelfth of its size, is on the heap.
    long rowCacheBytes = Math.min(serviceCacheBytes / 3, Runtime.getRuntime().maxMemory() / 2);
    DiskSettings diskSettings = diskOptions.createSettings();
    Node.Disk disk =
        node.openDisk(
            diskSettings.nodeDirectory(),
            RaftSettings.of(serviceCacheBytes - rowCacheBytes, snapshotInterval));
    CompletableFuture<BlobService> blobService = new CompletableFuture<>();
    // In reverse order: the groups are handed over, the server closes, and then the stores do.
    node.getLifecycle().addShutdownStep(() -> blobService.thenAccept(BlobService::closeDisks));
    node.getLifecycle().addShutdownStep(node.getServer());
    RpcLoop controlLoop = node.startLoop("control");
    CoordinatorClient coordinator = node.createCoordinatorClient(controlLoop, disk.self());
    StateFiles stateFiles = StateFiles.open(disk.dataDirectory());
    coordinator.serveState(
        node.getServer(),
        stateFiles.published(),
        stateFiles.recovery(),
        stateFiles.mark(),
        Node.startBlockingThread("cluster-state"));
    coordinator.reportLostHistory(stateFiles.published()::getHistory);
    checkServices(onlyService, disk.self(), coordinator.getMap());
    coordinator.reportSlowDisk(disk.raftHost()::isDiskSlow);
    ReplicaComparisons.connectHost(disk.raftHost(), coordinator);
    node.followWireVersion(coordinator.getMap());
    coordinator.setStartedWithGroups(!disk.raftHost().listGroups().isEmpty());

    ErasureReporter erasure =
        new ErasureReporter(disk, stateFiles.eraser()::getInitialClusterMillis);
    erasure.addPart(stateFiles.eraser()::getReport);
    coordinator.reportErasure(erasure::getReport);
    TaskService tasks = new TaskService(disk.raftHost());
    tasks.start(node.getServer());
    CompletableFuture<LocalBlobs> localBlobs = new CompletableFuture<>();
    // The replicas open on their own thread, while this one recovers the blob store.
    BooleanSupplier isCurrent =
        onlyService == Service.BLOBS
            ? () -> true
            : startMetadata(node, disk, coordinator, rowCacheBytes, localBlobs, tasks);
    if (onlyService != Service.METADATA) {
      BlobService blobs =
          startBlobs(node, disk, diskSettings, coordinator, controlLoop, serviceCacheBytes, tasks);
      erasure.addPart(blobs::getErasureReport);
      blobService.complete(blobs);
      localBlobs.complete(blobs.getLocalBlobs());
    }
    coordinator.start();
    node.getLifecycle().setReadiness(() -> coordinator.isFormed() && isCurrent.getAsBoolean());
  }

  /**
   * Refuses to run without a service while its volumes or groups have a replica on {@code self}.
   */
  static void checkServices(@Nullable Service onlyService, NodeRef self, ClusterMap map) {
    long volumeCount =
        map.volumes().stream().filter(volume -> volume.replicas().contains(self)).count();
    if (onlyService == Service.METADATA && volumeCount > 0) {
      throw new CommandException(
          "only=metadata would take this node's replicas of %d volumes out of service. Start it without that setting. To change its services, decommission it, and start it with an empty data directory."
              .formatted(volumeCount));
    }
    long groupCount =
        map.groups().stream().filter(group -> group.replicas().contains(self)).count();
    if (onlyService == Service.BLOBS && groupCount > 0) {
      throw new CommandException(
          "only=blobs would take this node's replicas of %d metadata groups out of service. Start it without that setting. To change its services, decommission it, and start it with an empty data directory."
              .formatted(groupCount));
    }
  }

  private BlobService startBlobs(
      Node node,
      Node.Disk disk,
      DiskSettings diskSettings,
      CoordinatorClient coordinator,
      RpcLoop loop,
      long cacheBytes,
      TaskService tasks)
      throws IOException {
    BlobService blobs =
        BlobService.start(
            diskSettings,
            new Peers(
                disk.self(),
                loop.scheduler(),
                FailFastClient.wrapClient(loop.scheduler(), loop.client()),
                coordinator::getMap),
            coordinator.createBucketRegistry(loop.scheduler())::listBuckets,
            node.getServer(),
            blobOptions.createSettings(cacheBytes),
            node.getMeters());
    blobs.setMetadataCompactionBytes(disk.raftHost()::getCompactionBytes);
    blobs.setBlockedSnapshots((groupId, appliedTerm) ->
        disk.raftHost().findBlockedSnapshotSender(GroupHost.NAME_PREFIX + groupId, appliedTerm));
    tasks.setSchedulers(blobs::listSchedulers);
    coordinator.reportBlobs(blobs::getReport);
    if (onlyService == Service.BLOBS) {
      // No metadata log measures this disk.
      coordinator.reportSlowDisk(blobs::isDiskSlow);
    }
    return blobs;
  }

  /** Returns the condition that the replicas have caught up. */
  private BooleanSupplier startMetadata(
      Node node,
      Node.Disk disk,
      CoordinatorClient coordinator,
      long rowCacheBytes,
      CompletableFuture<LocalBlobs> localBlobs,
      TaskService tasks) {
    RpcLoop loop = node.wrapLoop(node.getServer().startPacedLoop("metadata"));
    node.startWitness(
        node.shareServerLoop(),
        disk.self(),
        (long) (TABLE_HEAP_SHARE * Runtime.getRuntime().maxMemory()));

    int readThreadCount = computeReadThreadCount();
    MetadataService metadata =
        new MetadataService(
            new NodeContext(
                disk.self(),
                loop.scheduler(),
                loop.client(),
                PacedLoop.coalesceTasks(createReadPool("metadata-read-", readThreadCount)),
                createReadPool("metadata-list-", Math.ceilDiv(readThreadCount, 2)),
                new ScanExecutor(),
                new ObjectRowCache(rowCacheBytes, Arena.global()),
                ReadLimits.DEFAULT,
                coordinator::getMap,
                InstantSource.system(),
                loop.random(),
                node.getMeters(),
                new HttpWebhookClient(coordinator::findWebhook, HttpWebhookClient.DEFAULT_TIMEOUT),
                coordinator.createBucketRegistry(loop.scheduler())::listBuckets));
    localBlobs.thenAccept(metadata::setLocalBlobs);
    metadata.setCpuUtilization(node::getCpuUtilization);
    EventDelivery.registerMetrics(node.getMeters());
    metadata.start(node.getServer());
    tasks.setMetadata(metadata);
    new RestartService(metadata, disk.raftHost()).start(node.getServer());
    GroupHost groups =
        new GroupHost(metadata, disk.raftHost(), Node.startBlockingThread("group-host"));
    coordinator.addListener(Runnable::run, groups::updatePlacement);
    coordinator.reportGroups(metadata::describeGroups);
    coordinator.reportLostGroups(groups::getLostGroupIds);
    coordinator.reportMetadataDisk(MetadataDiskMonitor.start(disk.raftHost())::getReport);
    node.getLifecycle().addShutdownStep(disk::handOverGroups);
    node.getLifecycle().addShutdownStep(() -> new PeerCatchUp(metadata).awaitPeers().join());
    return () -> hasCaughtUp(disk.self(), coordinator.getMap(), metadata.describeGroups());
  }

  /** Returns whether each group that is placed on {@code self} has a current replica there. */
  private static boolean hasCaughtUp(NodeRef self, ClusterMap map, List<GroupStatus> replicas) {
    return map.groups().stream()
        .filter(group -> group.replicas().contains(self))
        .allMatch(group ->
            replicas.stream()
                .anyMatch(replica -> replica.groupId() == group.id() && replica.confirming()));
  }

  private static int computeReadThreadCount() {
    Runtime runtime = Runtime.getRuntime();
    long maxThreadCount = runtime.maxMemory() / HEAP_BYTES_PER_READ_THREAD;
    return (int) Math.max(2, Math.min(runtime.availableProcessors() / 2, maxThreadCount));
  }

  private static Executor createReadPool(String namePrefix, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        SECONDS,
        new ArrayBlockingQueue<>(MAX_QUEUED_READ_BATCHES),
        Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}
