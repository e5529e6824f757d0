package dev.tessera.protocol.metadata;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks several storage nodes for the status of their replicas. */
public final class GroupSurvey {
  private GroupSurvey() {}

  /**
   * Calls each address once, and returns the statuses from the nodes that responded within {@code
   * timeoutMillis}. The future does not fail.
   */
  public static CompletableFuture<List<GroupStatus>> describeGroups(
      RpcClient rpc, Stream<NodeRef> nodes, long timeoutMillis) {
    return describeGroupsByAddress(rpc, nodes, timeoutMillis)
        .thenApply(statuses -> statuses.values().stream().flatMap(List::stream).toList());
  }

  /** Like {@link #describeGroups}, with an entry for each address that responded, in call order. */
  public static CompletableFuture<Map<String, List<GroupStatus>>> describeGroupsByAddress(
      RpcClient rpc, Stream<NodeRef> nodes, long timeoutMillis) {
    return Futures.collectSuccesses(
            nodes
                .map(NodeRef::address)
                .distinct()
                .map(address ->
                    rpc.call(address, MetadataRpc.DESCRIBE_GROUPS, Empty.INSTANCE, timeoutMillis)
                        .thenApply(response -> Map.entry(address, response.groups())))
                .toList())
        .thenApply(responses -> {
          Map<String, List<GroupStatus>> statusesByAddress = new LinkedHashMap<>();
          responses.forEach(
              response -> statusesByAddress.put(response.getKey(), response.getValue()));
          return statusesByAddress;
        });
  }
}
