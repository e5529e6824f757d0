package dev.tessera.protocol.cluster;

import dev.tessera.rpc.NodeRef;

/**
 * A registered node.
 *
 * @param zone the failure domain
 * @param live whether the coordinator has had a recent heartbeat; a hint
 * @param draining whether the node is being decommissioned
 */
public record NodeInfo(
    NodeRef ref,
    String name,
    Role role,
    String zone,
    String metricsUrl,
    boolean live,
    boolean draining) {
  public NodeInfo withState(boolean live, boolean draining) {
    return new NodeInfo(ref, name, role, zone, metricsUrl, live, draining);
  }

  /** The kinds of process. */
  public enum Role {
    GATEWAY,
    WITNESS,
    STORAGE,
    COORDINATOR
  }
}
