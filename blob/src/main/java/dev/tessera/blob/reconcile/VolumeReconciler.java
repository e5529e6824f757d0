package dev.tessera.blob.reconcile;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.reference.BucketLister;
import dev.tessera.blob.reference.BucketLookup;
import dev.tessera.blob.reference.GroupReplicas;
import dev.tessera.blob.reference.ReferenceIndex;
import dev.tessera.blob.reference.ReferenceSource;
import dev.tessera.blob.repair.DanglingReferences;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.repair.TombstoneConflicts;
import dev.tessera.blob.repair.VolumeSweeper;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobState;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.CorruptRecords;
import dev.tessera.blob.store.ErasureTracker;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the blobs whose index entries may disagree with the metadata, and passes them to {@link
 * BlobResolver}. It reads only the references to this node's volumes.
 *
 * <ul>
 *   <li>{@link TombstoneConflicts}: stored blobs that a peer has deleted.
 *   <li>{@link VolumeChecks}: all references to a volume, after a recovery or a fault.
 *   <li>Lost blobs, until their objects or buckets are gone.
 *   <li>{@link OrphanSweep}: the generations since the last round.
 * </ul>
 */
public final class VolumeReconciler {
  private static final long POLL_MILLIS = 1_000;

  /** The pause after a step that must be repeated is this many times its duration. */
  private static final int PAUSE_PER_STEP_TIME = 2;

  private static final long MIN_CHECK_PAUSE_MILLIS = 3_000;

  /** A failure repeats the check of this many volumes. */
  private static final int VOLUMES_PER_CHECK = 8;

  private static final int BATCHES_PER_PAGE = 1024;
  private static final long NO_LOSS_COUNT = -1;
  private static final Logger LOG = LoggerFactory.getLogger(VolumeReconciler.class);

  /** Returns false if it has left work for a later step. */
  private interface Step {
    boolean run() throws InterruptedException;
  }

  private final Peers peers;
  private final BlobStore store;
  private final BlobIndex index;
  private final ErasureTracker erasure;
  private final RepairService repair;
  private final BucketLister bucketLister;
  private final BlockedSnapshots blockedSnapshots;
  private final BlobResolver resolver;
  private final VolumeChecks checks;
  private final DanglingReferences danglingReferences;
  private final Counter roundCounter;
  private final Counter referenceCounter;
  private final Counter sweptOrphanCounter;

  /** Also counts the blobs of objects that were deleted just before, which look the same. */
  private final Counter auditedOrphanCounter;

  /** {@link CorruptRecords#getLossCount} before the last complete check of the lost records. */
  private long checkedLossCount = NO_LOSS_COUNT;

  public VolumeReconciler(
      Peers peers,
      BlobStore store,
      ErasureTracker erasure,
      RepairService repair,
      Leases leases,
      BucketLister bucketLister,
      BlockedSnapshots blockedSnapshots,
      MeterRegistry metrics) {
    this.peers = peers;
    this.store = store;
    this.erasure = erasure;
    this.repair = repair;
    this.bucketLister = bucketLister;
    this.blockedSnapshots = blockedSnapshots;
    index = store.getIndex();
    resolver = new BlobResolver(new StoredReplica(store, repair, leases), bucketLister);
    checks = new VolumeChecks(index);
    danglingReferences = repair.getDanglingReferences();
    roundCounter = metrics.counter("tessera.blob.orphan.rounds");
    sweptOrphanCounter = metrics.counter("tessera.blob.orphans", "found_by", "sweep");
    auditedOrphanCounter = metrics.counter("tessera.blob.orphans", "found_by", "audit");
    referenceCounter = metrics.counter("tessera.blob.listed.references");
  }

  /** Each kind of work is a task, so that none waits for a group that only another one needs. */
  public void start(BackgroundScheduler scheduler, long orphanIntervalMillis) {
    scheduler
        .scheduleTask("conflicts", 0, POLL_MILLIS, paceSteps(0, this::resolveConflicts))
        .reportBacklog("batches", repair.getConflicts()::countBatches);
    scheduler
        .scheduleTask(
            "references", 0, POLL_MILLIS, paceSteps(MIN_CHECK_PAUSE_MILLIS, this::checkVolumes))
        .reportBacklog("volumes", () -> collectDueVolumeIds().size());
    scheduler
        .scheduleTask(
            "lost", 0, POLL_MILLIS, paceSteps(MIN_CHECK_PAUSE_MILLIS, this::checkLostBlobs))
        .reportBacklog(
            "blobs", () -> store.getCorruptRecords().countLost() + danglingReferences.countLost());
    scheduler.scheduleTask("sweep", orphanIntervalMillis, orphanIntervalMillis, this::sweepOrphans);
  }

