package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairRpc.BlobOffer;
import dev.tessera.blob.repair.RepairRpc.OfferResult;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobLocation;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.ErasureTracker;
import dev.tessera.blob.store.SegmentChecker;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the volumes from which the map has removed this node, but no blob before each current
 * replica has confirmed a copy of it, or the metadata has shown that it is garbage. A replica
 * copies the others, so a wrong removal loses nothing. Its tombstone is left to {@link
 * TombstoneConflicts}.
 */
final class VolumeHandover {
  private static final int BATCHES_PER_PAGE = 256;

  /** Bounds the time for which an offer is handled. */
  private static final int MAX_COPY_BYTES_PER_OFFER = BlobRef.MAX_LENGTH;

  /** The pause after an unfinished handover is this many times its duration. */
  private static final int RETRY_DELAY_FACTOR = 10;

  private static final long MAX_RETRY_DELAY_MILLIS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(VolumeHandover.class);

  private final Peers peers;
  private final BlobStore store;
  private final SegmentChecker checker;
  private final BlobCopier copier;
  private final ErasureTracker erasure;
  private final TombstoneConflicts conflicts;
  private final Map<Integer, Long> retryMillisByVolumeId = new HashMap<>();

  /** The volumes with blobs that a replica lacks, which may be deleted ones without a tombstone. */
  private final Set<Integer> unsweptVolumeIds = new HashSet<>();

  private final Set<Integer> sweptVolumeIds = new HashSet<>();

  /** The volumes whose handover has started. Deletions can leave them with only tombstones. */
  private final Set<Integer> unfinishedVolumeIds = new HashSet<>();

  VolumeHandover(
      Peers peers,
      BlobStore store,
      SegmentChecker checker,
      BlobCopier copier,
      ErasureTracker erasure,
      TombstoneConflicts conflicts) {
    this.conflicts = conflicts;
    this.peers = peers;
    this.store = store;
    this.checker = checker;
    this.copier = copier;
    this.erasure = erasure;
  }

  /** Returns the removed volumes whose handover has not ended. Thread-safe. */
  List<VolumeReport> describeVolumes() {
    return store.getIndex().listVolumes().stream()
        .filter(state -> state.removed() && state.blobCount() > 0)
        .map(state -> new VolumeReport(state.id(), 0, state.liveBytes(), List.of(), 0, 0))
        .toList();
  }

  /** Makes one attempt for each removed volume that is due. Call it from one thread. */
  void handOverVolumes(VolumeSweeper sweeper) throws InterruptedException {
    ClusterMap map = peers.getMap();
    sweptVolumeIds.removeIf(id -> !store.getIndex().getVolume(id).removed());
    unfinishedVolumeIds.removeIf(id -> !store.getIndex().getVolume(id).removed());
    retryMillisByVolumeId.values().removeIf(retryMillis -> retryMillis <= peers.getMillis());
    for (Volume volume : map.volumes()) {
      VolumeState state = store.getIndex().getVolume(volume.id());
      if (state.removed()
          && (state.blobCount() != 0 || unfinishedVolumeIds.contains(volume.id()))
          && state.membershipVersion() == volume.membershipVersion()
          && !retryMillisByVolumeId.containsKey(volume.id())) {
        long startMillis = peers.getMillis();
        if (handOverVolume(volume, state)) {
          LOG.info("Discarded volume={}, whose blobs its current replicas have confirmed", state);
          sweptVolumeIds.remove(volume.id());
          unfinishedVolumeIds.remove(volume.id());
        } else {
          unfinishedVolumeIds.add(volume.id());
          long delayMillis = RETRY_DELAY_FACTOR * (peers.getMillis() - startMillis);
          retryMillisByVolumeId.put(
              volume.id(), peers.getMillis() + Math.min(delayMillis, MAX_RETRY_DELAY_MILLIS));
        }
      }
    }
    if (!unsweptVolumeIds.isEmpty()) {
      Set<Integer> volumeIds = Set.copyOf(unsweptVolumeIds);
      unsweptVolumeIds.clear();
      sweeper.deleteGarbage(volumeIds);
      sweptVolumeIds.addAll(volumeIds);
    }
  }

