package dev.tessera.blob.repair;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.ErasureTracker;
import dev.tessera.blob.store.SegmentChecker;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Keeps the replicas on one disk complete, and serves their peers. */
public final class RepairService {
  private static final int SYNC_THREAD_COUNT = 4;
  private static final long POLL_MILLIS = 250;
  private static final long NOTIFY_INTERVAL_MILLIS = 1_000;
  private static final long REPAIR_INTERVAL_MILLIS = 1_000;
  private static final long SEGMENT_CHECK_INTERVAL_MILLIS = 30_000;

  private final Peers peers;
  private final BlobStore store;
  private final MissedWrites missedWrites;
  private final SyncSchedule schedule;
  private final BlobCopier copier;
  private final VolumeSynchronizer synchronizer;
  private final DanglingReferences danglingReferences;
  private final TombstoneConflicts conflicts;
  private final CopyFinder copyFinder;
  private final CorruptionRepairer repairer;
  private final SegmentChecker checker;
  private final VolumeHandover handover;
  private final MembershipFollower follower;
  private final BackgroundScheduler scheduler;
  private final Executor listPool;
  private final Executor offerPool;
  private final AtomicInteger maxReferencedVolumeId = new AtomicInteger();

  public RepairService(
      Peers peers,
      BlobStore store,
      ErasureTracker erasure,
      Leases leases,
      MissedWrites missedWrites,
      BackgroundScheduler scheduler,
      long bytesPerSecond,
      MeterRegistry metrics) {
    this.peers = peers;
    this.store = store;
    this.missedWrites = missedWrites;
    this.scheduler = scheduler;
    listPool = scheduler.createPool("list", 2);
    offerPool = scheduler.createPool("offer", 2);
    schedule = new SyncSchedule(peers);
    copier = new BlobCopier(peers, store, bytesPerSecond, metrics);
    danglingReferences = new DanglingReferences(peers.ownership()::countDisks);
    conflicts = new TombstoneConflicts(store.getIndex(), peers.ownership()::countDisks);
    copyFinder = new CopyFinder(peers, store, schedule);
    synchronizer =
        new VolumeSynchronizer(
            peers, store.getIndex(), leases, copier, erasure, conflicts, metrics);
    repairer =
        new CorruptionRepairer(peers, store, conflicts, schedule, copier, danglingReferences);
    checker = new SegmentChecker(store);
    handover = new VolumeHandover(peers, store, checker, copier, erasure, conflicts);
    follower = new MembershipFollower(peers, store.getIndex(), leases, schedule, missedWrites);
    metrics.gauge("tessera.blob.pending.syncs", schedule, SyncSchedule::getPassCount);
    metrics.gauge("tessera.blob.corrupt.blobs", this, RepairService::countCorruptBlobs);
  }

  public CompletableFuture<RepairRpc.BatchPage> listBatches(RepairRpc.ListBatches request) {
    return CompletableFuture.supplyAsync(() -> synchronizer.listBatches(request), listPool);
  }

  public CompletableFuture<BlobRpc.LostBlobPage> listLostBlobs(BlobRpc.ListLostBlobs request) {
    return CompletableFuture.supplyAsync(() -> repairer.listLostBlobs(request), listPool);
  }

  public CompletableFuture<RepairRpc.OfferResult> acceptOffer(RepairRpc.BlobOffer offer) {
    return CompletableFuture.supplyAsync(() -> handover.acceptOffer(offer), offerPool);
  }

  /** Ignores the volumes of other disks. */
  public void requestSync(RepairRpc.SyncRequest request) {
    request
        .volumes()
        .forEach(volume ->
            schedule.requestPass(volume.volumeId(), request.senderId(), volume.fromGeneration()));
  }

  /** Returns whether the last comparison of the volume could not copy some blobs. */
  public boolean isRepeatingCopy(int volumeId) {
    return schedule.isRepeatingCopy(volumeId);
  }

  public void start(VolumeSweeper sweeper) {
    scheduler.scheduleTask("membership", 0, POLL_MILLIS, follower::followMap);
    scheduler
        .scheduleTask("handover", 0, POLL_MILLIS, () -> handover.handOverVolumes(sweeper))
        .reportBacklog(
            "volumes",
            () ->
                store.getIndex().listVolumes().stream()
                    .filter(volume -> volume.removed() && volume.blobCount() > 0)
                    .count());
    scheduler.scheduleTask(
        "notify",
        POLL_MILLIS,
        NOTIFY_INTERVAL_MILLIS,
        () -> missedWrites.notifyPeers(schedule.collectPeers()));
    scheduler
        .scheduleTask("sync-0", 0, POLL_MILLIS, this::runDuePasses)
        .reportBacklog("comparisons", schedule::getPassCount);
    for (int index = 1; index < SYNC_THREAD_COUNT; index++) {
      scheduler.scheduleTask("sync-" + index, 0, POLL_MILLIS, this::runDuePasses);
    }
    DigestBuilder digests = new DigestBuilder(store.getIndex());
    scheduler
        .scheduleTask("digests", 0, DigestBuilder.PAUSE_MILLIS, digests)
        .reportBacklog("volumes", digests::countUnbuiltVolumes);
    scheduler
        .scheduleTask("check", 0, SEGMENT_CHECK_INTERVAL_MILLIS, checker::checkSegments)
        .reportBacklog("segments", this::countUnverifiedSegments);
    scheduler
        .scheduleTask(
            "repair", REPAIR_INTERVAL_MILLIS, REPAIR_INTERVAL_MILLIS, repairer::repairBlobs)
        .reportBacklog("blobs", store.getCorruptRecords()::countCorrupt)
        .exposeThrottle(copier.getThrottle());
  }