  private BackgroundScheduler.Task paceSteps(long minPauseMillis, Step step) {
    AtomicLong nextStepMillis = new AtomicLong(Long.MIN_VALUE);
    return () -> {
      long startMillis = peers.getMillis();
      if (startMillis < nextStepMillis.get() || peers.getMap().groups().isEmpty()) {
        return;
      }
      boolean isFinished = false;
      try {
        isFinished = step.run();
      } finally {
        long endMillis = peers.getMillis();
        long pauseMillis = PAUSE_PER_STEP_TIME * (endMillis - startMillis);
        nextStepMillis.set(endMillis + (isFinished ? 0 : Math.max(minPauseMillis, pauseMillis)));
      }
    };
  }

  private boolean resolveConflicts() throws InterruptedException {
    TombstoneConflicts conflicts = repair.getConflicts();
    List<BlobRef> blobs = conflicts.removeBlobs();
    if (blobs.isEmpty()) {
      return true;
    }
    try {
      ReferenceSource source = ReferenceSource.open(new GroupReplicas(peers, blockedSnapshots));
      BlobResolver.Result result = resolveBlobs(source, blobs, /* hasPeerTombstones= */ true);
      conflicts.setReferencedBlobs(result.referencedBlobs());
      blobs = result.listBlobs(BlobDecision.RETRY);
      return blobs.isEmpty() && source instanceof ReferenceIndex;
    } finally {
      conflicts.addBlobs(blobs);
    }
  }

  /** Checks each volume that is due once it has merged its peers' indexes. */
  private boolean checkVolumes() throws InterruptedException {
    ClusterMap map = peers.getMap();
    checks.updateStates(map, listVolumes(map), repair.getSegmentFaultCount());
    checks.saveProgress(danglingReferences.countLost() > 0);
    Set<Integer> dueIds = collectDueVolumeIds();
    dueIds.retainAll(repair.collectSyncedVolumeIds());
    if (dueIds.isEmpty()) {
      return true;
    }
    ReferenceSource source = openSource();
    boolean isFinished = true;
    // A scan costs the same for any number of volumes.
    int sliceSize = source instanceof ReferenceIndex ? VOLUMES_PER_CHECK : dueIds.size();
    boolean findsLostVolumes = map.followsResume();
    for (List<Integer> slice : dueIds.stream().gather(Gatherers.windowFixed(sliceSize)).toList()) {
      List<BlobSpan> spans = new ArrayList<>(slice.stream().map(BlobSpan::ofVolume).toList());
      if (findsLostVolumes) {
        int lastId =
            Math.max(slice.getLast(), map.volumes().stream().mapToInt(Volume::id).max().orElse(0));
        spans.add(BlobSpan.ofVolumes(lastId + 1, Integer.MAX_VALUE));
        findsLostVolumes = false;
      }
      Set<Integer> checkedIds = new HashSet<>(slice);
      checkReferences(source, spans, checkedIds);
      checks.saveProgress(danglingReferences.countLost() > 0);
      checks.markChecked(checkedIds);
      repair.markChecked(checkedIds, map);
      isFinished &= checkedIds.size() == slice.size();
    }
    return isFinished;
  }

  private Set<Integer> collectDueVolumeIds() {
    Set<Integer> dueIds = checks.collectDueVolumeIds();
    dueIds.addAll(repair.collectUncheckedVolumeIds());
    return dueIds;
  }

