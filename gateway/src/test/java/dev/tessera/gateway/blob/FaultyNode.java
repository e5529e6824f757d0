package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.BlobService;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.store.SegmentFiles;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.netty.NettyRpcServer;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A storage node's blob service on a real socket and disk, with faults that a test can inject. */
final class FaultyNode {
  final Path directory;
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
    this.directory = directory;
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
            directory.resolve("index"),
            new FaultyFiles(),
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

  long countLostBlobs() {
    return getReport().volumes().stream().mapToLong(BlobReport.VolumeReport::lostCount).sum();
  }

  long getLiveBytes() {
    return (long) metrics.get("tessera.blob.live.bytes").gauge().value();
  }

  double getCount(String name, String... tags) {
    return metrics.counter(name, tags).count();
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
    FaultyFiles() throws IOException {
      super(directory.resolve("segments"));
    }

    @Override
    protected void syncBlocks(FileChannel segment) throws IOException {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(syncDelayMillis));
      super.syncBlocks(segment);
    }

    @Override
    protected FileChannel openCached(int segmentId) throws IOException {
      readPermit.join();
      return super.openCached(segmentId);
    }

    @Override
    protected long getUsableBytes() {
      return diskFull ? 300 << 20 : 1L << 39;
    }

    @Override
    protected long getTotalBytes() {
      return 1L << 33;
    }
  }
}
