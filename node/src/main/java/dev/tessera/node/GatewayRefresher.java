package dev.tessera.node;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GatewayRpc;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes a change of the cluster state take effect on all gateways, sooner than their heartbeats.
 */
public final class GatewayRefresher {
  private static final long CALL_TIMEOUT_MILLIS = 3_000;

  private GatewayRefresher() {}

  /**
   * Completes when every gateway in {@code map} has fetched the state, or else when the lease of an
   * older state has expired, without which a gateway serves nothing.
   *
   * @param awaitPropagation completes when no such lease can be renewed
   */
  public static CompletableFuture<?> refreshGateways(
      RpcLoop loop, ClusterMap map, Supplier<CompletableFuture<?>> awaitPropagation) {
    List<CompletableFuture<Empty>> calls =
        listGateways(map).stream()
            .map(gateway ->
                loop.call(
                    gateway.ref().address(),
                    GatewayRpc.REFRESH_STATE,
                    Empty.INSTANCE,
                    CALL_TIMEOUT_MILLIS))
            .toList();
    return Futures.collectSuccesses(calls)
        .thenCompose(responses ->
            responses.size() == calls.size()
                ? CompletableFuture.completedFuture(Empty.INSTANCE)
                : awaitPropagation.get().thenCompose(_ -> awaitLeaseExpiry(loop)));
  }

  public static List<NodeInfo> listGateways(ClusterMap map) {
    return map.nodes().stream().filter(node -> node.role() == NodeInfo.Role.GATEWAY).toList();
  }

  private static CompletableFuture<Empty> awaitLeaseExpiry(RpcLoop loop) {
    CompletableFuture<Empty> expiry = new CompletableFuture<>();
    loop.scheduler()
        .execute(() ->
            loop.scheduler()
                .schedule(
                    CoordinatorClient.REVOCATION_BOUND_MILLIS,
                    () -> expiry.complete(Empty.INSTANCE)));
    return expiry;
  }
}
