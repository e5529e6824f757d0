package dev.tessera.blob;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.node.VolumeOwnership;
import dev.tessera.blob.reconcile.StoreErasure;
import dev.tessera.blob.reconcile.VolumeReconciler;
import dev.tessera.blob.repair.MissedWrites;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.Compactor;
import dev.tessera.blob.store.DiskSpace;
import dev.tessera.blob.store.ErasureTracker;
import dev.tessera.blob.store.Scrubber;
import dev.tessera.blob.store.SegmentEraser;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.netty.PacedLoop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The open store of one disk, with its own threads, queues, rates and background work. */
final class DiskService implements AutoCloseable {
  private static final int SMALL_READ_THREAD_COUNT = 8;
  private static final int LARGE_READ_THREAD_COUNT = 4;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;

  /** Below the time after which a gateway hedges a read. */
  private static final long MAX_READ_WAIT_MILLIS = 15;

  /** The other refills of a batch wait this long at most. */
  private static final long MAX_ATTACHMENT_WAIT_MILLIS = 3;

  /** Delays the scrubber's disk reads while a restarted node catches up. */
  private static final long MAX_FIRST_SCRUB_DELAY_MILLIS = Duration.ofHours(1).toMillis();

  private final SharedServices shared;
  private final Peers peers;
  private final BlobStore store;
  private final MeterRegistry metrics;
  private final BackgroundScheduler scheduler;
  private final MissedWrites missedWrites;
  private final RepairService repair;
  private final VolumeReconciler reconciler;
  private final Compactor compactor;
  private final StoreErasure erasure;
  private final DeletionHandler deletions;
  private final Executor indexPool;
  private final DiskReader smallReader;
  private final DiskReader largeReader;
  private final DiskReader attachmentReader;

  /**
   * Takes over {@code store}.
   *
   * @param metrics the result of {@link #tagMetrics}
   */
  DiskService(
      SharedServices shared,
      VolumeOwnership ownership,
      BlobStore store,
      BackgroundScheduler scheduler,
      MeterRegistry metrics) {
    this.shared = shared;
    this.store = store;
    this.scheduler = scheduler;
    this.metrics = metrics;
    peers = shared.peers().withOwnership(ownership);
    store.setWireVersion(() -> peers.getMap().wireVersion());
    shared
        .generation()
        .advanceTo(store.getIndex().getProperty(BlobIndex.Property.UPLOAD_GENERATION));
    Executor smallPool =
        PacedLoop.coalesceTasks(scheduler.createPool("read-small", SMALL_READ_THREAD_COUNT));
    smallReader = createReader(smallPool, MAX_READ_WAIT_MILLIS);
    attachmentReader = createReader(smallPool, MAX_ATTACHMENT_WAIT_MILLIS);
    largeReader =
        createReader(
            scheduler.createPool("read-large", LARGE_READ_THREAD_COUNT), MAX_READ_WAIT_MILLIS);
    indexPool = scheduler.createPool("delete", 2);
    missedWrites = new MissedWrites(peers);
    ErasureTracker tracker = new ErasureTracker(store.getIndex(), System.currentTimeMillis());
    repair =
        new RepairService(
            peers,
            store,
            tracker,
            shared.leases(),
            missedWrites,
            scheduler,
            shared.settings().repairBytesPerSecond(),
            metrics);
    reconciler =
        new VolumeReconciler(
            peers,
            store,
            tracker,
            repair,
            shared.leases(),
            shared.bucketLister(),
            shared.blockedSnapshots(),
            metrics);
    BlobSettings settings = shared.settings();
    compactor =
        new Compactor(
            store,
            peers::getMillis,
            settings.graceMillis(),
            settings.scrubBytesPerSecond(),
            metrics);
    erasure =
        new StoreErasure(
            peers,
            store,
            tracker,
            reconciler,
            new SegmentEraser(store, compactor, settings.scrubBytesPerSecond(), metrics),
            shared.generation()::getCurrent,
            InstantSource.system());
    deletions = new DeletionHandler(peers, store.getIndex(), shared.leases(), metrics);
    metrics.gauge("tessera.blob.disk.bytes", store.getIndex(), BlobIndex::getDiskBytes);
    metrics.gauge("tessera.blob.live.bytes", store.getIndex(), BlobIndex::computeLiveBytes);
    metrics.gauge("tessera.blob.free.bytes", store.getSpace(), DiskSpace::getFreeBytes);
  }

