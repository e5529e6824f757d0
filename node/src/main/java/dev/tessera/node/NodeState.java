package dev.tessera.node;

import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import java.util.List;

/**
 * A node's response to {@link #DESCRIBE}.
 *
 * @param ready the result of its readiness probe
 * @param mapVersion the version of its copy of the cluster map
 * @param awaitedAddresses the peers that have yet to confirm that its disk is current
 * @param keyFingerprints the cluster keys that it has loaded
 */
public record NodeState(
    boolean ready, long mapVersion, List<String> awaitedAddresses, List<String> keyFingerprints) {
  public static final RpcMethod<Empty, NodeState> DESCRIBE =
      RpcMethod.of(140, "describeNode", Empty.class, NodeState.class);

  /** What a node logs when it exits to take a new ID. */
  public static final String RETIREMENT_ADVICE = "Start the node again, and it rejoins empty.";

  /** Returns the advice for the node {@code name}, which waits for {@code peerNames}. */
  public static String formatWait(String name, Role role, List<String> peerNames) {
    return "%s waits for confirmation that its disk is current. Start %s, or %s. If it still waits and a peer is lost for good, create the file '%s' in its data-dir; if that directory is an old copy, this loses the later writes, and a peer that has them rejoins empty when it starts."
        .formatted(
            name,
            String.join(" and ", peerNames),
            role == Role.COORDINATOR ? "two storage nodes" : "a majority of the coordinators",
            NodeIdentity.ACCEPTANCE_FILE_NAME);
  }
}
