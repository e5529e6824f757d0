package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.BucketFilter.References;
import dev.tessera.blob.repair.BlobRestorer;
import dev.tessera.blob.repair.DanglingReferences;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.store.CorruptRecords;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;

/**
 * Runs the scans that {@link DanglingReferences} needs. Each also ends the report of absent blobs
 * whose bucket no longer exists, so a newly lost record starts one too.
 */
public final class DanglingReferenceChecker {
  /** The pause after a scan is this many times its duration. */
  private static final int PAUSE_PER_SCAN_TIME = 2;

  private static final long MIN_PAUSE_MILLIS = 3_000;

  /**
   * The suspects and the blobs that await a lookup each use up to a tenth of the heap. Later scans
   * find further suspects once these objects are deleted.
   */
  private static final long MAX_SUSPECT_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  private static final long NO_LOSS_COUNT = -1;

  private final Peers peers;
  private final RepairService repair;
  private final CorruptRecords records;
  private final BucketLister bucketLister;
  private long nextScanMillis = Long.MIN_VALUE;

  /** {@link CorruptRecords#getLossCount} before the last scan, if that looked up every bucket. */
  private long checkedLossCount = NO_LOSS_COUNT;

  public DanglingReferenceChecker(
      Peers peers, RepairService repair, CorruptRecords records, BucketLister bucketLister) {
    this.peers = peers;
    this.repair = repair;
    this.records = records;
    this.bucketLister = bucketLister;
  }

  /** Runs a scan if one is due. Call it from one thread. */
  public void checkReferences() throws InterruptedException {
    DanglingReferences references = repair.getDanglingReferences();
    Set<Integer> volumeIds = repair.collectSyncedVolumeIds();
    long startMillis = peers.getMillis();
    long lossCount = records.getLossCount();
    if (lossCount != checkedLossCount && records.countLost() > 0) {
      references.requestScan();
    }
    if (!references.prepareScan(volumeIds) || startMillis < nextScanMillis) {
      return;
    }
    Set<BlobRef> deletedBlobs = new HashSet<>();
    Set<Integer> undecidedVolumeIds = new HashSet<>();
    References pendingBlobs = new References(new ArrayList<>(), new ArrayList<>());
    BucketFilter filter = new BucketFilter(bucketLister);
    ReferenceScanner scanner = new ReferenceScanner(peers, /* minGeneration= */ 0);
    for (ScanPage page = scanner.readNextPage(); page != null; page = scanner.readNextPage()) {
      References blobs = filter.splitReferences(page);
      // This marks the blobs whose tombstones have been purged.
      volumeIds.retainAll(repair.checkReferences(blobs.registered()));
      records.discardLostPlaceholders(blobs.unregistered());
      pendingBlobs.registered().addAll(records.findDeleted(blobs.registered()));
      pendingBlobs.unregistered().addAll(records.findDeleted(blobs.unregistered()));
      if (pendingBlobs.registered().size() + pendingBlobs.unregistered().size()
          >= MAX_SUSPECT_COUNT) {
        restoreBlobs(pendingBlobs, deletedBlobs, undecidedVolumeIds);
      }
    }
    restoreBlobs(pendingBlobs, deletedBlobs, undecidedVolumeIds);
    references.finishScan(deletedBlobs, volumeIds, undecidedVolumeIds);
    checkedLossCount = filter.hasFailedLookup() ? NO_LOSS_COUNT : lossCount;
    long scanMillis = peers.getMillis() - startMillis;
    nextScanMillis =
        peers.getMillis() + Math.max(MIN_PAUSE_MILLIS, PAUSE_PER_SCAN_TIME * scanMillis);
  }

  /** Empties {@code pendingBlobs}, and adds the result of their restoration to the two sets. */
  private void restoreBlobs(
      References pendingBlobs, Set<BlobRef> deletedBlobs, Set<Integer> undecidedVolumeIds)
      throws InterruptedException {
    BlobRestorer.Result result = repair.getRestorer().restoreBlobs(pendingBlobs.registered());
    result.deletedBlobs().stream()
        .limit(MAX_SUSPECT_COUNT - deletedBlobs.size())
        .forEach(deletedBlobs::add);
    undecidedVolumeIds.addAll(result.undecidedVolumeIds());
    // These keep any copy that is left, but are not lost without one.
    undecidedVolumeIds.addAll(
        repair.getRestorer().restoreBlobs(pendingBlobs.unregistered()).undecidedVolumeIds());
    pendingBlobs.registered().clear();
    pendingBlobs.unregistered().clear();
  }
}
