package dev.tessera.coordinator.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Updates a gateway's state from a majority of one group's replicas, for when no coordinator
 * responds. A revocation counts as propagated once a majority of every group has saved it, so a
 * successful round has seen every propagated revocation. It also collects the pending ones that
 * those replicas have from the coordinators. See journal/key-revocation.md.
 */
final class StorageQuorumSync {
  private static final long TIMEOUT_MILLIS = 1_000;

  private final RpcClient client;
  private final RandomGenerator random;
  private final LocalState local;

  StorageQuorumSync(RpcClient client, RandomGenerator random, LocalState local) {
    this.client = client;
    this.random = random;
    this.local = local;
  }

  CompletableFuture<Empty> syncState() {
    List<GroupPlacement> groups = local.getState().map().groups();
    RpcException noMajority =
        new RpcException(
            RpcException.Code.UNAVAILABLE,
            "Neither a coordinator nor a majority of a group's storage nodes responded");
    if (groups.isEmpty()) {
      return failedFuture(noMajority);
    }
    List<NodeRef> replicas = groups.get(random.nextInt(groups.size())).replicas();
    CompletableFuture<Empty> result = new CompletableFuture<>();
    AtomicInteger missingCount = new AtomicInteger(replicas.size() / 2 + 1);
    AtomicInteger pendingCount = new AtomicInteger(replicas.size());
    for (NodeRef replica : replicas) {
      client
          .call(
              replica.address(),
              CoordinatorRpc.SYNC_FROM_STORAGE,
              local.getNewestVersion(),
              TIMEOUT_MILLIS)
          // A node with an empty disk does not count toward the majority.
          .thenCompose(
              delta -> delta.version() == 0 ? failedFuture(noMajority) : local.applyDelta(delta))
          .thenCompose(_ -> fetchRevocations(replica))
          .whenComplete((_, failure) -> {
            if (failure == null && missingCount.decrementAndGet() == 0) {
              result.complete(Empty.INSTANCE);
            }
            if (pendingCount.decrementAndGet() == 0) {
              result.completeExceptionally(noMajority);
            }
          });
    }
    return result;
  }

  /** Only a coordinator's response removes a revocation, because a restarted node has none. */
  private CompletableFuture<?> fetchRevocations(NodeRef replica) {

    return client
        .call(
            replica.address(),
            StateCopyService.READ_REVOCATIONS,
            local.getNewestVersion(),
            TIMEOUT_MILLIS)
        .thenAccept(revocations ->
            local.setPendingRevocations(
                local.getPendingRevocations().mergeRevocations(revocations, local.getState())));
  }
}
