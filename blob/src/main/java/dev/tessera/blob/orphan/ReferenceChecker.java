package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks up all references to this node's volumes after it has found a corrupt segment, which may
 * have held blobs that were not indexed yet, and before a replica is dropped with which it has not
 * compared since its start. Unlike an orphan round, it fences no upload, and so includes the newest
 * blobs.
 */
public final class ReferenceChecker {
  /** The pause after a scan is this many times its duration. */
  private static final int PAUSE_PER_SCAN_TIME = 2;

  private final Peers peers;
  private final RepairService repair;
  private final BucketLister bucketLister;
  private final Set<Integer> checkedVolumeIds = new HashSet<>();
  private int knownFaultCount;
  private boolean pending;
  private long nextScanMillis = Long.MIN_VALUE;

  public ReferenceChecker(Peers peers, RepairService repair, BucketLister bucketLister) {
    this.peers = peers;
    this.repair = repair;
    this.bucketLister = bucketLister;
  }

  /** Checks each volume once it has merged its peers' indexes. Call it from one thread. */
  public void checkVolumes() throws InterruptedException {
    int faultCount = repair.getSegmentFaultCount();
    if (faultCount != knownFaultCount) {
      knownFaultCount = faultCount;
      checkedVolumeIds.clear();
      pending = true;
    }
    Set<Integer> uncheckedIds = repair.collectUncheckedVolumeIds();
    if ((!pending && uncheckedIds.isEmpty()) || peers.getMillis() < nextScanMillis) {
      return;
    }
    Set<Integer> volumeIds = repair.collectSyncedVolumeIds();
    volumeIds.removeIf(
        id -> !uncheckedIds.contains(id) && (!pending || checkedVolumeIds.contains(id)));
    if (volumeIds.isEmpty()) {
      return;
    }
    scanReferences(volumeIds);
    repair.markChecked(volumeIds);
    checkedVolumeIds.addAll(volumeIds);
    pending &=
        !peers.getMap().volumes().stream()
            .filter(peers::isReplica)
            .map(Volume::id)
            .allMatch(checkedVolumeIds::contains);
  }

  /** Removes those of {@code volumeIds} whose references could not all be checked. */
  private void scanReferences(Set<Integer> volumeIds) throws InterruptedException {
    long startMillis = peers.getMillis();
    ReferenceScanner scanner = new ReferenceScanner(peers, /* minGeneration= */ 0);
    BucketFilter filter = new BucketFilter(bucketLister);
    for (ScanPage page = scanner.readNextPage(); page != null; page = scanner.readNextPage()) {
      List<BlobRef> blobs = filter.splitReferences(page).registered();
      volumeIds.retainAll(
          repair.checkReferences(
              blobs.stream().filter(blob -> volumeIds.contains(blob.volumeId())).toList()));
    }
    nextScanMillis = peers.getMillis() + PAUSE_PER_SCAN_TIME * (peers.getMillis() - startMillis);
  }
}
