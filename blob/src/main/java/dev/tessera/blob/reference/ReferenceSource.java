package dev.tessera.blob.reference;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.ReferenceRpc.Reference;
import dev.tessera.rpc.RpcException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The references of all metadata groups. Confined to one thread. Its methods block, and throw
 * {@link RpcException} if some part of the key space cannot be read.
 */
public abstract sealed class ReferenceSource permits ReferenceIndex, ReferenceScanner {
  /** Receives references page by page. */
  public interface Visitor {
    void visitPage(List<Reference> references) throws InterruptedException;
  }

  /**
   * What the groups know of some blobs. The collections compare blobs by name.
   *
   * @param bucketIdsByBlob the blobs that a leader references
   * @param secondReplicaBlobs the blobs that another replica references
   * @param fencedGeneration no blob below it can gain a reference
   * @param isCurrent false if some group was read at a replica that may lack its latest references
   */
  public record Evidence(
      Map<BlobRef, Long> bucketIdsByBlob,
      Set<BlobRef> secondReplicaBlobs,
      int fencedGeneration,
      boolean isCurrent) {}

  final GroupReplicas groups;

  ReferenceSource(GroupReplicas groups) {
    this.groups = groups;
  }

  /** Returns the back references if every group has completed them, and otherwise a scanner. */
  public static ReferenceSource open(GroupReplicas groups) throws InterruptedException {
    ReferenceIndex index = ReferenceIndex.openIfComplete(groups);
    return index != null ? index : new ReferenceScanner(groups);
  }

  /** Returns how many blobs a caller should collect for one call. */
  public abstract int getMaxBlobCount();

  /**
   * Visits each blob of the sorted {@code spans} that the leaders reference throughout the call,
   * and possibly others. That only selects blobs for {@link #findReferences}.
   */
  public abstract void visitReferences(List<BlobSpan> spans, Visitor visitor)
      throws InterruptedException;

  /** Like {@link #visitReferences}, but omits stale back references, which reads each object. */
  public void visitVerifiedReferences(List<BlobSpan> spans, Visitor visitor)
      throws InterruptedException {
    visitReferences(spans, visitor);
  }

  /** Asks the leader and one other replica of every group. */
  public final Evidence findReferences(Collection<BlobRef> blobs) throws InterruptedException {
    NavigableSet<BlobRef> sortedBlobs = new TreeSet<>(BlobRef.NAME_ORDER);
    sortedBlobs.addAll(blobs);
    Map<BlobRef, Long> bucketIdsByBlob = new TreeMap<>(BlobRef.NAME_ORDER);
    Set<BlobRef> secondReplicaBlobs = new TreeSet<>(BlobRef.NAME_ORDER);
    GroupReplicas.Selection selection = groups.new Selection();
    int leaderFence =
        visitReferenced(
            sortedBlobs,
            selection,
            page -> page.forEach(found -> bucketIdsByBlob.put(found.blob(), found.bucketId())));
    selection.startSecondRead();
    int secondFence =
        visitReferenced(
            sortedBlobs,
            selection,
            page -> page.forEach(found -> secondReplicaBlobs.add(found.blob())));
    return new Evidence(
        bucketIdsByBlob,
        secondReplicaBlobs,
        Math.min(leaderFence, secondFence),
        !groups.hasReadSnapshotSender());
  }

  /** See {@link GroupReplicas#checkHistory}. */
  public final void checkHistory() throws InterruptedException {
    groups.checkHistory();
  }

  /**
   * Visits exactly those of {@code blobs} that the selected replicas reference, and returns the
   * lowest {@code minGeneration} of the snapshots that it has read.
   */
  abstract int visitReferenced(
      NavigableSet<BlobRef> blobs, GroupReplicas.Selection selection, Visitor visitor)
      throws InterruptedException;
}
