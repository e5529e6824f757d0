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

/** Finds the bytes of blobs that have a tombstone on this node. */
public final class CopyFinder {
  /**
   * The outcome for some blobs.
   *
   * @param storedBlobs those that a live replica stores, or this node has not reclaimed
   * @param undecidedVolumeIds the volumes in which a live replica did not respond
   */
  public record Result(Set<BlobRef> storedBlobs, Set<Integer> undecidedVolumeIds) {}

  private static final Logger LOG = LoggerFactory.getLogger(CopyFinder.class);

  private final Peers peers;
  private final BlobStore store;
  private final SyncSchedule schedule;

  CopyFinder(Peers peers, BlobStore store, SyncSchedule schedule) {
    this.peers = peers;
    this.store = store;
    this.schedule = schedule;
  }

  /** Asks the live replicas about {@code blobs}. Thread-safe, and blocks. */
  public Result findCopies(Collection<BlobRef> blobs) throws InterruptedException {
    Result result = new Result(new HashSet<>(), new HashSet<>());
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
      result.storedBlobs().addAll(findStoredBlobs(volume, sources, entry.getValue(), failedNodes));
      if (sources.stream().anyMatch(failedNodes::contains)) {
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
