package dev.tessera.blob.orphan;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import java.util.List;

/** The procedures between the orphan collector and the storage nodes. */
public final class OrphanRpc {
  /** Raises the node's upload generation durably, and returns its state. */
  public static final RpcMethod<Generation, GenerationState> ADVANCE_GENERATION =
      RpcMethod.of(85, "advanceGeneration", Generation.class, GenerationState.class);

  public static final RpcMethod<MarkRequest, Empty> MARK_BLOBS =
      RpcMethod.of(86, "markBlobs", MarkRequest.class, Empty.class).onBulkLane();

  /** Starts deleting the unmarked blobs, and returns without waiting for that. */
  public static final RpcMethod<SweepRequest, Empty> SWEEP_BLOBS =
      RpcMethod.of(87, "sweepBlobs", SweepRequest.class, Empty.class).onBulkLane();

  private OrphanRpc() {}

  /** An upload generation. */
  public record Generation(int value) {}

  /** A node's generation, and the lowest one that an upload has leased there. */
  public record GenerationState(int generation, int lowestInUse) {}

  /**
   * Referenced blobs.
   *
   * @param nodeId the receiver. A node that has taken over another's address must reject that
   *     node's requests, or they would replace its own marks
   * @param sequence counts the requests of a round to one node; 0 starts the round
   * @param hashes {@link BlobRef#computeHash} of each blob, with {@code roundId} as the seed
   * @param checkedBlobs those of the blobs that the node looks up, to find any that no index has
   */
  public record MarkRequest(
      int nodeId, long roundId, int sequence, long[] hashes, List<BlobRef> checkedBlobs) {}

  /**
   * Ends a round.
   *
   * @param sequence the number of marking requests, all of which the node must have received
   * @param minGeneration no group accepts a new reference to a blob below it
   */
  public record SweepRequest(
      int nodeId, long roundId, int sequence, int minGeneration, List<SweptVolume> volumes) {}

  /**
   * A volume all of whose references were sent to the node.
   *
   * @param purgeTombstones whether all replicas sweep it, so that none still needs the tombstones
   */
  public record SweptVolume(int id, boolean purgeTombstones) {}
}