  private void runDuePasses() throws InterruptedException {
    for (SyncSchedule.Pass pass = schedule.startPass(); pass != null; pass = schedule.startPass()) {
      schedule.finishPass(pass, synchronizer.runPass(pass));
    }
  }

  /**
   * Includes each volume with blobs, because a draining node that reports none is drained. A volume
   * reports one more corrupt record unless it {@code isChecked}.
   */
  public List<VolumeReport> describeVolumes(Predicate<VolumeReport> isChecked) {
    if (!follower.hasAppliedVolumes()) {
      return store.getIndex().listVolumes().stream()
          .filter(state -> state.blobCount() > 0)
          .map(state -> new VolumeReport(state.id(), -1, state.liveBytes(), List.of(), 0, 0))
          .toList();
    }
    // In this order, a check that ends meanwhile has either its volume or its findings counted.
    Set<Integer> uncheckedIds =
        schedule.describeVolumes(store.getIndex(), 0).stream()
            .filter(isChecked.negate())
            .map(VolumeReport::volumeId)
            .collect(Collectors.toSet());
    List<VolumeReport> reports =
        new ArrayList<>(schedule.describeVolumes(store.getIndex(), checker.getUnverifiedCount()));
    reports.replaceAll(report ->
        new VolumeReport(
            report.volumeId(),
            report.membershipVersion(),
            report.liveBytes(),
            report.unsyncedPeers(),
            report.corruptCount()
                + (uncheckedIds.contains(report.volumeId()) || !isChecked.test(report) ? 1 : 0),
            report.lostCount() + danglingReferences.countLost(report.volumeId())));
    reports.addAll(handover.describeVolumes());
    reports.addAll(describeLostVolumes(reports));
    return reports;
  }

  /**
   * Returns the volumes outside {@code reports} that a resume may have lost: those with blobs here,
   * and the highest referenced one that the map lacks. The coordinators create them again.
   */
  private List<VolumeReport> describeLostVolumes(List<VolumeReport> reports) {
    ClusterMap map = peers.getMap();
    if (!map.followsResume() || map.volumes().isEmpty()) {
      return List.of();
    }
    Map<Integer, Long> liveBytesByVolumeId = new TreeMap<>();
    int referencedId = maxReferencedVolumeId.get();
    if (referencedId > map.volumes().getLast().id()) {
      liveBytesByVolumeId.put(referencedId, 0L);
    }
    store.getIndex().listVolumes().stream()
        .filter(state -> state.blobCount() > 0)
        .forEach(state -> liveBytesByVolumeId.put(state.id(), state.liveBytes()));
    reports.forEach(report -> liveBytesByVolumeId.remove(report.volumeId()));
    return liveBytesByVolumeId.entrySet().stream()
        .map(entry -> new VolumeReport(entry.getKey(), 0, entry.getValue(), List.of(), 0, 0))
        .toList();
  }

  public int countCorruptBlobs() {
    // In this order, a segment that is verified meanwhile is counted at least once.
    long count = countUnverifiedSegments() + store.getCorruptRecords().countCorrupt();
    return Math.clamp(count + danglingReferences.countLost(), 0, Integer.MAX_VALUE);
  }

  private long countUnverifiedSegments() {
    return (long) checker.getUnverifiedCount() + checker.getUnreadCount();
  }

  /** Records that the metadata references a blob of {@code volumeId}. */
  public void recordReferencedVolume(int volumeId) {
    maxReferencedVolumeId.accumulateAndGet(volumeId, Math::max);
  }

  public DanglingReferences getDanglingReferences() {
    return danglingReferences;
  }

  public TombstoneConflicts getConflicts() {
    return conflicts;
  }

  public CopyFinder getCopyFinder() {
    return copyFinder;
  }

  /** Returns a new set with the volumes that have merged the indexes of their peers. */
  public Set<Integer> collectSyncedVolumeIds() {
    return schedule.collectSyncedVolumeIds();
  }

  /** Returns the volumes whose outgoing replicas wait for {@link #markChecked}. */
  public Set<Integer> collectUncheckedVolumeIds() {
    return schedule.collectUncheckedVolumeIds();
  }

  /** Records that all references to {@code volumeIds} have been looked up since {@code map}. */
  public void markChecked(Set<Integer> volumeIds, ClusterMap map) {
    schedule.markChecked(volumeIds);
    map.volumes().stream()
        .filter(volume -> volumeIds.contains(volume.id()))
        .forEach(schedule::markCheckedUnder);
  }

  /** See {@link SegmentChecker#getFaultCount}. */
  public int getSegmentFaultCount() {
    return checker.getFaultCount();
  }

  public long getRepairedBytes() {
    return copier.getCopiedBytes();
  }
}
