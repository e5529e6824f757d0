package dev.tessera.blob.repair;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairRpc.ListBatches;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Looks up blobs, in key order, in a replica's index of one volume. Blocks. */
final class PeerIndex {
  private final Peers peers;
  private final NodeRef peer;
  private final Volume volume;
  private final NavigableMap<BatchKey, BatchSummary> page = new TreeMap<>();
  private boolean isExhausted;

  PeerIndex(Peers peers, NodeRef peer, Volume volume) {
    this.peers = peers;
    this.peer = peer;
    this.volume = volume;
  }

  /** Returns the batch of {@code blob}, which must not precede that of an earlier call. */
  BatchSummary readSummary(BlobRef blob) throws InterruptedException {
    BatchKey key = BatchKey.of(blob);
    if (!isExhausted && page.ceilingKey(key) == null) {
      page.clear();
      ListBatches request = new ListBatches(peer.id(), volume.membershipVersion(), key, null);
      peers
          .callNode(peer, RepairRpc.LIST_BATCHES, request)
          .batches()
          .forEach(batch -> page.put(batch.key(), batch));
      isExhausted = page.isEmpty();
    }
    return page.getOrDefault(key, new BatchSummary(key, 0, new int[0]));
  }
}
