package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.BlobService;
import dev.tessera.blob.DiskSettings;
import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.store.SegmentFiles;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.netty.NettyRpcServer;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A storage node's blob service on a real socket and disk, with faults that a test can inject. */
final class FaultyNode {
  final Path nodeDirectory;

  /** The store of a node with a single data directory. */
  final Path directory;

  /** Takes effect at the next start. */
  List<Path> dataDirectories;

  long diskTimeoutMillis = BlobCluster.NEVER_MILLIS;

  /** Runs before each sync of a segment, by data directory. */
  final Map<Path, BackgroundScheduler.Task> syncFaults = new ConcurrentHashMap<>();

  final Set<Path> fullDirectories = ConcurrentHashMap.newKeySet();
  final NodeRef ref;
  volatile MeterRegistry metrics;
  volatile long syncDelayMillis;
  volatile boolean diskFull;
  volatile long metadataCompactionBytes;
  volatile BlockedSnapshots blockedSnapshots = BlockedSnapshots.NONE;

  /** Opening a segment for reads blocks until this completes. */
  volatile CompletableFuture<?> readPermit = completedFuture(null);

  volatile Supplier<ClusterMap> mapSupplier;
  private volatile CompletableFuture<Void> resumed = completedFuture(null);
  private final BlobCluster cluster;
  private NettyRpcServer server;
  private BlobService service;

  FaultyNode(BlobCluster cluster, int id, Path directory) throws IOException {
    this.cluster = cluster;
    this.nodeDirectory = Files.createDirectories(directory);
    this.directory = directory.resolve("node-" + id).resolve("blobs");
    dataDirectories = List.of(directory);
    mapSupplier = cluster::getMap;
    server = cluster.listen("127.0.0.1:0");
    ref = new NodeRef(id, server.getAddress());
    start();
  }

  void start() throws IOException {
    if (server == null) {
      server = cluster.listen(ref.address());
    }
    metrics = new SimpleMeterRegistry();
    NettyScheduler scheduler = cluster.createScheduler();
    Peers peers =
        new Peers(ref, scheduler, cluster.createRpcClient(scheduler), () -> mapSupplier.get());
    service =
        BlobService.start(
            new DiskSettings(
                nodeDirectory,
                dataDirectories,
                !dataDirectories.contains(nodeDirectory),
                /* allowsSharedFileSystem= */ true,
                diskTimeoutMillis,
                FaultyFiles::new),
            peers,
            () -> cluster.bucketLister.listBuckets(),
            new PausableServer(),
            cluster.settings,
            metrics);
    service.setMetadataCompactionBytes(() -> metadataCompactionBytes);
    service.setBlockedSnapshots(
        (groupId, term) -> blockedSnapshots.findSenderAddress(groupId, term));
  }

  void stop() {
    if (server != null) {
      resume();
      server.close();
      service.close();
      server = null;
    }
  }

  /** Deletes the index and the segments of a stopped node. */
  void deleteStore() throws IOException {
    DurableFiles.deleteDirectory(directory);
  }

  /** Holds all incoming requests until {@link #resume}. */
  void pause() {
    resumed = new CompletableFuture<>();
  }

  void resume() {
    resumed.complete(null);
  }

  LocalBlobs getLocalBlobs() {
    return service.getLocalBlobs();
  }

  BlobReport getReport() {
    return service.getReport();
  }

  ErasureReport getErasureReport() {
    return service.getErasureReport();
  }

  long countLostBlobs() {
    return getReport().volumes().stream().mapToLong(BlobReport.VolumeReport::lostCount).sum();
  }

  long getLiveBytes() {
    return (long)
        metrics.get("tessera.blob.live.bytes").gauges().stream().mapToDouble(Gauge::value).sum();
  }

  double getCount(String name, String... tags) {
    return metrics.get(name).tags(tags).counters().stream().mapToDouble(Counter::count).sum();
  }

  double getFailureCount(String task) {
    return metrics.get("tessera.blob.task.consecutive.failures").tag("task", task).gauge().value();
  }

  boolean isSynced(int membershipVersion) {
    var volumes = getReport().volumes();
    return !volumes.isEmpty()
        && volumes.stream()
            .allMatch(volume ->
                volume.membershipVersion() == membershipVersion
                    && volume.unsyncedPeers().isEmpty());
  }

  List<Path> listSegments() throws IOException {
    try (Stream<Path> paths = Files.list(directory.resolve("segments"))) {
      return paths.sorted().toList();
    }
  }

  private final class PausableServer implements RpcServer {
    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      server.register(method, request -> resumed.thenCompose(_ -> handler.apply(request)));
    }
  }

  private final class FaultyFiles extends SegmentFiles {
    private final Path dataDirectory;

    FaultyFiles(Path segments) throws IOException {
      super(segments);
      dataDirectory = segments.getParent().getParent().getParent();
    }

    @Override
    protected void syncBlocks(FileChannel segment) throws IOException {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(syncDelayMillis));
      try {
        syncFaults.getOrDefault(dataDirectory, () -> {}).runStep();
      } catch (InterruptedException interruption) {
        throw new IOException(interruption);
      }
      super.syncBlocks(segment);
    }

    @Override
    protected FileChannel openCached(int segmentId) throws IOException {
      readPermit.join();
      return super.openCached(segmentId);
    }

    @Override
    protected long getUsableBytes() {
      return diskFull || fullDirectories.contains(dataDirectory) ? 300 << 20 : 1L << 39;
    }

    @Override
    protected long getTotalBytes() {
      return 1L << 33;
    }
  }
}