  /**
   * Returns whether all was discarded. A replica that fails does not keep blobs from the others.
   */
  private boolean handOverVolume(Volume volume, VolumeState state) throws InterruptedException {
    List<NodeRef> receivers = new ArrayList<>(volume.listTarget());
    boolean confirmed = true;
    BatchKey start = new BatchKey(volume.id(), 0, 0);
    while (!receivers.isEmpty()) {
      // A removed volume gains no blob, so its time cannot fall after this.
      long cleanMillis = erasure.computeCleanMillis(volume.id());
      List<BatchSummary> batches = store.getIndex().listBatches(start, BATCHES_PER_PAGE);
      if (batches.isEmpty()) {
        return confirmed && store.getIndex().resetEmptyVolume(state);
      }
      List<BlobRef> blobs = new ArrayList<>();
      batches.forEach(batch -> blobs.addAll(batch.listLiveBlobs()));
      blobs.removeAll(findUnreadableBlobs(blobs));
      Set<BlobRef> deletedBlobs = new HashSet<>();
      for (NodeRef receiver : List.copyOf(receivers)) {
        if (!blobs.isEmpty() && !confirmBlobs(receiver, volume, blobs, cleanMillis, deletedBlobs)) {
          receivers.remove(receiver);
          confirmed = false;
        }
      }
      conflicts.addBlobs(deletedBlobs);
      if (confirmed) {
        List<BatchKey> keys = batches.stream().map(BatchSummary::key).toList();
        store.getIndex().discardBatches(state, keys, deletedBlobs);
      }
      start = batches.getLast().key().getSuccessor();
    }
    return false;
  }

  /**
   * A record that is marked as corrupt is read again, because no repair clears the marks of a
   * removed volume, and a disk that goes offline fails the reads of intact records.
   */
  private Set<BlobRef> findUnreadableBlobs(List<BlobRef> blobs) {
    Set<BlobRef> unreadableBlobs =
        new HashSet<>(store.getCorruptRecords().findMissing(blobs).keySet());
    unreadableBlobs.removeIf(blob -> {
      BlobRange range = BlobRange.ofBlob(blob);
      return store.readRange(range, ByteBuffer.allocate(range.getEncodedLength()))
          == ReadStatus.FOUND;
    });
    return unreadableBlobs;
  }

  /**
   * Returns whether {@code receiver} has a copy or a tombstone of each of {@code blobs}, which are
   * in key order. Adds those with a tombstone to {@code deletedBlobs}.
   */
  private boolean confirmBlobs(
      NodeRef receiver,
      Volume volume,
      List<BlobRef> blobs,
      long cleanMillis,
      Set<BlobRef> deletedBlobs)
      throws InterruptedException {
    if (peers.client().getFailureDetector().isSuspected(receiver.address())) {
      return false;
    }
    try {
      boolean indexed = hasIndexed(receiver, volume, blobs, deletedBlobs);
      if (!indexed && !sweptVolumeIds.contains(volume.id())) {
        unsweptVolumeIds.add(volume.id());
        return false;
      }
      return offerBlobs(receiver, volume, blobs, cleanMillis, deletedBlobs);
    } catch (RpcException failure) {
      LOG.debug(
          "Cannot confirm volumeId={} at node={}: {}", volume.id(), receiver, failure.getMessage());
      return false;
    }
  }

  /**
   * Returns whether {@code receiver} has a record, intact or not, or a tombstone of each blob. Adds
   * those with a tombstone to {@code deletedBlobs}.
   */
  private boolean hasIndexed(
      NodeRef receiver, Volume volume, List<BlobRef> blobs, Set<BlobRef> deletedBlobs)
      throws InterruptedException {
    PeerIndex peerIndex = new PeerIndex(peers, receiver, volume);
    boolean indexed = true;
    for (BlobRef blob : blobs) {
      BatchSummary batch = peerIndex.readSummary(blob);
      indexed &= !batch.isAbsent(blob.getSlot());
      if (batch.isDeleted(blob.getSlot())) {
        deletedBlobs.add(blob);
      }
    }
    return indexed;
  }

