package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.BlobRestorer;
import dev.tessera.blob.repair.DanglingReferences;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.store.CorruptRecords;
import dev.tessera.protocol.blob.BlobRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs the scans that {@link DanglingReferences} needs. */
public final class DanglingReferenceChecker {
  /** The pause after a scan is this many times its duration. */
  private static final int PAUSE_PER_SCAN_TIME = 2;

  private static final long MIN_PAUSE_MILLIS = 3_000;

  /**
   * The suspects and the blobs that await a lookup each use up to a tenth of the heap. Later scans
   * find further suspects once these objects are deleted.
   */
  private static final long MAX_SUSPECT_COUNT = Runtime.getRuntime().maxMemory() / 4096;

  private final Peers peers;
  private final RepairService repair;
  private final CorruptRecords records;
  private long nextScanMillis = Long.MIN_VALUE;

  public DanglingReferenceChecker(Peers peers, RepairService repair, CorruptRecords records) {
    this.peers = peers;
    this.repair = repair;
    this.records = records;
  }

  /** Runs a scan if one is due. Call it from one thread. */
  public void checkReferences() throws InterruptedException {
    DanglingReferences references = repair.getDanglingReferences();
    Set<Integer> volumeIds = repair.collectSyncedVolumeIds();
    long startMillis = peers.getMillis();
    if (!references.prepareScan(volumeIds) || startMillis < nextScanMillis) {
      return;
    }
    Set<BlobRef> deletedBlobs = new HashSet<>();
    Set<Integer> undecidedVolumeIds = new HashSet<>();
    List<BlobRef> pendingBlobs = new ArrayList<>();
    ReferenceScanner scanner = new ReferenceScanner(peers, /* minGeneration= */ 0);
    for (List<BlobRef> page = scanner.readNextPage(); page != null; page = scanner.readNextPage()) {
      // This marks the blobs whose tombstones have been purged.
      volumeIds.retainAll(repair.checkReferences(page));
      pendingBlobs.addAll(records.findDeleted(page));
      if (pendingBlobs.size() >= MAX_SUSPECT_COUNT) {
        restoreBlobs(pendingBlobs, deletedBlobs, undecidedVolumeIds);
      }
    }
    restoreBlobs(pendingBlobs, deletedBlobs, undecidedVolumeIds);
    references.finishScan(deletedBlobs, volumeIds, undecidedVolumeIds);
    long scanMillis = peers.getMillis() - startMillis;
    nextScanMillis =
        peers.getMillis() + Math.max(MIN_PAUSE_MILLIS, PAUSE_PER_SCAN_TIME * scanMillis);
  }

  /** Empties {@code pendingBlobs}, and adds the result of their restoration to the two sets. */
  private void restoreBlobs(
      List<BlobRef> pendingBlobs, Set<BlobRef> deletedBlobs, Set<Integer> undecidedVolumeIds)
      throws InterruptedException {
    BlobRestorer.Result result = repair.getRestorer().restoreBlobs(pendingBlobs);
    pendingBlobs.clear();
    result.deletedBlobs().stream()
        .limit(MAX_SUSPECT_COUNT - deletedBlobs.size())
        .forEach(deletedBlobs::add);
    undecidedVolumeIds.addAll(result.undecidedVolumeIds());
  }
}