  /** Removes those of {@code volumeIds} that need another check. */
  private void checkReferences(ReferenceSource source, List<BlobSpan> spans, Set<Integer> volumeIds)
      throws InterruptedException {
    Set<Integer> requestedIds = Set.copyOf(volumeIds);
    List<BlobRef> missingBlobs = new ArrayList<>();
    source.visitReferences(
        spans,
        page -> {
          referenceCounter.increment(page.size());
          page.forEach(found -> repair.recordReferencedVolume(found.blob().volumeId()));
          List<BlobRef> blobs =
              page.stream()
                  .map(ReferenceRpc.Reference::blob)
                  .filter(blob -> requestedIds.contains(blob.volumeId()))
                  .sorted(BlobRef.NAME_ORDER)
                  .toList();
          Iterator<BlobState> states = index.readStates(blobs).iterator();
          for (BlobRef blob : blobs) {
            if (states.next() != BlobState.STORED) {
              missingBlobs.add(blob);
            }
          }
          if (missingBlobs.size() >= source.getMaxBlobCount()) {
            resolveOrRetry(source, missingBlobs).forEach(blob -> volumeIds.remove(blob.volumeId()));
            missingBlobs.clear();
          }
        });
    resolveOrRetry(source, missingBlobs).forEach(blob -> volumeIds.remove(blob.volumeId()));
  }

  /** Ends the reports of blobs whose objects or buckets are gone, or that a replica has again. */
  private boolean checkLostBlobs() throws InterruptedException {
    danglingReferences.retainVolumes(listVolumes(peers.getMap()).stream().map(Volume::id).toList());
    if (danglingReferences.resetOverflow()) {
      checks.requestLossChecks();
    }
    CorruptRecords records = store.getCorruptRecords();
    long lossCount = records.getLossCount();
    boolean checksRecords = lossCount != checkedLossCount && records.countLost() > 0;
    List<BlobRef> danglingBlobs = danglingReferences.listLostBlobs(BatchKey.MIN, Integer.MAX_VALUE);
    if (danglingBlobs.isEmpty() && !checksRecords) {
      return true;
    }
    ReferenceSource source = openSource();
    resolveOrRetry(source, danglingBlobs);
    if (checksRecords) {
      checkedLossCount = checkLostPlaceholders(source) ? lossCount : NO_LOSS_COUNT;
    }
    return false;
  }

  /** Returns whether the coordinators have responded to each lookup of their buckets. */
  private boolean checkLostPlaceholders(ReferenceSource source) throws InterruptedException {
    boolean hasFailedLookup = false;
    List<BlobRef> blobs = new ArrayList<>();
    BatchKey start = BatchKey.MIN;
    List<CorruptRecords.Entry> page;
    do {
      page = store.getCorruptRecords().listRecords(start, BATCHES_PER_PAGE);
      for (CorruptRecords.Entry entry : page) {
        start = BatchKey.of(entry.blob()).getSuccessor();
        if (entry.isLostPlaceholder()) {
          blobs.add(entry.blob());
        }
      }
      if (page.isEmpty() || blobs.size() >= source.getMaxBlobCount()) {
        hasFailedLookup |= resolveBlobs(source, blobs, false).hasFailedLookup();
        blobs.clear();
      }
    } while (!page.isEmpty());
    return !hasFailedLookup;
  }

  /** Does nothing until every group has complete back references. */
  private void sweepOrphans() throws InterruptedException {
    long startMillis = peers.getMillis();
    ClusterMap map = peers.getMap();
    List<Integer> volumeIds = listVolumes(map).stream().map(Volume::id).sorted().toList();
    erasure.startSweep();
    ReferenceIndex source =
        volumeIds.isEmpty() || map.groups().isEmpty()
            ? null
            : ReferenceIndex.openIfComplete(new GroupReplicas(peers, BlockedSnapshots.NONE));
    if (source == null) {
      return;
    }
    OrphanSweep.resetWatermarksAfterRecovery(index, map.computeRecoveryHash());
    OrphanSweep sweep = new OrphanSweep(index, source, bucketLister, this::resolveOrphans);
    try {
      sweep.sweepVolumes(volumeIds, source.getFencedGeneration(), erasure::hasCopies);
    } finally {
      referenceCounter.increment((double) sweep.getReferenceCount());
    }
    erasure.finishSweep(volumeIds.stream().filter(id -> !sweep.hasUndecidedBlobs(id)).toList());
    purgeTombstones(source.getFencedGeneration());
    roundCounter.increment();
    LOG.info(
        "Finished an orphan sweep below minGeneration={} with referenceCount={} in scanMillis={}",
        source.getFencedGeneration(),
        sweep.getReferenceCount(),
        peers.getMillis() - startMillis);
  }

