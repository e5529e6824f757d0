package dev.tessera.cli.admin;

import dev.tessera.node.NodeState;
import dev.tessera.node.RpcLoop;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.List;
import java.util.Optional;

/**
 * Asks nodes directly whether their disks are verified, which the coordinators may wait for too.
 */
final class WaitingNodes {
  private static final long DESCRIBE_TIMEOUT_MILLIS = 1_000;

  /** A node to ask. */
  record Contact(String name, Role role, String address) {}

  private WaitingNodes() {}

  /** Returns the advice for each of {@code contacts} that waits. */
  static List<String> describeWaits(RpcLoop loop, List<Contact> contacts) {
    return Futures.collectSuccesses(
            contacts.stream()
                .filter(node -> node.role() == Role.STORAGE || node.role() == Role.COORDINATOR)
                .map(node ->
                    loop.call(
                            node.address(),
                            NodeState.DESCRIBE,
                            Empty.INSTANCE,
                            DESCRIBE_TIMEOUT_MILLIS)
                        .thenApply(state -> describeWait(node, state, contacts)))
                .toList())
        .join()
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> describeWait(
      Contact node, NodeState state, List<Contact> contacts) {
    List<String> peerNames =
        state.awaitedAddresses().stream()
            .map(address ->
                contacts.stream()
                    .filter(peer -> peer.address().equals(address))
                    .map(Contact::name)
                    .findAny()
                    .orElse(address))
            .toList();
    return peerNames.isEmpty()
        ? Optional.empty()
        : Optional.of(NodeState.formatWait(node.name(), node.role(), peerNames));
  }
}
