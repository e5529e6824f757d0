package dev.tessera.protocol.cluster;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;

/**
 * A registered node.
 *
 * @param zone the failure domain
 * @param live whether the coordinator has had a recent heartbeat; a hint
 * @param draining whether the node is being decommissioned
 * @param abandoned whether it was decommissioned while it was down, and has not returned since. No
 *     volume then waits for its blobs
 * @param maxWireVersion the newest wire format version that its release supports; 0 for 0.1.0
 * @param slow whether its machine is much slower than those of similar nodes, so that it should get
 *     no work that another node can do; false before wire version 4
 */
public record NodeInfo(
    NodeRef ref,
    String name,
    Role role,
    String zone,
    String metricsUrl,
    boolean live,
    boolean draining,
    boolean abandoned,
    int maxWireVersion,
    boolean slow) {
  public NodeInfo(
      NodeRef ref,
      String name,
      Role role,
      String zone,
      String metricsUrl,
      boolean live,
      boolean draining,
      boolean abandoned,
      int maxWireVersion) {
    this(ref, name, role, zone, metricsUrl, live, draining, abandoned, maxWireVersion, false);
  }

  public NodeInfo(
      NodeRef ref,
      String name,
      Role role,
      String zone,
      String metricsUrl,
      boolean live,
      boolean draining) {
    this(ref, name, role, zone, metricsUrl, live, draining, false, WireVersions.SUPPORTED.max());
  }

  /** Returns this node with {@code live} and the decisions in {@code registered}. */
  public NodeInfo withState(boolean live, NodeInfo registered) {
    return new NodeInfo(
        ref,
        name,
        role,
        zone,
        metricsUrl,
        live,
        registered.draining,
        registered.abandoned && !live,
        maxWireVersion,
        registered.slow && live && !registered.draining);
  }

  /** Returns this node after an operator has started or cancelled its decommissioning. */
  public NodeInfo withDraining(boolean draining) {
    return new NodeInfo(
        ref, name, role, zone, metricsUrl, live, draining, draining && !live, maxWireVersion, slow);
  }

  public NodeInfo withSlow(boolean slow) {
    return new NodeInfo(
        ref, name, role, zone, metricsUrl, live, draining, abandoned, maxWireVersion, slow);
  }

  /** The kinds of process. */
  public enum Role {
    GATEWAY,
    WITNESS,
    STORAGE,
    COORDINATOR
  }
}
