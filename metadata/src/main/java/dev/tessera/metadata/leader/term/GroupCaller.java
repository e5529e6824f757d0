package dev.tessera.metadata.leader.term;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls the leader of another group, which it finds by trying that group's replicas in turn. */
public final class GroupCaller {
  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  private final LeaderTerm term;
  private final int groupId;
  private int lastReplicaIndex;

  public GroupCaller(LeaderTerm term, int groupId) {
    this.term = term;
    this.groupId = groupId;
  }

  public int getGroupId() {
    return groupId;
  }

  /** Tries each replica at most once. */
  public <Q> CompletableFuture<Empty> callLeader(RpcMethod<Q, Empty> method, Q request) {
    return callLeader(method, request, CALL_TIMEOUT_MILLIS);
  }

  /** Like the other {@code callLeader}, with {@code timeoutMillis} for each replica. */
  public <Q> CompletableFuture<Empty> callLeader(
      RpcMethod<Q, Empty> method, Q request, long timeoutMillis) {
    GroupPlacement placement = term.getNode().findPlacement(groupId);
    if (placement == null) {
      return failedFuture(
          new RpcException(
              RpcException.Code.UNAVAILABLE, "The cluster map lacks groupId=" + groupId));
    }
    // The previous leader of a group whose replicas are changing may be outside the placement, but
    // it hands over as soon as the new replicas vote.
    return callReplica(
        placement.replicas(),
        lastReplicaIndex,
        new ArrayList<>(),
        address -> term.call(address, method, request, timeoutMillis));
  }

  private CompletableFuture<Empty> callReplica(
      List<NodeRef> replicas,
      int replicaIndex,
      List<String> errors,
      Function<String, CompletableFuture<Empty>> call) {
    String address = replicas.get(replicaIndex % replicas.size()).address();
    return call.apply(address)
        .exceptionallyCompose(failure -> {
          if (RpcException.hasCode(failure, RpcException.Code.INVALID)) {
            return failedFuture(failure);
          }
          lastReplicaIndex = (replicaIndex + 1) % replicas.size();
          errors.add(address + ": " + Futures.unwrap(failure).getMessage());
          return errors.size() < replicas.size()
              ? callReplica(replicas, replicaIndex + 1, errors, call)
              : failedFuture(
                  new RpcException(
                      RpcException.Code.UNAVAILABLE,
                      "No leader of groupId=" + groupId + " responded: " + errors));
        });
  }
}
