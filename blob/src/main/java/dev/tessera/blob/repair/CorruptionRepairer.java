package dev.tessera.blob.repair;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BlobLocation;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.CorruptRecords;
import dev.tessera.blob.store.LocatedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ListLostBlobs;
import dev.tessera.protocol.blob.BlobRpc.LostBlobPage;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces corrupt records with intact copies, and marks those that have none as lost. */
final class CorruptionRepairer {
  private static final int BATCHES_PER_PAGE = 1024;
  private static final long LOST_RETRY_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(CorruptionRepairer.class);

  private final Peers peers;
  private final BlobStore store;
  private final CorruptRecords records;
  private final TombstoneConflicts conflicts;
  private final SyncSchedule schedule;
  private final BlobCopier copier;
  private final DanglingReferences danglingReferences;
  private long nextLostRetryMillis = Long.MIN_VALUE;

  CorruptionRepairer(
      Peers peers,
      BlobStore store,
      TombstoneConflicts conflicts,
      SyncSchedule schedule,
      BlobCopier copier,
      DanglingReferences danglingReferences) {
    this.peers = peers;
    this.store = store;
    this.conflicts = conflicts;
    this.schedule = schedule;
    this.copier = copier;
    this.danglingReferences = danglingReferences;
    records = store.getCorruptRecords();
  }

  /** Makes one attempt for each corrupt record. Call it from one thread. */
  void repairBlobs() throws InterruptedException {
    boolean retriesLost = peers.getMillis() >= nextLostRetryMillis;
    if (records.countCorrupt() == (retriesLost ? 0 : records.countLost())) {
      return;
    }
    Set<NodeRef> unavailableNodes = new HashSet<>();
    List<CorruptRecords.Entry> page = records.listRecords(BatchKey.MIN, BATCHES_PER_PAGE);
    while (!page.isEmpty()) {
      Map<Integer, Map<BlobRef, BlobLocation>> locationsByVolume = new HashMap<>();
      for (CorruptRecords.Entry entry : page) {
        if (retriesLost || !entry.lost()) {
          locationsByVolume
              .computeIfAbsent(entry.blob().volumeId(), _ -> new HashMap<>())
              .put(entry.blob(), entry.location());
        }
      }
      for (var entry : locationsByVolume.entrySet()) {
        Volume volume = schedule.findVolume(entry.getKey());
        if (volume != null) {
          repairRecords(volume, entry.getValue(), unavailableNodes);
        }
      }
      page =
          records.listRecords(BatchKey.of(page.getLast().blob()).getSuccessor(), BATCHES_PER_PAGE);
    }
    store.getIndex().indexQueuedCommits();
    if (retriesLost) {
      nextLostRetryMillis = peers.getMillis() + LOST_RETRY_MILLIS;
    }
  }

  private void repairRecords(
      Volume volume, Map<BlobRef, BlobLocation> locations, Set<NodeRef> unavailableNodes)
      throws InterruptedException {
    List<NodeRef> liveNodes = peers.listLiveReplicas();
    // This node is a source too: its read error may have passed, or its file been restored.
    List<NodeRef> sources = new ArrayList<>(peers.listPeers(volume));
    sources.add(peers.self());
    sources.sort(
        Comparator.comparing((NodeRef node) -> !liveNodes.contains(node))
            .thenComparing(node -> !volume.listTarget().contains(node)));
    Set<BlobRef> deletedBlobs = new HashSet<>();
    for (NodeRef source : sources) {
      if (locations.isEmpty() || unavailableNodes.contains(source)) {
        continue;
      }
      try {
        BlobCopier.Result result =
            copier.copyBlobs(source, List.copyOf(locations.keySet()), locations);
        deletedBlobs.addAll(result.deletedBlobs);
        // A full node that is leaving needs no copy, and its corrupt records would block the move.
        if (volume.listOutgoing().contains(peers.self()) && volume.listTarget().contains(source)) {
          records.discardRecords(
              result.unstoredBlobs.stream()
                  .map(blob -> new LocatedBlob(blob, requireNonNull(locations.get(blob))))
                  .toList(),
              volume.membershipVersion());
        }
        Set<BlobRef> remainingBlobs = new HashSet<>(result.missingBlobs);
        remainingBlobs.addAll(result.deletedBlobs);
        locations.keySet().retainAll(remainingBlobs);
      } catch (RpcException failure) {
        LOG.debug("Cannot repair blobs from node={}: {}", source, failure.getMessage());
        unavailableNodes.add(source);
      }
    }
    deletedBlobs.retainAll(locations.keySet());
    conflicts.addBlobs(deletedBlobs);
    if (sources.stream().filter(liveNodes::contains).noneMatch(unavailableNodes::contains)) {
      // A blob with a peer's tombstone is lost only once a scan has found it referenced.
      deletedBlobs.removeIf(conflicts::isReferenced);
      locations.keySet().removeAll(deletedBlobs);
      records.markLost(
          locations.entrySet().stream()
              .map(entry -> new LocatedBlob(entry.getKey(), entry.getValue()))
              .toList());
    }
  }

  /** Serves one page of this node's lost blobs. Thread-safe. */
  LostBlobPage listLostBlobs(ListLostBlobs request) {
    BatchKey start =
        request.after() == null ? BatchKey.MIN : BatchKey.of(request.after()).getSuccessor();
    List<CorruptRecords.Entry> page = records.listRecords(start, BATCHES_PER_PAGE);
    List<BlobRef> danglingBlobs = danglingReferences.listLostBlobs(start, BATCHES_PER_PAGE);
    Comparator<BlobRef> batchOrder = Comparator.comparing(BatchKey::of);
    // Each list is complete up to its last batch, so the page ends with the earlier of the two.
    BlobRef last =
        Stream.of(page.stream().map(CorruptRecords.Entry::blob).toList(), danglingBlobs)
            .filter(blobs -> !blobs.isEmpty())
            .map(List::getLast)
            .min(batchOrder)
            .orElse(null);
    return new LostBlobPage(
        Stream.concat(
                page.stream().filter(CorruptRecords.Entry::lost).map(CorruptRecords.Entry::blob),
                danglingBlobs.stream())
            .filter(blob -> batchOrder.compare(blob, requireNonNull(last)) <= 0)
            .toList(),
        last);
  }
}
