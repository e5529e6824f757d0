package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.FenceReader;
import dev.tessera.blob.orphan.GenerationFencer;
import dev.tessera.blob.orphan.OrphanRpc;
import dev.tessera.blob.orphan.UploadGeneration;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.reference.BucketLister;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.DiskRpc;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcServer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blob service of a storage node: its disks, its RPC handlers and the work that they share. */
public final class BlobService implements AutoCloseable {
  private static final long LEASE_CHECK_INTERVAL_MILLIS = 500;
  private static final long GOSSIP_INTERVAL_MILLIS = 2_000;
  private static final long METRICS_INTERVAL_MILLIS = 1_000;

  private final Peers peers;
  private final BlobSettings settings;
  private final MeterRegistry metrics;
  private final BlobCache cache;
  private final Leases leases;
  private final UploadGeneration generation;
  private final BackgroundScheduler scheduler;
  private final DiskSet disks;
  private final DiskSupervisor supervisor;
  private final DiskReporter reporter;
  private final LocalBlobs localBlobs;
  private volatile BlockedSnapshots blockedSnapshots = BlockedSnapshots.NONE;
  private volatile @Nullable BlobReport finalReport;
  private volatile LongSupplier metadataCompactionBytes = () -> 0;

  /** Recovers the stores of the disks, which blocks, and starts serving them. */
  public static BlobService start(
      DiskSettings diskSettings,
      Peers peers,
      BucketLister bucketLister,
      RpcServer server,
      BlobSettings settings,
      MeterRegistry metrics)
      throws IOException {
    BlobService service = new BlobService(diskSettings, peers, bucketLister, settings, metrics);
    service.disks.start();
    service.superviseDisks(server);
    service.serveGateways(server);
    new VolumeRouter(service.disks, service.supervisor, peers).start(server);
    service.startGenerations(server);
    return service;
  }

  /** See {@link DiskSpace#setMetadataCompactionBytes}. */
  public void setMetadataCompactionBytes(LongSupplier supplier) {
    metadataCompactionBytes = supplier;
  }

  /** Lets this node collect the blobs of missed deletions while their space blocks a snapshot. */
  public void setBlockedSnapshots(BlockedSnapshots blockedSnapshots) {
    this.blockedSnapshots = blockedSnapshots;
  }

  private BlobService(
      DiskSettings diskSettings,
      Peers peers,
      BucketLister bucketLister,
      BlobSettings settings,
      MeterRegistry metrics)
      throws IOException {
    this.peers = peers;
    this.settings = settings;
    this.metrics = metrics;
    scheduler = new BackgroundScheduler(DiskService.tagMetrics(metrics, ""));
    cache = new BlobCache(settings.cacheBytes());
    leases = new Leases(peers::getMillis, settings.graceMillis());
    generation = new UploadGeneration(this::storeGeneration, leases);
    disks =
        new DiskSet(
            diskSettings,
            new SharedServices(
                peers,
                settings,
                leases,
                generation,
                bucketLister,
                (groupId, term) -> blockedSnapshots.findSenderAddress(groupId, term),
                () -> metadataCompactionBytes.getAsLong(),
                metrics));
    supervisor = new DiskSupervisor(disks, peers, scheduler.createPool("place", 1));
    reporter = new DiskReporter(disks, supervisor, peers, metrics);
    localBlobs = new AttachmentReader(peers, disks, cache, metrics);
  }

  private void superviseDisks(RpcServer server) {
    scheduler.scheduleTask("disks", 0, DiskSupervisor.STEP_MILLIS, supervisor::runStep);
    scheduler.scheduleTask("disk-metrics", 0, METRICS_INTERVAL_MILLIS, reporter::updateMetrics);
    DiskChanges changes = new DiskChanges(disks, supervisor, reporter, peers);
    server.register(
        DiskRpc.CHANGE_DISK,
        scheduler.createPool("change-disk", 1),
        request -> completedFuture(changes.changeDisk(request)));
  }

  private void serveGateways(RpcServer server) {
    WriteHandler writes = new WriteHandler(peers, disks, supervisor, cache, generation, metrics);
    server.register(BlobRpc.WRITE_SMALL_BLOBS, request -> writes.writeBlobs(request, true));
    server.register(BlobRpc.WRITE_LARGE_BLOBS, request -> writes.writeBlobs(request, false));
    server.register(BlobRpc.PROBE_DISK, writes::probeDisk);
    server.register(
        BlobRpc.READ_SMALL_BLOBS,
        new ReadHandler(disks, /* small= */ true, cache, metrics)::readBlobs);
    ReadHandler largeReads = new ReadHandler(disks, /* small= */ false, cache, metrics);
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
    scheduler.scheduleTask("leases", 0, LEASE_CHECK_INTERVAL_MILLIS, leases::expireLeases);
  }

  private void startGenerations(RpcServer server) {
    server.register(
        OrphanRpc.ADVANCE_GENERATION, request -> generation.persistGeneration(request.value()));
    long intervalMillis = settings.orphanIntervalMillis();
    scheduler.scheduleTask(
        "generation",
        intervalMillis,
        intervalMillis,
        new GenerationFencer(peers, settings.graceMillis())::raiseFences);
    scheduler.scheduleTask(
        "fences", 0, GOSSIP_INTERVAL_MILLIS, new FenceReader(peers, generation)::readFences);
    scheduler.scheduleTask(
        "gossip", 0, GOSSIP_INTERVAL_MILLIS, () -> generation.gossipGeneration(peers));
  }

  /** Every disk stores the generation, and the first one suffices. */
  private CompletableFuture<?> storeGeneration(int value) {
    CompletableFuture<?>[] writes =
        disks.listServices().stream()
            .map(service -> service.storeGeneration(value))
            .toArray(CompletableFuture<?>[]::new);
    return writes.length == 0 ? completedFuture(Empty.INSTANCE) : CompletableFuture.anyOf(writes);
  }

  public LocalBlobs getLocalBlobs() {
    return localBlobs;
  }

  /** Returns the state for a heartbeat. Callable from any thread, and does not touch a disk. */
  public BlobReport getReport() {
    BlobReport current = reporter.createReport();
    // Closed stores must not look like empty ones.
    return Objects.requireNonNullElse(finalReport, current);
  }

  /** Like {@link #getReport}. */
  public ErasureReport getErasureReport() {
    return reporter.createErasureReport();
  }

  /** Returns the scheduler of the node, and that of each open disk. */
  public List<BackgroundScheduler> listSchedulers() {
    return Stream.concat(
            Stream.of(scheduler),
            disks.getRoutes().values().stream().map(route -> route.service().getScheduler()))
        .toList();
  }

  /** Returns whether commits have been slow for seconds on every disk. Callable from any thread. */
  public boolean isDiskSlow() {
    List<DiskService> services = disks.listServices();
    return !services.isEmpty()
        && services.stream().allMatch(service -> service.getStore().isDiskSlow());
  }

  /**
   * Seals and closes the stores, so that the next start reads no segment. Close the RPC server
   * first. {@link #getLocalBlobs} stays usable.
   */
  public void closeDisks() {
    finalReport = reporter.createReport();
    scheduler.close();
    disks.close();
  }

  /** Stops the service. Close the RPC server first. */
  @Override
  public void close() {
    closeDisks();
    cache.close();
  }
}
