package dev.tessera.blob.repair;

import static java.util.Objects.requireNonNullElse;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairRpc.BatchPage;
import dev.tessera.blob.repair.RepairRpc.ListBatches;
import dev.tessera.blob.repair.SyncSchedule.Outcome;
import dev.tessera.blob.repair.SyncSchedule.Pass;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.DigestPage;
import dev.tessera.blob.store.ErasureTracker;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a peer's index of a volume into this node's: copies the blobs that are absent here, and
 * adopts the peer's tombstones, so that a replica which missed a deletion does not spread garbage.
 * A deleted blob is copied only while both nodes retain it for a download. The tombstone of a blob
 * that this node stores is left to {@link TombstoneConflicts}. The peer omits the buckets in which
 * both have the same live blobs.
 */
final class VolumeSynchronizer {
  private static final int BATCHES_PER_PAGE = 1024;
  private static final int DIGESTS_PER_PAGE = 512;
  private static final Logger LOG = LoggerFactory.getLogger(VolumeSynchronizer.class);

  private final Peers peers;
  private final BlobIndex index;
  private final Leases leases;
  private final BlobCopier copier;
  private final ErasureTracker erasure;
  private final TombstoneConflicts conflicts;
  private final Counter listedCounter;

  /** The membership versions whose fence is durable, so that only a pass's first page syncs. */
  private final Map<Integer, Integer> durableVersionsByVolumeId = new ConcurrentHashMap<>();

  VolumeSynchronizer(
      Peers peers,
      BlobIndex index,
      Leases leases,
      BlobCopier copier,
      ErasureTracker erasure,
      TombstoneConflicts conflicts,
      MeterRegistry metrics) {
    this.peers = peers;
    this.index = index;
    this.leases = leases;
    this.copier = copier;
    this.erasure = erasure;
    this.conflicts = conflicts;
    listedCounter = metrics.counter("tessera.blob.listed.rows");
  }

  /** Serves a peer's pass. After this, no write under an older membership is acknowledged here. */
  BatchPage listBatches(ListBatches request) {
    peers.checkReceiver(request.nodeId());
    int volumeId = request.start().volumeId();
    if (request.membershipVersion() > durableVersionsByVolumeId.getOrDefault(volumeId, 0)) {
      index.fenceVolume(volumeId, request.membershipVersion(), false);
      index.syncUpdates();
      durableVersionsByVolumeId.merge(volumeId, request.membershipVersion(), Math::max);
    }
    long cleanMillis = erasure.computeCleanMillis(volumeId);
    List<BatchSummary> batches =
        index
            .getDigests()
            .listDifferingBatches(
                request.start(),
                requireNonNullElse(request.digests(), DigestPage.EMPTY),
                leases::isRetained,
                BATCHES_PER_PAGE);
    listedCounter.increment(batches.size());
    // This check follows the scan, because under a newer membership rows may have been discarded.
    int knownVersion = index.getVolume(volumeId).membershipVersion();
    if (knownVersion > request.membershipVersion()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "volumeId=%d has membershipVersion=%d, above %d"
              .formatted(volumeId, knownVersion, request.membershipVersion()));
    }
    List<BlobRef> retainedBlobs = new ArrayList<>();
    batches.stream()
        .filter(batch -> batch.deletedSlots() != 0 && leases.isRetained(batch.key()))
        .forEach(batch -> retainedBlobs.addAll(index.listDeferredBlobs(batch.key())));
    // The time may have risen or fallen during the scan. Only wire version 4 sends digests.
    cleanMillis = Math.min(cleanMillis, erasure.computeCleanMillis(volumeId));
    return new BatchPage(batches, retainedBlobs, request.digests() == null ? 0 : cleanMillis);
  }

  Outcome runPass(Pass pass) throws InterruptedException {
    boolean complete = true;
    BatchKey start = new BatchKey(pass.volume().id(), pass.fromGeneration(), 0);
    try {
      while (start != null) {
        DigestPage digests =
            peers.getMap().allowsWireVersion(WireVersions.VERSION_4)
                ? index.getDigests().listDigests(start, DIGESTS_PER_PAGE)
                : null;
        ListBatches request =
            new ListBatches(pass.peer().id(), pass.volume().membershipVersion(), start, digests);
        BatchPage page = peers.callNode(pass.peer(), RepairRpc.LIST_BATCHES, request);
        complete &= mergeBatches(pass, page);
        copyRetainedBlobs(pass.peer(), page.retainedBlobs());
        start = requireNonNullElse(digests, DigestPage.EMPTY).findNextStart(page.batches());
      }
      return complete ? Outcome.COMPLETE : Outcome.INCOMPLETE;
    } catch (RpcException failure) {
      LOG.debug("Cannot finish {}: {}", pass, failure.getMessage());
      return Outcome.PEER_UNAVAILABLE;
    }
  }

  /** The result is ignored, because a deleted blob must not keep a volume degraded. */
  private void copyRetainedBlobs(NodeRef peer, List<BlobRef> blobs) throws InterruptedException {
    copier.copyBlobs(
        peer,
        blobs.stream()
            .filter(
                blob -> leases.isRetained(BatchKey.of(blob)) && index.findLocation(blob) == null)
            .toList(),
        Map.of());
  }

  private boolean mergeBatches(Pass pass, BatchPage page) throws InterruptedException {
    List<BatchSummary> batches = page.batches();
    Map<BatchKey, Long> newTombstones = new HashMap<>();
    List<BlobRef> absentBlobs = new ArrayList<>();
    Iterator<BatchSummary> localBatches =
        index.readSummaries(batches.stream().map(BatchSummary::key).toList()).iterator();
    for (BatchSummary remote : batches) {
      BatchSummary local = localBatches.next();
      if ((remote.deletedSlots() & ~local.deletedSlots()) != 0) {
        newTombstones.put(remote.key(), remote.deletedSlots());
      }
      remote.listLiveBlobs().stream()
          .filter(blob -> local.isAbsent(blob.getSlot()))
          .forEach(absentBlobs::add);
    }
    index.deleteAbsentSlots(newTombstones).forEach(conflicts::addSlots);
    if (absentBlobs.isEmpty()) {
      return true;
    }
    try (var _ = erasure.startCopy(pass.volume().id(), page.cleanBeforeMillis())) {
      return copier.copyBlobs(pass.peer(), absentBlobs, Map.of()).isComplete();
    }
  }
}
