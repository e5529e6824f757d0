package dev.tessera.blob.orphan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.OrphanRpc.Generation;
import dev.tessera.blob.orphan.OrphanRpc.GenerationState;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest upload generation that this node has heard of. It is a counter that only {@link
 * GenerationFencer} increments; gateways learn it from the results of writes, so they need neither
 * a clock nor a coordinator. Thread-safe.
 */
public final class UploadGeneration {
  private static final Logger LOG = LoggerFactory.getLogger(UploadGeneration.class);

  private final IntFunction<CompletableFuture<?>> storeGeneration;
  private final Leases leases;
  private final AtomicInteger current = new AtomicInteger();
  private final AtomicInteger stored = new AtomicInteger();

  /** {@code storeGeneration} makes a generation durable, and does not block. */
  public UploadGeneration(IntFunction<CompletableFuture<?>> storeGeneration, Leases leases) {
    this.storeGeneration = storeGeneration;
    this.leases = leases;
  }

  public int getCurrent() {
    return current.get();
  }

  /** Raises the generation in memory, and returns the result. */
  public int advanceTo(int generation) {
    int known = current.get();
    return generation <= known ? known : current.accumulateAndGet(generation, Math::max);
  }

  /** Raises the generation. The result completes when that is durable. */
  public CompletableFuture<GenerationState> persistGeneration(int generation) {
    int highest = advanceTo(generation);
    CompletableFuture<?> write =
        highest > stored.get() ? storeGeneration.apply(highest) : completedFuture(highest);
    return write.thenApply(_ -> {
      stored.accumulateAndGet(highest, Math::max);
      return new GenerationState(highest, leases.getLowestUploadGeneration());
    });
  }

  /** Exchanges generations with a neighbor, so that a new or restarted node catches up. */
  public void gossipGeneration(Peers peers) throws InterruptedException {
    List<NodeRef> nodes = selectNeighbors(peers.listLiveReplicas(), peers.self().id());
    if (!nodes.isEmpty()) {
      NodeRef node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
      try {
        var _ =
            persistGeneration(
                peers
                    .callNode(node, OrphanRpc.ADVANCE_GENERATION, new Generation(getCurrent()))
                    .generation());
      } catch (RpcException failure) {
        LOG.debug("Cannot exchange generations with node={}: {}", node, failure.getMessage());
      }
    }
  }

  /**
   * Returns the nodes that follow {@code selfId} at the distances 1, 2, 4 and so on. A generation
   * spreads over these in a logarithmic number of rounds, and their connections stay open.
   *
   * @param nodes in the order of IDs
   */
  static List<NodeRef> selectNeighbors(List<NodeRef> nodes, int selfId) {
    int nextIndex = (int) nodes.stream().filter(node -> node.id() <= selfId).count();
    List<NodeRef> neighbors = new ArrayList<>();
    for (int distance = 1; distance <= nodes.size(); distance *= 2) {
      NodeRef node = nodes.get((nextIndex + distance - 1) % nodes.size());
      if (node.id() != selfId || nodes.size() == 1) {
        neighbors.add(node);
      }
    }
    return neighbors;
  }
}
