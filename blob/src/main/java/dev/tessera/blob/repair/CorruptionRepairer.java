package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobLocation;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.LocatedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces the records that a read or the scrubber found corrupt with copies from peers. */
final class CorruptionRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(CorruptionRepairer.class);

  private final Peers peers;
  private final BlobStore store;
  private final SyncSchedule schedule;
  private final BlobCopier copier;

  CorruptionRepairer(Peers peers, BlobStore store, SyncSchedule schedule, BlobCopier copier) {
    this.peers = peers;
    this.store = store;
    this.schedule = schedule;
    this.copier = copier;
  }

  void repairBlobs() throws InterruptedException {
    Map<Integer, List<LocatedBlob>> recordsByVolume =
        store.getCorruptBlobs().stream()
            .collect(Collectors.groupingBy(record -> record.blob().volumeId()));
    Set<NodeRef> unavailablePeers = new HashSet<>();
    for (Map.Entry<Integer, List<LocatedBlob>> entry : recordsByVolume.entrySet()) {
      List<LocatedBlob> records = entry.getValue();
      Volume volume = schedule.findVolume(entry.getKey());
      for (NodeRef peer : volume == null ? List.<NodeRef>of() : peers.listPeers(volume)) {
        records = removeRepaired(records);
        if (!unavailablePeers.contains(peer) && !copyRecords(peer, records)) {
          unavailablePeers.add(peer);
        }
      }
      removeRepaired(records);
    }
  }

  /** Returns whether {@code peer} answered. */
  private boolean copyRecords(NodeRef peer, List<LocatedBlob> records) throws InterruptedException {
    Map<BlobRef, BlobLocation> locations = new HashMap<>();
    records.forEach(record -> locations.put(record.blob(), record.location()));
    try {
      copier.copyBlobs(peer, List.copyOf(locations.keySet()), locations);
      return true;
    } catch (RpcException failure) {
      LOG.debug("Cannot repair blobs from peer={}: {}", peer, failure.getMessage());
      return false;
    }
  }

  /** Forgets the records to which the index no longer points, and returns the others. */
  private List<LocatedBlob> removeRepaired(List<LocatedBlob> records) {
    List<LocatedBlob> remaining = new ArrayList<>();
    for (LocatedBlob record : records) {
      if (record.location().equals(store.getIndex().findLocation(record.blob()))) {
        remaining.add(record);
      } else {
        store.getCorruptBlobs().remove(record);
      }
    }
    return remaining;
  }
}