  /**
   * Repeats an offer while {@code receiver} makes progress, and returns whether it lacks nothing
   * but blobs with a tombstone. Adds those to {@code deletedBlobs}.
   */
  private boolean offerBlobs(
      NodeRef receiver,
      Volume volume,
      List<BlobRef> blobs,
      long cleanMillis,
      Set<BlobRef> deletedBlobs)
      throws InterruptedException {
    BlobOffer offer =
        new BlobOffer(
            receiver.id(),
            peers.self(),
            volume.id(),
            volume.membershipVersion(),
            blobs,
            deletedBlobs.stream().filter(conflicts::isReferenced).toList(),
            peers.getMap().allowsWireVersion(ErasureState.WIRE_VERSION) ? cleanMillis : 0);
    int missingCount = Integer.MAX_VALUE;
    int previousCount;
    do {
      previousCount = missingCount;
      OfferResult result = peers.callNode(receiver, RepairRpc.OFFER_BLOBS, offer);
      missingCount = result.missingCount();
      deletedBlobs.addAll(result.deletedBlobs());
    } while (missingCount > 0 && missingCount < previousCount);
    return missingCount == 0;
  }

  /** Copies some of the offered blobs that this node lacks. Thread-safe, and blocks. */
  OfferResult acceptOffer(BlobOffer offer) {
    peers.checkReceiver(offer.nodeId());
    checkMembership(offer);
    store.getCorruptRecords().restoreDeleted(offer.referencedBlobs());
    List<BlobRef> copiedBlobs = new ArrayList<>();
    Map<BlobRef, BlobLocation> replacedLocations = new HashMap<>();
    long byteCount = 0;
    for (var entry : store.getCorruptRecords().findMissing(offer.blobs()).entrySet()) {
      byteCount += entry.getKey().length();
      if (byteCount > MAX_COPY_BYTES_PER_OFFER) {
        break;
      }
      copiedBlobs.add(entry.getKey());
      if (entry.getValue() != null) {
        replacedLocations.put(entry.getKey(), entry.getValue());
      }
    }
    if (!copiedBlobs.isEmpty()) {
      LOG.info(
          "Copying blobCount={} blobs of volumeId={} from its former replica={}",
          copiedBlobs.size(),
          offer.volumeId(),
          offer.sender());
      try (var _ = erasure.startCopy(offer.volumeId(), offer.cleanBeforeMillis())) {
        copier.copyBlobs(offer.sender(), copiedBlobs, replacedLocations);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new RpcException(
            RpcException.Code.UNAVAILABLE, "The copy of an offer was interrupted");
      }
    }
    List<BlobRef> unconfirmedBlobs =
        List.copyOf(
            store
                .getCorruptRecords()
                .findMissing(offer.blobs(), /* includesDeleted= */ true)
                .keySet());
    List<BlobRef> deletedBlobs = store.getCorruptRecords().findDeleted(unconfirmedBlobs);
    // If this node is removed after this check, its own handover lists the confirmed blobs.
    checkMembership(offer);
    return new OfferResult(unconfirmedBlobs.size() - deletedBlobs.size(), deletedBlobs);
  }

  private void checkMembership(BlobOffer offer) {
    VolumeState state = store.getIndex().getVolume(offer.volumeId());
    int unverifiedCount = checker.getUnverifiedCount();
    if (state.removed()
        || state.membershipVersion() != offer.membershipVersion()
        || unverifiedCount > 0) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "Cannot confirm blobs for membershipVersion=%d with volume=%s and unverifiedSegmentCount=%d"
              .formatted(offer.membershipVersion(), state, unverifiedCount));
    }
  }
}
