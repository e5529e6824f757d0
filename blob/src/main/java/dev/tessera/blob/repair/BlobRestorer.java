package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes this node's tombstones of referenced blobs that a replica still stores, so that {@link
 * CorruptionRepairer} copies them. If such a blob has been deleted since its reference was read,
 * that only delays its collection.
 */
public final class BlobRestorer {
  /**
   * The outcome for some blobs.
   *
   * @param deletedBlobs those that keep their tombstones
   * @param undecidedVolumeIds the volumes in which a blob was restored, or a live replica failed
   */
  public record Result(List<BlobRef> deletedBlobs, Set<Integer> undecidedVolumeIds) {}

  private static final Logger LOG = LoggerFactory.getLogger(BlobRestorer.class);

  private final Peers peers;
  private final BlobStore store;
  private final SyncSchedule schedule;

  BlobRestorer(Peers peers, BlobStore store, SyncSchedule schedule) {
    this.peers = peers;
    this.store = store;
    this.schedule = schedule;
  }

  /** Restores those of the referenced {@code blobs} that a live replica stores. Blocks. */
  public Result restoreBlobs(Collection<BlobRef> blobs) throws InterruptedException {
    Result result = new Result(new ArrayList<>(), new HashSet<>());
    Set<NodeRef> failedNodes = new HashSet<>();
    Map<Integer, List<BlobRef>> blobsByVolumeId =
        blobs.stream()
            .sorted(Comparator.comparing(BatchKey::of))
            .collect(Collectors.groupingBy(BlobRef::volumeId));
    for (var entry : blobsByVolumeId.entrySet()) {
      Volume volume = schedule.findVolume(entry.getKey());
      if (volume == null) {
        result.undecidedVolumeIds().add(entry.getKey());
        continue;
      }
      List<NodeRef> sources = new ArrayList<>(peers.listPeers(volume));
      sources.retainAll(peers.listLiveReplicas());
      Set<BlobRef> storedBlobs = findStoredBlobs(volume, sources, entry.getValue(), failedNodes);
      store.getCorruptRecords().restoreDeleted(List.copyOf(storedBlobs));
      entry.getValue().stream()
          .filter(blob -> !storedBlobs.contains(blob))
          .forEach(result.deletedBlobs()::add);
      if (!storedBlobs.isEmpty() || sources.stream().anyMatch(failedNodes::contains)) {
        result.undecidedVolumeIds().add(volume.id());
      }
    }
    return result;
  }

  /** Returns those of {@code blobs} that this node has not reclaimed, or that a source lists. */
  private Set<BlobRef> findStoredBlobs(
      Volume volume, List<NodeRef> sources, List<BlobRef> blobs, Set<NodeRef> failedNodes)
      throws InterruptedException {
    Set<BlobRef> storedBlobs = new HashSet<>();
    blobs.stream()
        .filter(blob -> store.getIndex().findLocation(blob) != null)
        .forEach(storedBlobs::add);
    for (NodeRef source : sources) {
      if (failedNodes.contains(source)) {
        continue;
      }
      try {
        PeerIndex peerIndex = new PeerIndex(peers, source, volume);
        for (BlobRef blob : blobs) {
          BatchSummary batch = peerIndex.readSummary(blob);
          if (!batch.isAbsent(blob.getSlot()) && !batch.isDeleted(blob.getSlot())) {
            storedBlobs.add(blob);
          }
        }
      } catch (RpcException failure) {
        LOG.debug("Cannot look up blobs at node={}: {}", source, failure.getMessage());
        failedNodes.add(source);
      }
    }
    return storedBlobs;
  }
}
