package dev.tessera.protocol.cluster;

import dev.tessera.rpc.NodeRef;
import java.util.List;

/**
 * A set of storage nodes that hold the same blobs.
 *
 * @param membershipVersion rises with each change of {@code replicas}, and with each lost store
 * @param writable whether gateways may add blobs
 * @param incomingIds the nodes that have joined since the volume last had three replicas. They have
 *     acknowledged no write, and so hold no blob alone. A node that has lost its store of the
 *     volume is incoming again, until its copy is complete
 * @param lostStoreIds those of {@code incomingIds} whose former store may have acknowledged writes.
 *     Empty before wire version 4
 */
public record Volume(
    int id,
    int membershipVersion,
    List<NodeRef> replicas,
    boolean writable,
    List<Integer> incomingIds,
    List<Integer> lostStoreIds) {
  private static final int TARGET_COUNT = 3;

  public Volume(int id, int membershipVersion, List<NodeRef> replicas, boolean writable) {
    this(id, membershipVersion, replicas, writable, List.of());
  }

  public Volume(
      int id,
      int membershipVersion,
      List<NodeRef> replicas,
      boolean writable,
      List<Integer> incomingIds) {
    this(id, membershipVersion, replicas, writable, incomingIds, List.of());
  }

  /**
   * Returns whether {@code node} must look up all references to the volume under this membership. A
   * lost store may have had the only copy of a blob, which no comparison of indexes would show.
   */
  public boolean requiresReferenceCheck(NodeRef node) {
    return !lostStoreIds.isEmpty() && listTarget().contains(node);
  }

  /** Returns the replicas that are dropped once the last three hold their blobs. */
  public List<NodeRef> listOutgoing() {
    return replicas.subList(0, Math.max(0, replicas.size() - TARGET_COUNT));
  }

  /** Returns the replicas that stay. */
  public List<NodeRef> listTarget() {
    return replicas.subList(listOutgoing().size(), replicas.size());
  }
}