  /** Returns a view of {@code parent} that gives each meter the tag {@code disk}. */
  static MeterRegistry tagMetrics(MeterRegistry parent, String directory) {
    CompositeMeterRegistry tagged = new CompositeMeterRegistry();
    tagged.config().commonTags("disk", directory);
    return tagged.add(parent);
  }

  /** A registry would keep the gauges of a closed store instead of those of its successor. */
  static void removeGauges(MeterRegistry tagged) {
    tagged.getMeters().stream().filter(Gauge.class::isInstance).forEach(tagged::remove);
  }

  private DiskReader createReader(Executor pool, long maxWaitMillis) {
    return new DiskReader(store, pool, new DiskWaitTimer(peers.scheduler(), maxWaitMillis));
  }

  /** Starts the background work. */
  void start() {
    repair.start(reconciler::deleteGarbage);
    scheduler.scheduleTask(
        "delete-sync", 0, DeletionHandler.SYNC_INTERVAL_MILLIS, deletions::syncDeletions);
    reconciler.start(scheduler, shared.settings().orphanIntervalMillis());
    startMaintenance();
    erasure.start(scheduler);
  }

  private void startMaintenance() {
    BlobSettings settings = shared.settings();
    Leases leases = shared.leases();
    scheduler.scheduleTask(
        "index", 0, MAINTENANCE_INTERVAL_MILLIS, store.getIndex()::indexQueuedCommits);
    scheduler.scheduleTask("damage", 0, MAINTENANCE_INTERVAL_MILLIS, store.getIndex()::checkIntact);

    scheduler.scheduleTask(
        "compact",
        0,
        MAINTENANCE_INTERVAL_MILLIS,
        () -> {
          do {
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

  BlobStore getStore() {
    return store;
  }

  StoreErasure getErasure() {
    return erasure;
  }

  BackgroundScheduler getScheduler() {
    return scheduler;
  }

  RepairService getRepair() {
    return repair;
  }

  MissedWrites getMissedWrites() {
    return missedWrites;
  }

  DiskReader getReader(boolean small) {
    return small ? smallReader : largeReader;
  }

  DiskReader getAttachmentReader() {
    return attachmentReader;
  }

  /** Returns whether the volume lives here or once did. It does not touch the disk. */
  boolean knowsVolume(int volumeId) {
    VolumeState state = store.getIndex().getVolume(volumeId);
    return state.membershipVersion() > 0 || state.blobCount() > 0;
  }

  List<BlobReport.VolumeReport> describeVolumes() {
    return reconciler.describeVolumes();
  }

  CompletableFuture<Empty> deleteBlobs(BlobRpc.DeleteBlobs request) {
    return Futures.startOperation(
        () -> Futures.composeAsync(() -> deletions.deleteBlobs(request), indexPool));
  }

  /** Makes the upload generation durable, unless a higher one is. */
  CompletableFuture<Void> storeGeneration(int generation) {
    return Futures.startOperation(
        () -> CompletableFuture.runAsync(() -> writeGeneration(generation), indexPool));
  }

  private synchronized void writeGeneration(int generation) {
    BlobIndex index = store.getIndex();
    if (generation > index.getProperty(BlobIndex.Property.UPLOAD_GENERATION)) {
      index.setProperty(BlobIndex.Property.UPLOAD_GENERATION, generation);
      index.syncUpdates();
    }
  }

  /** Waits for the running work, so it blocks while the disk hangs. */
  @Override
  public void close() {
    store.getIndex().stopWaitingForSpace();
    scheduler.close();
    store.close();
  }
}
