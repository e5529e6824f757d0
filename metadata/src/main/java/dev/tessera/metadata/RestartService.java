package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.RestartRpc;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.raft.LogRecovery;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A storage node's part in a {@link GroupRestart}, until the surviving replicas have a leader. */
public final class RestartService {
  private static final long CHECK_PERIOD_MILLIS = 1_000;

  private final MetadataService service;
  private final NodeContext node;
  private final LogRecovery logs;

  public RestartService(MetadataService service, LogRecovery logs) {
    this.service = service;
    this.node = service.getNode();
    this.logs = logs;
  }

  public void start(RpcServer server) {

    server.register(
        RestartRpc.DESCRIBE_MOVE_HISTORIES,
        node.scheduler(),
        _ -> completedFuture(describeReplicas()));
    server.register(RestartRpc.READ_SETTINGS, node.scheduler(), this::readSettings);
    node.scheduler().scheduleRepeating(CHECK_PERIOD_MILLIS, this::resetVoters);
  }

  private CompletableFuture<SettingsRows.Page> readSettings(RestartRpc.SettingsRequest request) {
    GroupReplica replica = service.getReplicas().get(request.groupId());
    if (replica == null) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "This node has no replica of groupId=" + request.groupId());
    }
    return replica.readSnapshot(
        /* minVersion= */ 0,
        /* maxWaitMillis= */ 0,
        (view, _) -> SettingsRows.readPage(view, request.range()));
  }

  private void resetVoters() {
    for (GroupPlacement group : node.clusterMap().get().groups()) {
      GroupRestart restart = group.restart();
      if (restart != null && restart.survivors().contains(node.self())) {
        logs.resetVoters(
            GroupHost.NAME_PREFIX + group.id(), restart.survivors(), restart.lastTerm());
      }
    }
  }

  private RestartRpc.ReplicaStates describeReplicas() {
    List<ReplicaState> states = new ArrayList<>();
    service
        .getReplicas()
        .forEach((groupId, replica) -> {
          LogRecovery.LogSummary log = logs.summarizeLog(GroupHost.NAME_PREFIX + groupId);
          if (log != null) {
            boolean leading = replica.isLeading();
            GroupState state = replica.getState();

            states.add(
                new ReplicaState(
                    node.self(),
                    groupId,
                    leading,
                    state.record(),
                    state.moves().outgoing(),
                    log,
                    state.moves(),
                    findRestartIndex(groupId),
                    node.followsAcceptance(log.lastTerm(), state.record())));
          }
        });
    return new RestartRpc.ReplicaStates(states);
  }

  private long findRestartIndex(int groupId) {
    GroupPlacement placement = node.findPlacement(groupId);
    GroupRestart restart = placement == null ? null : placement.restart();
    return restart == null
        ? 0
        : logs.findFirstIndexAfterTerm(GroupHost.NAME_PREFIX + groupId, restart.lastTerm());
  }
}
