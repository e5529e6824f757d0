package dev.tessera.blob.reconcile;

import dev.tessera.blob.reconcile.BlobDecision.Copy;
import dev.tessera.blob.reconcile.BlobDecision.Facts;
import dev.tessera.blob.reconcile.BlobDecision.Referrer;
import dev.tessera.blob.reference.BucketLister;
import dev.tessera.blob.reference.BucketLookup;
import dev.tessera.blob.reference.ReferenceSource;
import dev.tessera.blob.reference.ReferenceSource.Evidence;
import dev.tessera.blob.repair.CopyFinder;
import dev.tessera.blob.store.BlobState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.RpcException;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects the facts about some blobs, and carries out each {@link BlobDecision}. No other class
 * deletes a blob for its lack of a reference. Thread-safe, and blocks.
 */
public record BlobResolver(LocalReplica replica, BucketLister bucketLister) {
  /**
   * The decisions that have been carried out.
   *
   * @param referencedBlobs the blobs that the current history references
   * @param hasFailedLookup see {@link BucketLookup#hasFailed}
   */
  public record Result(
      Map<BlobRef, BlobDecision> decisions, Set<BlobRef> referencedBlobs, boolean hasFailedLookup) {
    public List<BlobRef> listBlobs(BlobDecision decision) {
      return decisions.keySet().stream().filter(blob -> decisions.get(blob) == decision).toList();
    }
  }

  /**
   * Decides about {@code blobs}. If that throws {@link RpcException}, it has changed nothing.
   *
   * @param hasPeerTombstones whether a peer had a tombstone of each before {@code source} was
   *     opened
   */
  public Result resolveBlobs(
      ReferenceSource source, Collection<BlobRef> blobs, boolean hasPeerTombstones)
      throws InterruptedException {
    if (blobs.isEmpty()) {
      return new Result(Map.of(), Set.of(), false);
    }
    Set<Integer> syncedVolumeIds = replica.collectSyncedVolumeIds();
    // A deletion removes the reference first, so one that is found after the tombstone is revived.
    Map<BlobRef, BlobState> states = readStates(blobs);
    Evidence evidence = source.findReferences(blobs);
    Map<BlobRef, Long> bucketIds = evidence.bucketIdsByBlob();
    List<BlobRef> missingBlobs =
        states.keySet().stream()
            .filter(blob -> states.get(blob) != BlobState.STORED && bucketIds.containsKey(blob))
            .toList();
    BucketLookup buckets =
        BucketLookup.lookUpBuckets(
            bucketLister, missingBlobs.stream().map(bucketIds::get).toList());
    CopyFinder.Result copies =
        replica.findCopies(filterByState(missingBlobs, states, BlobState.TOMBSTONE));

    Map<BlobRef, BlobDecision> decisions = new LinkedHashMap<>();
    states.forEach((blob, state) ->
        decisions.put(
            blob,
            BlobDecision.decide(
                new Facts(
                    state,
                    getReferrer(blob, evidence, buckets),
                    hasPeerTombstones,
                    blob.generation() < evidence.fencedGeneration(),
                    evidence.isCurrent(),
                    syncedVolumeIds.contains(blob.volumeId()),
                    getCopy(blob, copies)))));
    Result result =
        new Result(
            decisions, evidence.isCurrent() ? bucketIds.keySet() : Set.of(), buckets.hasFailed());

    List<BlobRef> garbage = result.listBlobs(BlobDecision.DELETE);
    if (!garbage.isEmpty()) {
      source.checkHistory();
      replica.deleteBlobs(garbage);
    }
    List<BlobRef> fetchedBlobs = result.listBlobs(BlobDecision.FETCH);
    replica.fetchAbsentBlobs(filterByState(fetchedBlobs, states, BlobState.ABSENT));
    replica.fetchDeletedBlobs(filterByState(fetchedBlobs, states, BlobState.TOMBSTONE));
    replica.forgetBlobs(result.listBlobs(BlobDecision.FORGET));
    return result;
  }

  private Map<BlobRef, BlobState> readStates(Collection<BlobRef> blobs) {
    List<BlobRef> sortedBlobs = blobs.stream().sorted(BlobRef.NAME_ORDER).toList();
    Iterator<BlobState> iterator = replica.readStates(sortedBlobs).iterator();
    Map<BlobRef, BlobState> states = new LinkedHashMap<>();
    sortedBlobs.forEach(blob -> states.put(blob, iterator.next()));
    return states;
  }

  private static List<BlobRef> filterByState(
      List<BlobRef> blobs, Map<BlobRef, BlobState> states, BlobState state) {
    return blobs.stream().filter(blob -> states.get(blob) == state).toList();
  }

  private static Referrer getReferrer(BlobRef blob, Evidence evidence, BucketLookup buckets) {
    Long bucketId = evidence.bucketIdsByBlob().get(blob);
    if (bucketId == null) {
      return evidence.secondReplicaBlobs().contains(blob)
          ? Referrer.SECOND_REPLICA_ONLY
          : Referrer.NONE;
    }
    return buckets.unregisteredIds().contains(bucketId)
        ? Referrer.UNREGISTERED_BUCKET
        : Referrer.BUCKET;
  }

  private static Copy getCopy(BlobRef blob, CopyFinder.Result copies) {
    if (copies.storedBlobs().contains(blob)) {
      return Copy.FOUND;
    }
    return copies.undecidedVolumeIds().contains(blob.volumeId()) ? Copy.UNKNOWN : Copy.NONE;
  }
}