  /** Keeps the tombstones that a peer may still need, and those that show a revived object. */
  private void purgeTombstones(int fencedGeneration) {
    ClusterMap map = peers.getMap();
    int recoveryHash = map.computeRecoveryHash();
    Set<NodeRef> liveNodes = Set.copyOf(peers.listLiveReplicas());
    Set<Integer> syncedIds = repair.collectSyncedVolumeIds();
    Set<Integer> keptIds =
        listVolumes(map).stream()
            .filter(volume ->
                !liveNodes.containsAll(volume.replicas())
                    || !syncedIds.contains(volume.id())
                    || !checks.isCheckedSinceRecovery(
                        volume.id(), volume.membershipVersion(), recoveryHash))
            .map(Volume::id)
            .collect(Collectors.toSet());
    index.purgeTombstones(key ->
        key.generation() < fencedGeneration
            && !keptIds.contains(key.volumeId())
            && !danglingReferences.containsBatch(key));
  }

  /**
   * Deletes the garbage in the first chunk of {@code spans}, and returns that. Returns null while a
   * group accepts references below {@code endGeneration}. Thread-safe.
   */
  @Nullable IndexChunk deleteFencedGarbage(List<BlobSpan> spans, int endGeneration)
      throws InterruptedException {
    ReferenceIndex source =
        ReferenceIndex.openIfComplete(new GroupReplicas(peers, BlockedSnapshots.NONE));
    if (source == null || source.getFencedGeneration() < endGeneration) {
      return null;
    }
    IndexChunk chunk = IndexChunk.read(index, spans, source.getMaxBlobCount());
    source.visitVerifiedReferences(
        chunk.spans(),
        page -> {
          List<BlobRef> parts = BucketLookup.findUnabortedParts(bucketLister, page);
          if (!parts.isEmpty()) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The upload of blob=%s in a deleted bucket has not been aborted yet"
                    .formatted(parts.getFirst()));
          }
          page.forEach(found -> chunk.storedBlobs().remove(found.blob()));
        });
    List<BlobRef> undecided = resolveOrRetry(source, resolveOrRetry(source, chunk.storedBlobs()));
    if (!undecided.isEmpty()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The replicas of a group disagree about blob=" + undecided.getFirst());
    }
    return chunk;
  }

  /** See {@link VolumeSweeper}. Thread-safe. */
  public void deleteGarbage(Set<Integer> volumeIds) throws InterruptedException {
    new OrphanSweep(index, openSource(), bucketLister, this::resolveOrphans)
        .deleteGarbage(volumeIds.stream().sorted().toList());
  }

  /** Adds one corrupt record to each volume that awaits its check after a recovery. Thread-safe. */
  public List<VolumeReport> describeVolumes() {
    int recoveryHash = peers.getMap().computeRecoveryHash();
    return repair.describeVolumes(report ->
        checks.isCheckedSinceRecovery(report.volumeId(), report.membershipVersion(), recoveryHash));
  }

  private ReferenceSource openSource() throws InterruptedException {
    return ReferenceSource.open(new GroupReplicas(peers, BlockedSnapshots.NONE));
  }

  private List<Volume> listVolumes(ClusterMap map) {
    return map.volumes().stream().filter(peers::isReplica).toList();
  }

  /** Returns the blobs that need another attempt. */
  private List<BlobRef> resolveOrRetry(ReferenceSource source, Collection<BlobRef> blobs)
      throws InterruptedException {
    return resolveOrphans(source, blobs, /* isAudit= */ true);
  }

  private List<BlobRef> resolveOrphans(
      ReferenceSource source, Collection<BlobRef> blobs, boolean isAudit)
      throws InterruptedException {
    BlobResolver.Result result = resolveBlobs(source, blobs, false);
    (isAudit ? auditedOrphanCounter : sweptOrphanCounter)
        .increment(result.listBlobs(BlobDecision.DELETE).size());
    return result.listBlobs(BlobDecision.RETRY);
  }

  private BlobResolver.Result resolveBlobs(
      ReferenceSource source, Collection<BlobRef> blobs, boolean hasPeerTombstones)
      throws InterruptedException {
    BlobResolver.Result result = resolver.resolveBlobs(source, blobs, hasPeerTombstones);
    result
        .decisions()
        .forEach((blob, decision) -> {
          if (decision == BlobDecision.REPORT_LOST) {
            danglingReferences.addBlob(blob);
          } else if (decision != BlobDecision.RETRY) {
            danglingReferences.removeBlob(blob);
          }
        });
    return result;
  }
}
