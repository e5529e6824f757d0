package dev.tessera.blob.reconcile;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.repair.CopyFinder;
import dev.tessera.blob.repair.RepairService;
import dev.tessera.blob.store.BlobState;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.protocol.blob.BlobRef;
import java.util.List;
import java.util.Set;

/** The {@link LocalReplica} in a node's store. Thread-safe. */
record StoredReplica(BlobStore store, RepairService repair, Leases leases) implements LocalReplica {
  @Override
  public List<BlobState> readStates(List<BlobRef> blobs) {
    return store.getIndex().readStates(blobs);
  }

  @Override
  public Set<Integer> collectSyncedVolumeIds() {
    return repair.collectSyncedVolumeIds();
  }

  @Override
  public CopyFinder.Result findCopies(List<BlobRef> blobs) throws InterruptedException {
    return repair.getCopyFinder().findCopies(blobs);
  }

  @Override
  public void deleteBlobs(List<BlobRef> blobs) {
    leases.startGracePeriod(blobs);

    store.getIndex().deleteBlobs(blobs, leases::isRetained);
  }

  @Override
  public void fetchAbsentBlobs(List<BlobRef> blobs) {
    store.getCorruptRecords().markAbsent(blobs);
  }

  @Override
  public void fetchDeletedBlobs(List<BlobRef> blobs) {
    store.getCorruptRecords().restoreDeleted(blobs);
  }

  @Override
  public void forgetBlobs(List<BlobRef> blobs) {
    store.getCorruptRecords().discardLostPlaceholders(blobs);
  }
}
