package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.DisputedBlobs;
import dev.tessera.blob.store.BatchKey;
import java.util.HashMap;
import java.util.Map;

/** Runs the scans that {@link DisputedBlobs} needs. */
public final class DisputedBlobChecker {
  /** The pause after a scan, complete or not, is this many times its duration. */
  private static final int PAUSE_PER_SCAN_TIME = 2;

  private final Peers peers;
  private final DisputedBlobs disputedBlobs;
  private final BlockedSnapshots blockedSnapshots;
  private long nextScanMillis = Long.MIN_VALUE;

  public DisputedBlobChecker(
      Peers peers, DisputedBlobs disputedBlobs, BlockedSnapshots blockedSnapshots) {
    this.peers = peers;
    this.disputedBlobs = disputedBlobs;
    this.blockedSnapshots = blockedSnapshots;
  }

  /** Runs a scan if one is due. Call it from one thread. */
  public void checkBlobs() throws InterruptedException {
    long startMillis = peers.getMillis();
    if (startMillis < nextScanMillis) {
      return;
    }
    if (peers.getMap().groups().stream()
        .anyMatch(group -> blockedSnapshots.isBlocked(group.id()))) {
      // An earlier scan may have read this node's own replica, which lacks the deletions.
      disputedBlobs.requeueKeptSlots();
    }
    Map<BatchKey, Long> scannedSlots = disputedBlobs.prepareScan();
    if (scannedSlots.isEmpty()) {
      return;
    }
    try {
      Map<BatchKey, Long> referencedSlots = new HashMap<>();
      new ReferenceScanner(peers, /* minGeneration= */ 0, blockedSnapshots)
          .visitAllReferences(blob -> {
            BatchKey key = BatchKey.of(blob);
            if (scannedSlots.containsKey(key)) {
              referencedSlots.merge(key, 1L << blob.getSlot(), (slots, slot) -> slots | slot);
            }
          });
      disputedBlobs.finishScan(scannedSlots, referencedSlots);
    } finally {
      nextScanMillis = peers.getMillis() + PAUSE_PER_SCAN_TIME * (peers.getMillis() - startMillis);
    }
  }
}
