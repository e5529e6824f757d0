package dev.tessera.blob.orphan;

import dev.tessera.rpc.RpcMethod;

/** The procedure that spreads upload generations. Release 0.2.0 also used the IDs 86 and 87. */
public final class OrphanRpc {
  /** Raises the node's upload generation durably, and returns its state. */
  public static final RpcMethod<Generation, GenerationState> ADVANCE_GENERATION =
      RpcMethod.of(85, "advanceGeneration", Generation.class, GenerationState.class);

  private OrphanRpc() {}

  /** An upload generation. */
  public record Generation(int value) {}

  /** A node's generation, and the lowest one that an upload has leased there. */
  public record GenerationState(int generation, int lowestInUse) {}
}
