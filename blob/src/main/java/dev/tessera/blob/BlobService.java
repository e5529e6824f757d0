package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.FenceReader;
import dev.tessera.blob.orphan.GenerationFencer;
import dev.tessera.blob.orphan.OrphanRpc;
import dev.tessera.blob.orphan.UploadGeneration;
import dev.tessera.blob.reconcile.VolumeReconciler;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.reference.BucketLister;
import dev.tessera.blob.repair.MissedWrites;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.Compactor;
import dev.tessera.blob.store.DiskSpace;
import dev.tessera.blob.store.Scrubber;
import dev.tessera.blob.store.SegmentFiles;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailFastClient;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.netty.PacedLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The blob service of a storage node: its store, its RPC handlers and its background work. */
public final class BlobService implements AutoCloseable {
  private static final int SMALL_READ_THREAD_COUNT = 8;
  private static final int LARGE_READ_THREAD_COUNT = 4;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;
  private static final long GOSSIP_INTERVAL_MILLIS = 2_000;

  /** Delays the scrubber's disk reads while a restarted node catches up. */
  private static final long MAX_FIRST_SCRUB_DELAY_MILLIS = Duration.ofHours(1).toMillis();

  private final Peers peers;
  private final BlobSettings settings;
  private final MeterRegistry metrics;
  private final BlobStore store;
  private final BlobCache cache;
  private final Leases leases;
  private final UploadGeneration generation;
  private final MissedWrites missedWrites;
  private final RepairService repair;
  private final VolumeReconciler reconciler;
  private final BackgroundScheduler scheduler;
  private final Executor smallPool;
  private final LocalBlobs localBlobs;
  private volatile BlockedSnapshots blockedSnapshots = BlockedSnapshots.NONE;

  /** Recovers the store in {@code directory}, which blocks, and starts serving it. */
  public static BlobService start(
      Path directory,
      NodeRef self,
      RpcServer server,
      Scheduler scheduler,
      RpcClient client,
      Supplier<ClusterMap> mapSupplier,
      BucketLister bucketLister,
      BlobSettings settings,
      MeterRegistry metrics)
      throws IOException {
    SegmentFiles files = new SegmentFiles(directory.resolve("segments"));
    return start(
        directory.resolve("index"),
        files,
        new Peers(self, scheduler, FailFastClient.wrapClient(scheduler, client), mapSupplier),
        bucketLister,
        server,
        settings,
        metrics);
  }

  /** Starts the service on {@code files}. */
  public static BlobService start(
      Path indexDirectory,
      SegmentFiles files,
      Peers peers,
      BucketLister bucketLister,
      RpcServer server,
      BlobSettings settings,
      MeterRegistry metrics)
      throws IOException {
    BlobStore store =
        new BlobStore(
            indexDirectory, files, settings.segmentBytes(), settings.maxDiskBytes(), metrics);
    store.setWireVersion(() -> peers.getMap().wireVersion());
    BlobService service = new BlobService(peers, store, bucketLister, settings, metrics);
    service.serveGateways(server);
    service.repair.start(server, service.scheduler, service.reconciler::deleteGarbage);
    service.startCollection(server);
    service.startMaintenance();
    return service;
  }

  /** See {@link DiskSpace#setMetadataCompactionBytes}. */
  public void setMetadataCompactionBytes(LongSupplier supplier) {
    store.getSpace().setMetadataCompactionBytes(supplier);
  }

  /** Lets this node collect the blobs of missed deletions while their space blocks a snapshot. */
  public void setBlockedSnapshots(BlockedSnapshots blockedSnapshots) {
    this.blockedSnapshots = blockedSnapshots;
  }

  private BlobService(
      Peers peers,
      BlobStore store,
      BucketLister bucketLister,
      BlobSettings settings,
      MeterRegistry metrics) {
    this.peers = peers;
    this.store = store;
    this.settings = settings;
    this.metrics = metrics;
    scheduler = new BackgroundScheduler(metrics);
    cache = new BlobCache(settings.cacheBytes());
    smallPool =
        PacedLoop.coalesceTasks(scheduler.createPool("read-small", SMALL_READ_THREAD_COUNT));
    localBlobs = new AttachmentReader(peers, store, cache, smallPool, metrics);
    leases = new Leases(peers::getMillis, settings.graceMillis());
    generation = new UploadGeneration(store.getIndex(), leases);
    missedWrites = new MissedWrites(peers);
    repair =
        new RepairService(
            peers, store, leases, missedWrites, settings.repairBytesPerSecond(), metrics);
    reconciler =
        new VolumeReconciler(
            peers,
            store,
            repair,
            leases,
            bucketLister,
            (groupId, term) -> blockedSnapshots.findSenderAddress(groupId, term),
            metrics);
    metrics.gauge("tessera.blob.disk.bytes", store.getIndex(), BlobIndex::getDiskBytes);
    metrics.gauge("tessera.blob.live.bytes", store.getIndex(), BlobIndex::computeLiveBytes);
    metrics.gauge("tessera.blob.free.bytes", store.getSpace(), DiskSpace::getFreeBytes);
  }

