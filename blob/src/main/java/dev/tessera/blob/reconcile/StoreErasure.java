package dev.tessera.blob.reconcile;

import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.ErasureProgress;
import dev.tessera.blob.store.ErasureProgress.Audit;
import dev.tessera.blob.store.ErasureTracker;
import dev.tessera.blob.store.SegmentEraser;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.disk.FormerDirectories;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The erasure of one store (docs/erasure.md), in two tasks:
 *
 * <ul>
 *   <li>The audit compares every blob with its key's rows, so it finds those whose deletion the
 *       store has missed.
 *   <li>Each pass of the {@link SegmentEraser} removes the bytes of the deleted ones.
 * </ul>
 *
 * <p>A repair can copy a missed blob behind the audit. {@link ErasureTracker} accounts for that.
 */
public final class StoreErasure {
  private static final long POLL_MILLIS = 2_000;

  /**
   * Each attempt of an audit calls every group, so one that has to wait is repeated this rarely.
   */
  private static final long MAX_RETRY_MILLIS = 300_000;

  private static final int RETRIES_PER_PERIOD = 32;

  /** An audit takes the audit period divided by this, unless the erasure is behind. */
  private static final int AUDIT_DURATION_DIVISOR = 2;

  private final Peers peers;
  private final BlobIndex index;
  private final VolumeReconciler reconciler;
  private final SegmentEraser eraser;
  private final IntSupplier uploadGeneration;
  private final InstantSource wallClock;
  private final Path nodeDirectory;
  private final ErasureTracker tracker;

  /** Null until the first step. */
  private volatile @Nullable List<Path> formerDirectories;

  private long nextChunkMillis = Long.MIN_VALUE;
  private long nextAttemptMillis = Long.MIN_VALUE;

  public StoreErasure(
      Peers peers,
      BlobStore store,
      ErasureTracker tracker,
      VolumeReconciler reconciler,
      SegmentEraser eraser,
      IntSupplier uploadGeneration,
      InstantSource wallClock) {
    this.peers = peers;
    index = store.getIndex();
    nodeDirectory = store.getNodeDirectory();
    this.reconciler = reconciler;
    this.eraser = eraser;
    this.uploadGeneration = uploadGeneration;
    this.wallClock = wallClock;
    this.tracker = tracker;
  }

  public void start(BackgroundScheduler scheduler) {
    scheduler
        .scheduleTask("erase-audit", POLL_MILLIS, POLL_MILLIS, this::auditBlobs)
        .reportBacklog("volumes", () -> listRemainingSpans(tracker.getProgress().audit()).size());
    scheduler
        .scheduleTask("erase-segments", POLL_MILLIS, POLL_MILLIS, this::eraseSegments)
        .reportBacklog("segments", eraser::getRemainingCount)
        .exposeThrottle(eraser.getThrottle());
  }

  /** Thread-safe, and does not touch the disk. */
  public ErasureReport getReport(String part) {
    ErasureProgress progress = tracker.getProgress();
    List<Path> former = formerDirectories;
    long auditedMillis = progress.auditedBeforeMillis();
    long erasedMillis = progress.erasedBeforeMillis();
    return former == null || former.isEmpty()
        ? new ErasureReport(auditedMillis, former == null ? 0 : erasedMillis, part, erasedMillis)
        : new ErasureReport(auditedMillis, 0, "delete " + former.getFirst(), 0);
  }

  private void auditBlobs() throws InterruptedException {
    ErasureState cluster = peers.getMap().erasure();
    if (cluster == null) {
      return;
    }
    tracker.saveInitialProgress();
    ErasureProgress progress = tracker.getProgress();
    long startMillis =
        findDueMillis(cluster.computeAuditPeriodMillis(), progress.auditedBeforeMillis(), cluster);
    if (progress.audit() == null && startMillis > 0) {
      // The last generation may not have been stored before a restart.
      Audit audit = new Audit(startMillis, uploadGeneration.getAsInt() + 2, BatchKey.MIN);
      tracker.updateProgress(current -> current.withAudit(current.auditedBeforeMillis(), audit));
    }
    for (Audit audit = tracker.getProgress().audit();
        audit != null && isChunkDue(cluster);
        audit = tracker.getProgress().audit()) {
      nextAttemptMillis =
          peers.getMillis()
              + Math.min(MAX_RETRY_MILLIS, cluster.computePeriodMillis() / RETRIES_PER_PERIOD);
      if (!auditChunk(audit, cluster)) {
        return;
      }
      nextAttemptMillis = Long.MIN_VALUE;
    }
  }

