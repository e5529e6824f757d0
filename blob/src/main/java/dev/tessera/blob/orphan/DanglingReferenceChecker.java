package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.DanglingReferences;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.store.CorruptRecords;
import dev.tessera.protocol.blob.BlobRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs the scans that {@link DanglingReferences} needs. */
public final class DanglingReferenceChecker {
  /** The pause after a scan is this many times its duration. */
  private static final int PAUSE_PER_SCAN_TIME = 2;

  private static final long MIN_PAUSE_MILLIS = 3_000;

  /** Uses up to a tenth of the heap. Later scans find the others once these objects are deleted. */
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
    ReferenceScanner scanner = new ReferenceScanner(peers, /* minGeneration= */ 0);
    for (List<BlobRef> page = scanner.readNextPage(); page != null; page = scanner.readNextPage()) {
      // This marks the blobs whose tombstones have been purged.
      volumeIds.retainAll(repair.checkReferences(page));
      records.findDeleted(page).stream()
          .limit(MAX_SUSPECT_COUNT - deletedBlobs.size())
          .forEach(deletedBlobs::add);
    }
    references.finishScan(deletedBlobs, volumeIds);
    long scanMillis = peers.getMillis() - startMillis;
    nextScanMillis =
        peers.getMillis() + Math.max(MIN_PAUSE_MILLIS, PAUSE_PER_SCAN_TIME * scanMillis);
  }
}
