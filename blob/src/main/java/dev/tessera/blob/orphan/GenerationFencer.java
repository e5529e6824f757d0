package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.OrphanRpc.Generation;
import dev.tessera.blob.orphan.OrphanRpc.GenerationState;
import dev.tessera.blob.reference.BlockedSnapshots;
import dev.tessera.blob.reference.GroupReplicas;
import dev.tessera.rpc.NodeRef;
import java.util.Collection;
import java.util.List;

/**
 * Starts a new upload generation, and has the metadata groups reject new references to the older
 * ones, whose unreferenced blobs then are orphans. It runs on the live replica with the lowest ID;
 * two at once only waste work. Timing decides whether an upload is disturbed, never whether a
 * referenced blob survives.
 */
public record GenerationFencer(Peers peers, long graceMillis) {
  /** Runs a round if it is this node's turn. Blocks. */
  public void raiseFences() throws InterruptedException {
    List<NodeRef> nodes = peers.listLiveReplicas();
    if (nodes.isEmpty() || nodes.getFirst().id() != peers.self().id()) {
      return;
    }
    int generation =
        1
            + advanceGeneration(nodes, 0).stream()
                .mapToInt(GenerationState::generation)
                .max()
                .orElse(0);
    advanceGeneration(nodes, generation);
    // Uploads of older generations either finish in this time or take a lease.
    Thread.sleep(graceMillis);
    int lowestInUse =
        advanceGeneration(nodes, generation).stream()
            .mapToInt(GenerationState::lowestInUse)
            .min()
            .orElse(0);
    int minGeneration = Math.min(generation, lowestInUse);
    if (minGeneration > 0) {
      new GroupReplicas(peers, BlockedSnapshots.NONE).raiseFences(minGeneration);
    }
  }

  private Collection<GenerationState> advanceGeneration(List<NodeRef> nodes, int generation)
      throws InterruptedException {
    return peers
        .callEachNode(nodes, OrphanRpc.ADVANCE_GENERATION, _ -> new Generation(generation))
        .values();
  }
}
