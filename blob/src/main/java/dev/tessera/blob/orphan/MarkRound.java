package dev.tessera.blob.orphan;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.OrphanRpc.MarkRequest;
import dev.tessera.blob.orphan.OrphanRpc.SweepRequest;
import dev.tessera.blob.orphan.OrphanRpc.SweptVolume;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Sends each reference of one round to the replicas of its volume. A node that misses a request
 * leaves the round and sweeps nothing. Blocks.
 */
final class MarkRound {
  private static final int MAX_BUFFERED_HASHES = 1 << 19;

  private final Peers peers;
  private final long roundId = new SecureRandom().nextLong();
  private final int minGeneration;
  private final Map<Integer, Volume> volumes = new HashMap<>();
  private final Map<NodeRef, LongStream.Builder> hashesByNode = new HashMap<>();
  private final Map<NodeRef, List<BlobRef>> checkedBlobsByNode = new HashMap<>();
  private int bufferedCount;
  private int sequence;

  MarkRound(Peers peers, Collection<NodeRef> nodes, int minGeneration) {
    this.peers = peers;
    this.minGeneration = minGeneration;
    peers.getMap().volumes().forEach(volume -> volumes.put(volume.id(), volume));
    nodes.forEach(node -> hashesByNode.put(node, LongStream.builder()));
  }

  /** With {@code checksCopies}, a replica also reports each of {@code blobs} that it lacks. */
  void markBlobs(List<BlobRef> blobs, boolean checksCopies) throws InterruptedException {
    for (BlobRef blob : blobs) {
      Volume volume = volumes.get(blob.volumeId());
      if (volume == null || blob.generation() >= minGeneration) {
        continue;
      }
      for (NodeRef node : volume.replicas()) {
        LongStream.Builder hashes = hashesByNode.get(node);
        if (hashes != null) {
          hashes.add(blob.computeHash(roundId));
          bufferedCount++;
        }
      }
      if (checksCopies) {
        // One lookup finds a blob that all replicas lack. The replica changes from round to round.
        NodeRef checker =
            volume.replicas().get(Math.floorMod(roundId + volume.id(), volume.replicas().size()));
        checkedBlobsByNode.computeIfAbsent(checker, _ -> new ArrayList<>()).add(blob);
        bufferedCount += Math.ceilDiv(BlobRef.ENCODED_BYTES, Long.BYTES);
      }
      if (bufferedCount >= MAX_BUFFERED_HASHES) {
        sendMarks();
      }
    }
  }

  /** Sends the buffered marks. A node that restarts after this sweeps nothing. */
  void sendMarks() throws InterruptedException {
    Set<NodeRef> acknowledged =
        peers
            .callEachNode(
                hashesByNode.keySet(),
                OrphanRpc.MARK_BLOBS,
                node ->
                    new MarkRequest(
                        node.id(),
                        roundId,
                        sequence,
                        requireNonNull(hashesByNode.get(node)).build().toArray(),
                        checkedBlobsByNode.getOrDefault(node, List.of())))
            .keySet();
    hashesByNode.clear();
    checkedBlobsByNode.clear();
    acknowledged.forEach(node -> hashesByNode.put(node, LongStream.builder()));
    bufferedCount = 0;
    sequence++;
  }

  /** Starts the sweep. All references must have been marked and sent. */
  void sweepNodes() throws InterruptedException {
    Map<NodeRef, List<SweptVolume>> volumesByNode = new HashMap<>();
    for (Volume volume : volumes.values()) {
      SweptVolume swept =
          new SweptVolume(volume.id(), hashesByNode.keySet().containsAll(volume.replicas()));
      volume
          .replicas()
          .forEach(node -> volumesByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(swept));
    }
    peers.callEachNode(
        hashesByNode.keySet(),
        OrphanRpc.SWEEP_BLOBS,
        node ->
            new SweepRequest(
                node.id(),
                roundId,
                sequence,
                minGeneration,
                volumesByNode.getOrDefault(node, List.of())));
  }
}
