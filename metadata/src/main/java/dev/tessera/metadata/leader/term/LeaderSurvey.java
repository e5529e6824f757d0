package dev.tessera.metadata.leader.term;

import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Collects the states of all groups' leaders, for a group that has restarted. */
public final class LeaderSurvey {
  private static final long SURVEY_TIMEOUT_MILLIS = 1_000;

  private LeaderSurvey() {}

  public static CompletableFuture<List<ReplicaState>> surveyLeaders(LeaderTerm term) {
    ClusterMap map = term.getNode().clusterMap().get();

    return Futures.collectSuccesses(
            map.groups().stream()
                .flatMap(LeaderSurvey::listReplicas)
                .map(NodeRef::address)
                .distinct()
                .map(address ->
                    term.call(
                        address,
                        RestartRpc.DESCRIBE_MOVE_HISTORIES,
                        Empty.INSTANCE,
                        SURVEY_TIMEOUT_MILLIS))
                .toList())
        .thenApply(responses ->
            responses.stream()
                .flatMap(response -> response.replicas().stream())
                .filter(ReplicaState::leading)
                .toList());
  }

  /** A survivor that is being decommissioned leads without being in the placement. */
  private static Stream<NodeRef> listReplicas(GroupPlacement group) {
    GroupRestart last = group.restart();
    return Stream.concat(
        group.replicas().stream(), last == null ? Stream.empty() : last.survivors().stream());
  }

  /** Throws {@code UNAVAILABLE} if {@code survey} has no leader of {@code groupId}. */
  public static ReplicaState getLeader(int groupId, List<ReplicaState> survey) {
    return survey.stream()
        .filter(leader -> leader.groupId() == groupId)
        .max(Comparator.comparingInt(leader -> leader.record().epoch()))
        .orElseThrow(() ->
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The restart waits for a leader of groupId=" + groupId + " to compare ranges"));
  }
}
