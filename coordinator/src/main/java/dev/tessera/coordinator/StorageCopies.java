package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Quorums;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads and updates the storage nodes' copies of the cluster state. */
final class StorageCopies {
  private static final long READ_TIMEOUT_MILLIS = 1_000;
  private static final long SAVE_TIMEOUT_MILLIS = 3_000;

  /**
   * One node's response.
   *
   * @param delta a snapshot if it is newer than the caller's state; version 0 for an empty disk
   */
  record Copy(String address, StateDelta delta) {}

  private final RpcClient client;

  StorageCopies(RpcClient client) {
    this.client = client;
  }

  /** Returns the nodes whose copies count toward a majority: group replicas, one per address. */
  static List<NodeRef> listMembers(ClusterState state) {
    Map<String, NodeRef> nodesByAddress = new TreeMap<>();
    state.map().groups().stream()
        .flatMap(group -> group.replicas().stream())
        .forEach(node -> nodesByAddress.put(node.address(), node));
    return List.copyOf(nodesByAddress.values());
  }

  /** Completes when a majority of the members has saved {@code state} or a later one. */
  CompletableFuture<Empty> saveOnMajority(ClusterState state) {
    List<NodeRef> members = listMembers(state);
    if (members.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    StateVersion version = StateVersion.of(state);
    return Quorums.callNodes(
            members,
            members.size() / 2 + 1,
            node ->
                client.call(
                    node.address(), CoordinatorRpc.SAVE_ON_STORAGE, version, SAVE_TIMEOUT_MILLIS))
        .exceptionally(_ -> {
          throw new RpcException(
              RpcException.Code.UNAVAILABLE,
              "No majority of storageCount=%d nodes has saved stateVersion=%d"
                  .formatted(members.size(), state.version()));
        });
  }

  /** Returns the copies of those {@code addresses} that respond. */
  CompletableFuture<List<Copy>> readCopies(List<String> addresses, ClusterState state) {
    StateVersion version = StateVersion.of(state);
    return Futures.collectSuccesses(
        addresses.stream()
            .map(address ->
                client
                    .call(address, CoordinatorRpc.SYNC_FROM_STORAGE, version, READ_TIMEOUT_MILLIS)
                    .thenApply(delta -> new Copy(address, delta)))
            .toList());
  }
}
