package dev.tessera.simulation;

import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the blob disks of all nodes have synced, and how long their commits take. */
final class BlobDisks {
  private static final long COMMIT_MILLIS = 2;
  private static final int REPLICA_COUNT = 3;

  /** The nodes that have synced a blob, and the replica that its writer has left out. */
  private record Copies(AttachedBlob attached, Set<Integer> nodeIds) {}

  private final Simulator simulator;
  private final Map<BlobRef, Copies> copiesByBlob = new HashMap<>();
  private long stallEndMillis;

  BlobDisks(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Stalls all disks now and then, for shorter and longer than a leader waits. */
  void injectStalls(long endMillis) {
    if (simulator.getMillis() < endMillis) {
      stallEndMillis =
          simulator.getMillis() + simulator.drawInt(1, simulator.drawBoolean(0.3) ? 1_500 : 300);
      simulator.scheduleWithin(500, 2_500, () -> injectStalls(endMillis));
    }
  }

  long computeCommitMillis() {
    return COMMIT_MILLIS + Math.max(0, stallEndMillis - simulator.getMillis());
  }

  /** {@code skippedNodeId} is 0 unless the writer has settled for two copies. */
  void recordSync(AttachedBlob attached, int nodeId, int skippedNodeId) {
    Copies copies =
        copiesByBlob.computeIfAbsent(attached.blob(), _ -> new Copies(attached, new HashSet<>()));
    copies.nodeIds().add(nodeId);
    if (skippedNodeId != 0) {
      copies.nodeIds().add(skippedNodeId);
    }
  }

  boolean isDurable(BlobRef blob, byte[] expected) {
    Copies copies = copiesByBlob.get(blob);
    return copies != null
        && copies.nodeIds().size() == REPLICA_COUNT
        && ByteBuffer.wrap(expected).equals(copies.attached().verifyData());
  }
}
