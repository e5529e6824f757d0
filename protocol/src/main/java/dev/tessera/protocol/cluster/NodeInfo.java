package dev.tessera.protocol.cluster;

import dev.tessera.rpc.NodeRef;

/**
 * A registered node.
 *
 * @param zone the failure domain
 * @param live whether the coordinator has had a recent heartbeat; a hint
 * @param draining whether the node is being decommissioned
 * @param abandoned whether it was decommissioned while it was down, and has not returned since. No
 *     volume then waits for its blobs
 */
public record NodeInfo(
    NodeRef ref,
    String name,
    Role role,
    String zone,
    String metricsUrl,
    boolean live,
    boolean draining,
    boolean abandoned) {
  public NodeInfo(
      NodeRef ref,
      String name,
      Role role,
      String zone,
      String metricsUrl,
      boolean live,
      boolean draining) {
    this(ref, name, role, zone, metricsUrl, live, draining, false);
  }

  /** Returns this node with {@code live} and the operator's decisions in {@code registered}. */
  public NodeInfo withState(boolean live, NodeInfo registered) {
    return new NodeInfo(
        ref,
        name,
        role,
        zone,
        metricsUrl,
        live,
        registered.draining,
        registered.abandoned && !live);
  }

  /** Returns this node after an operator has started or cancelled its decommissioning. */
  public NodeInfo withDraining(boolean draining) {
    return new NodeInfo(ref, name, role, zone, metricsUrl, live, draining, draining && !live);
  }

  /** The kinds of process. */
  public enum Role {
    GATEWAY,
    WITNESS,
    STORAGE,
    COORDINATOR
  }
}
