package dev.tessera.raft.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Admits a Raft peer only after it has compared its history with each {@link AcceptedGenerations
 * acceptance} that this node knows. A peer that was paused or cut off has not asked. Thread-safe.
 */
final class ForkChecks {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** The generations of the nodes whose disks an operator has accepted. */
  record Acceptances(List<PeerLedger.Entry> nodes) {}

  private static final RpcMethod<Acceptances, Empty> CHECK_FORK =
      RpcMethod.of(12, "raft.checkFork", Acceptances.class, Empty.class);

  private final PeerLedger ledger;
  private final Scheduler scheduler;
  private final RpcClient client;
  private final Map<Integer, Integer> checkedCountsByNodeId = new ConcurrentHashMap<>();
  private final Set<Integer> pendingNodeIds = ConcurrentHashMap.newKeySet();

  ForkChecks(PeerLedger ledger, Scheduler scheduler, RpcClient client) {
    this.ledger = ledger;
    this.scheduler = scheduler;
    this.client = client;
  }

  /** {@code isRetired} takes whether this node is forked, and retires its ID if so. */
  void registerHandler(RpcServer server, Predicate<Boolean> isRetired) {
    server.register(
        CHECK_FORK,
        acceptances -> {
          if (isRetired.test(ledger.detectAnyFork(acceptances.nodes()))) {
            throw new RpcException(RpcException.Code.ABORTED, "The node ID is retired");
          }
          return completedFuture(Empty.INSTANCE);
        });
  }

  /** Returns whether {@code peer} has passed the check, and otherwise starts it. */
  boolean admitPeer(NodeRef peer) {
    int acceptanceCount = ledger.getAcceptanceCount();
    if (acceptanceCount == 0
        || checkedCountsByNodeId.getOrDefault(peer.id(), 0) >= acceptanceCount) {
      return true;
    }
    if (pendingNodeIds.add(peer.id())) {
      Futures.composeAsync(
              () ->
                  client.call(
                      peer.address(),
                      CHECK_FORK,
                      new Acceptances(ledger.listAcceptedNodes()),
                      TIMEOUT_MILLIS),
              scheduler)
          .whenComplete((_, failure) -> {
            // A node of an earlier release does not serve the method.
            if (failure == null || RpcException.hasCode(failure, RpcException.Code.UNAVAILABLE)) {
              checkedCountsByNodeId.put(peer.id(), acceptanceCount);
            }
            pendingNodeIds.remove(peer.id());
          });
    }
    return false;
  }
}
