package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.raft.LogRecovery;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Empties the log of a coordinator before it joins the group. A disk from before a rebuild has
 * other entries under the same indexes and terms, which Raft would take for the leader's.
 */
public final class ForeignLogs {
  private static final long TIMEOUT_MILLIS = 1_000;

  private static final RpcMethod<NodeRef, Empty> DISCARD_LOG =
      RpcMethod.of(129, "coordinator.discardLog", NodeRef.class, Empty.class);

  private ForeignLogs() {}

  public static void registerHandler(RpcServer server, NodeRef self, LogRecovery logs) {
    // Only once, because a leader copies its log to a learner also between two calls.
    AtomicBoolean isDiscarded = new AtomicBoolean();
    server.register(
        DISCARD_LOG,
        node -> {
          LogSummary log = logs.summarizeLog(CoordinatorService.GROUP_NAME);
          if (log == null || !node.equals(self)) {
            throw new RpcException(RpcException.Code.ABORTED, "The replica is not running");
          }
          if (log.lastTerm() > 0 && !isDiscarded.getAndSet(true)) {
            logs.discardLog(CoordinatorService.GROUP_NAME, "the coordinator is not a voter");
            throw new RpcException(RpcException.Code.ABORTED, "The replica is discarding its log");
          }
          return completedFuture(Empty.INSTANCE);
        });
  }

  /** Fails until {@code node} has no foreign entries. An earlier release lacks the method. */
  static CompletableFuture<Empty> discardLog(RpcClient client, NodeRef node) {
    return client
        .call(node.address(), DISCARD_LOG, node, TIMEOUT_MILLIS)
        .exceptionallyCompose(failure ->
            RpcException.hasCode(failure, RpcException.Code.UNAVAILABLE)
                ? completedFuture(Empty.INSTANCE)
                : failedFuture(failure));
  }
}