  private boolean isChunkDue(ErasureState cluster) {
    boolean isBehind =
        Math.min(cluster.auditedBeforeMillis(), tracker.getProgress().auditedBeforeMillis())
            < cluster.computeCutoffMillis(wallClock.millis());
    return peers.getMillis() >= nextAttemptMillis
        && (isBehind || peers.getMillis() >= nextChunkMillis);
  }

  /** Returns false if the groups still accept references to some of the audit's generations. */
  private boolean auditChunk(Audit audit, ErasureState cluster) throws InterruptedException {
    List<BlobSpan> spans = listRemainingSpans(audit);
    BlobRef next = null;
    if (!spans.isEmpty()) {
      IndexChunk chunk = reconciler.deleteFencedGarbage(spans, audit.endGeneration());
      if (chunk == null) {
        return false;
      }
      next = chunk.next();
    }
    if (next == null) {
      tracker.updateProgress(current -> current.withAudit(audit.startMillis(), null));
    } else {
      Audit continued = new Audit(audit.startMillis(), audit.endGeneration(), BatchKey.of(next));
      tracker.updateProgress(
          current -> current.withAudit(current.auditedBeforeMillis(), continued));
      long blobCount = index.listVolumes().stream().mapToLong(VolumeState::blobCount).sum();
      long chunkCount = 1 + blobCount / ReferenceRpc.MAX_PAGE_BLOB_COUNT;
      nextChunkMillis =
          peers.getMillis()
              + cluster.computeAuditPeriodMillis() / AUDIT_DURATION_DIVISOR / chunkCount;
    }
    return true;
  }

  /** Includes the volumes from which this store has been removed. */
  private List<BlobSpan> listRemainingSpans(@Nullable Audit audit) {
    return audit == null
        ? List.of()
        : BlobSpan.startAllAt(
            index.listVolumes().stream()
                .filter(volume -> volume.blobCount() > 0)
                .map(VolumeState::id)
                .sorted()
                .map(id -> BlobSpan.ofGenerations(id, 0, audit.endGeneration()))
                .toList(),
            audit.nextKey().getBlob(0, 0));
  }

  private void eraseSegments() throws IOException, InterruptedException {
    ErasureState cluster = peers.getMap().erasure();
    if (cluster == null) {
      return;
    }
    if (!List.of().equals(formerDirectories)) {
      formerDirectories = listFormerDirectories();
    }
    // Beyond the slowest audit, each copy from its store would undo the pass.
    long cleanMillis = Math.min(tracker.startPass(), cluster.auditedBeforeMillis());
    ErasureProgress progress = tracker.getProgress();
    long erasedMillis =
        progress.erasedBeforeMillis() > wallClock.millis() ? 0 : progress.erasedBeforeMillis();
    boolean hasNewAudit = cleanMillis > Math.max(erasedMillis, cluster.erasedBeforeMillis());
    // Without new audits, as while a node is down, the passes continue by the clock.
    if (hasNewAudit
        || findDueMillis(cluster.computePeriodMillis(), progress.passMillis(), cluster) > 0) {
      long startMillis = wallClock.millis();
      eraser.eraseSegments();
      tracker.finishPass(startMillis, hasNewAudit ? cleanMillis : erasedMillis);
    }
  }

  private List<Path> listFormerDirectories() {
    try {
      return FormerDirectories.listBeside(nodeDirectory);
    } catch (IOException failure) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "Cannot list the disk: " + failure);
    }
  }

  /**
   * Returns the start of the current period, or 0 if that is not after {@code lastMillis} or after
   * what the cluster has erased. A last time in the future is from a wrong clock.
   */
  private long findDueMillis(long periodMillis, long lastMillis, ErasureState cluster) {
    long nowMillis = wallClock.millis();
    long startMillis = nowMillis / periodMillis * periodMillis;
    return startMillis > Math.max(lastMillis, cluster.erasedBeforeMillis())
            || lastMillis > nowMillis
        ? startMillis
        : 0;
  }
}
