package dev.tessera.blob.reconcile;

import dev.tessera.blob.repair.CopyFinder;
import dev.tessera.blob.store.BlobState;
import dev.tessera.protocol.blob.BlobRef;
import java.util.List;
import java.util.Set;

/** This node's blobs, as {@link BlobResolver} reads and changes them. Its methods may block. */
public interface LocalReplica {
  /** Returns the state of each of {@code blobs}, in their order. */
  List<BlobState> readStates(List<BlobRef> blobs);

  /** Returns the volumes that have merged the indexes of their peers. */
  Set<Integer> collectSyncedVolumeIds();

  /** Looks for the bytes of {@code blobs}, which have tombstones here. */
  CopyFinder.Result findCopies(List<BlobRef> blobs) throws InterruptedException;

  /** Deletes {@code blobs}. Their bytes stay until a download has had time to lease them. */
  void deleteBlobs(List<BlobRef> blobs);

  /** Has the repair copy those of {@code blobs} that are still absent. */
  void fetchAbsentBlobs(List<BlobRef> blobs);

  /** Removes the tombstones of {@code blobs}, and has the repair copy them. */
  void fetchDeletedBlobs(List<BlobRef> blobs);

  /** Removes those of {@code blobs} that are still lost placeholders. */
  void forgetBlobs(List<BlobRef> blobs);
}
