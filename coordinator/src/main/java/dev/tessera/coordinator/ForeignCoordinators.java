package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds the coordinators of a copy of the state that could lead beside this Raft group. An address
 * has one process, so a group whose voters have most of the copy's coordinator addresses excludes
 * the group that wrote the copy. See journal/second-coordinator-group.md.
 */
final class ForeignCoordinators {
  private static final long TIMEOUT_MILLIS = 1_000;

  private final RpcClient client;
  private final NodeRef self;
  private final Supplier<List<NodeRef>> voters;

  ForeignCoordinators(RpcClient client, NodeRef self, Supplier<List<NodeRef>> voters) {
    this.client = client;
    this.self = self;
    this.voters = voters;
  }

  /** Returns the addresses in {@code map} that have no voter, or none if they cannot lead. */
  List<String> listAddresses(ClusterMap map) {
    List<String> voterAddresses = voters.get().stream().map(NodeRef::address).toList();
    Predicate<NodeInfo> isForeign = node -> !voterAddresses.contains(node.ref().address());
    List<String> foreignAddresses = selectAddresses(map, isForeign);
    // The other group may have removed the voters that were down.
    boolean canLead =
        2 * foreignAddresses.size() >= selectAddresses(map, _ -> true).size()
            || 2 * selectAddresses(map, isForeign.and(NodeInfo::live)).size()
                > selectAddresses(map, NodeInfo::live).size();
    return canLead ? foreignAddresses : List.of();
  }

  /** Returns those of {@code addresses} at which a coordinator responds. */
  CompletableFuture<List<String>> findRunningAddresses(List<String> addresses) {
    return Futures.collectSuccesses(
        addresses.stream()
            .map(address ->
                client
                    .call(address, InitialVoterDiscovery.DISCOVER, self, TIMEOUT_MILLIS)
                    .thenApply(_ -> address))
            .toList());
  }

  private static List<String> selectAddresses(ClusterMap map, Predicate<NodeInfo> filter) {
    return map.nodes().stream()
        .filter(node -> node.role() == NodeInfo.Role.COORDINATOR && !node.draining())
        .filter(filter)
        .map(node -> node.ref().address())
        .distinct()
        .sorted()
        .toList();
  }
}