  private void serveGateways(RpcServer server) {
    WriteHandler writes = new WriteHandler(peers, store, cache, generation, missedWrites, metrics);
    server.register(BlobRpc.WRITE_SMALL_BLOBS, request -> writes.writeBlobs(request, true));
    server.register(BlobRpc.WRITE_LARGE_BLOBS, request -> writes.writeBlobs(request, false));
    server.register(BlobRpc.PROBE_DISK, writes::probeDisk);
    Executor largePool = scheduler.createPool("read-large", LARGE_READ_THREAD_COUNT);
    server.register(
        BlobRpc.READ_SMALL_BLOBS,
        new ReadHandler(peers.scheduler(), store, cache, smallPool, metrics)::readBlobs);
    ReadHandler largeReads = new ReadHandler(peers.scheduler(), store, cache, largePool, metrics);
    server.register(BlobRpc.READ_LARGE_BLOBS, largeReads::readBlobs);
    server.register(BlobRpc.READ_UNVERIFIED_RANGE, largeReads::readUnverifiedRange);
    Counter leaseCounter = metrics.counter("tessera.blob.lease.renewals");
    server.register(
        BlobRpc.RETAIN_BLOBS,
        request -> {
          leases.renewLeases(request);
          leaseCounter.increment();
          return completedFuture(Empty.INSTANCE);
        });
  }

  private void startCollection(RpcServer server) {
    BlobIndex index = store.getIndex();
    Executor indexPool = scheduler.createPool("delete", 2);
    DeletionHandler deletions = new DeletionHandler(peers, index, leases, metrics);
    server.register(BlobRpc.DELETE_BLOBS, indexPool, deletions::deleteBlobs);
    scheduler.scheduleTask(
        "delete-sync", 0, DeletionHandler.SYNC_INTERVAL_MILLIS, deletions::syncDeletions);
    server.register(
        OrphanRpc.ADVANCE_GENERATION,
        indexPool,
        request -> completedFuture(generation.persistGeneration(request.value())));
    long intervalMillis = settings.orphanIntervalMillis();
    scheduler.scheduleTask(
        "generation",
        intervalMillis,
        intervalMillis,
        new GenerationFencer(peers, settings.graceMillis())::raiseFences);
    reconciler.start(scheduler, intervalMillis);
    scheduler.scheduleTask(
        "fences", 0, GOSSIP_INTERVAL_MILLIS, new FenceReader(peers, generation)::readFences);
    scheduler.scheduleTask(
        "gossip", 0, GOSSIP_INTERVAL_MILLIS, () -> generation.gossipGeneration(peers));
  }

  private void startMaintenance() {
    scheduler.scheduleTask(
        "index", 0, MAINTENANCE_INTERVAL_MILLIS, store.getIndex()::indexQueuedCommits);
    scheduler.scheduleTask("damage", 0, MAINTENANCE_INTERVAL_MILLIS, store.getIndex()::checkIntact);
    Compactor compactor =
        new Compactor(
            store,
            peers::getMillis,
            settings.graceMillis(),
            settings.scrubBytesPerSecond(),
            metrics);
    scheduler.scheduleTask(
        "compact",
        0,
        MAINTENANCE_INTERVAL_MILLIS,
        () -> {
          do {
            leases.expireLeases();
            store.getIndex().reclaimDeferred(leases::isRetained);
          } while (compactor.compactSegments());
        });
    Scrubber scrubber = new Scrubber(store, settings.scrubBytesPerSecond(), metrics);
    long intervalMillis = settings.scrubIntervalMillis();
    scheduler
        .scheduleTask(
            "scrub",
            Math.min(intervalMillis, MAX_FIRST_SCRUB_DELAY_MILLIS),
            intervalMillis,
            scrubber::scrubSegments)
        .reportBacklog(TaskStatus.Backlog.BYTES, scrubber::getRemainingBytes)
        .exposeThrottle(scrubber.getThrottle());
  }

  public LocalBlobs getLocalBlobs() {
    return localBlobs;
  }

  /** Returns the state for a heartbeat. Callable from any thread, and does not touch the disk. */
  public BlobReport getReport() {
    return new BlobReport(
        store.getSpace().getCapacityBytes(),
        store.getSpace().getFreeBytes(),
        store.getIndex().getDiskBytes(),
        repair.getRepairedBytes(),
        repair.countCorruptBlobs(),
        reconciler.describeVolumes());
  }

  public BackgroundScheduler getScheduler() {
    return scheduler;
  }

  /** Returns whether commits have been slow for seconds. Callable from any thread. */
  public boolean isDiskSlow() {
    return store.isDiskSlow();
  }

  /** Stops the service. Close the RPC server first. */
  @Override
  public void close() {
    store.getIndex().stopWaitingForSpace();
    scheduler.close();
    store.close();
    cache.close();
  }
}
