package dev.tessera.metadata.leader;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;

/** The procedures of replica changes. */
public final class ReplicaRpc {
  /**
   * To the leader: succeeds if the node is not a replica, and no earlier change can make it one.
   * Only a replica that answers the leader after this call can become a member again.
   */
  public static final RpcMethod<RemovalRequest, Empty> CONFIRM_REMOVAL =
      RpcMethod.of(64, "confirmRemoval", RemovalRequest.class, Empty.class);

  private ReplicaRpc() {}

  /** A node that still has a replica of {@code groupId}. */
  public record RemovalRequest(int groupId, NodeRef node) {}
}
