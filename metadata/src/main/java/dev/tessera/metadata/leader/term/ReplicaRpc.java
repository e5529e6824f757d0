package dev.tessera.metadata.leader.term;

import dev.tessera.metadata.state.MoveState;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;

/** The procedures between a leader and its replicas. */
public final class ReplicaRpc {
  /**
   * To the leader: succeeds if the node is not a replica, and no earlier change can make it one.
   * Only a replica that responds to the leader after this call can become a member again.
   */
  public static final RpcMethod<RemovalRequest, Empty> CONFIRM_REMOVAL =
      RpcMethod.of(64, "confirmRemoval", RemovalRequest.class, Empty.class);

  /** From the leader to each replica. */
  public static final RpcMethod<Empty, ClockReading> READ_WALL_CLOCK =
      RpcMethod.of(69, "readWallClock", Empty.class, ClockReading.class);

  /** From the leader to each voter, after the end of a move's segment has committed. */
  public static final RpcMethod<DigestRequest, SegmentDigest> READ_SEGMENT_DIGEST =
      RpcMethod.of(160, "readSegmentDigest", DigestRequest.class, SegmentDigest.class);

  private ReplicaRpc() {}

  /** A segment of the move {@code id}, on the source's replica of {@code nodeId}. */
  public record DigestRequest(int nodeId, MoveState.MoveId id, int segmentIndex) {}

  /** The SHA-256 of a replica's segment, and whether that replica is an unverified copy. */
  public record SegmentDigest(byte[] digest, boolean isUnverifiedCopy) {}

  /** A node's wall clock. */
  public record ClockReading(long millis) {}

  /**
   * A node that still has a replica of {@code groupId}.
   *
   * @param ignoresPlacement whether that replica cannot catch up, so that the placement may name
   *     the node; false before wire version 3
   */
  public record RemovalRequest(int groupId, NodeRef node, boolean ignoresPlacement) {}
}
