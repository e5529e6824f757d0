package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommittedKeys;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The revocations that a leader accepts before its {@link StateRecovery} is complete. A new state
 * version could outrank a newer copy on the storage nodes, so they wait beside the state, and
 * gateways enforce them meanwhile. Confined to the scheduler.
 */
final class DeferredRevocations {
  private static final int MAX_REQUEST_COUNT = 1_000;

  private final CoordinatorStateMachine machine;
  private final StateWriter writer;
  private long cachedVersion = -1;
  private List<CommandRequest> cachedRequests = List.of();
  private CommittedKeys cachedKeys = new CommittedKeys(0, List.of());

  DeferredRevocations(CoordinatorStateMachine machine, StateWriter writer) {
    this.machine = machine;
    this.writer = writer;
  }

  boolean isEmpty() {
    return machine.getDeferredRequests().isEmpty();
  }

  boolean canDefer(CommandRequest request) {
    ClusterState state = machine.getState();
    List<CommandRequest> deferred = machine.getDeferredRequests();
    return (deferred.size() < MAX_REQUEST_COUNT || deferred.contains(request))
        && !decideRevocation(state, request.command()).changes().isEmpty();
  }

  /** Fails with {@code OVERLOADED}, because no storage quorum has the revocation yet. */
  CompletableFuture<CommandResult> deferRevocation(CommandRequest request, String waitReason) {
    CompletableFuture<Boolean> saved =
        machine.getDeferredRequests().contains(request)
            ? CompletableFuture.completedFuture(true)
            : writer.deferRequest(request);
    return saved.thenApply(isSaved -> {
      throw new RpcException(
          RpcException.Code.OVERLOADED,
          isSaved
              ? waitReason
                  + " The revocation is saved then. Gateways that reach the coordinators already enforce it."
              : waitReason);
    });
  }

  /** Commits each one under its request ID, which also removes it. */
  CompletableFuture<?> executeAll() {
    return Futures.collectSuccesses(
        machine.getDeferredRequests().stream()
            .map(request ->
                writer.submitEdit(
                    request.requestId(),
                    request.actor(),
                    state -> decideRevocation(state, request.command())))
            .toList());
  }

  CommittedKeys readCommittedKeys(StateVersion caller) {
    // In this order, a request that is executed meanwhile is in at least one of the two.
    List<CommandRequest> requests = machine.getDeferredRequests();
    ClusterState state = machine.getState();
    caller.checkSameCluster(state);
    if (caller.version() > state.version()
        || (caller.version() == state.version() && requests.isEmpty())) {
      return new CommittedKeys(0, List.of());
    }
    if (cachedVersion != state.version() || !cachedRequests.equals(requests)) {
      cachedVersion = state.version();
      cachedRequests = requests;
      for (CommandRequest request : requests) {
        state =
            state.apply(
                new StateDelta(
                    state.clusterId(),
                    state.version(),
                    state.version() + 1,
                    decideRevocation(state, request.command()).changes()));
      }
      cachedKeys =
          new CommittedKeys(
              requests.isEmpty() ? state.version() : Long.MAX_VALUE,
              List.copyOf(state.accessKeys().values()));
    }
    return cachedKeys;
  }

  /** Returns no change for another command, or if {@code state} lacks the key or the grant. */
  private static Edit decideRevocation(ClusterState state, Command command) {
    try {
      return switch (command) {
        case Command.DeleteAccessKey delete -> AccessKeyCommands.deleteKey(state, delete.keyId());
        case Command.RevokeGrants revoke -> AccessKeyCommands.revokeGrants(state, revoke);
        default -> Edit.NONE;
      };
    } catch (RpcException rejection) {
      return Edit.NONE;
    }
  }
}
