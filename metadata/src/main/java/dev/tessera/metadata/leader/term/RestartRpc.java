package dev.tessera.metadata.leader.term;

import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.row.SettingsRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures that the restart of a group from a minority of its replicas needs. */
public final class RestartRpc {
  /** To a storage node that hosts metadata: each of its running replicas. */
  public static final RpcMethod<Empty, ReplicaStates> DESCRIBE_MOVE_HISTORIES =
      RpcMethod.of(79, "describeMoveHistories", Empty.class, ReplicaStates.class);

  /** To a replica: the first page of its bucket settings in a range. */
  public static final RpcMethod<SettingsRequest, SettingsRows.Page> READ_SETTINGS =
      RpcMethod.of(55, "readSettings", SettingsRequest.class, SettingsRows.Page.class).onBulkLane();

  private RestartRpc() {}

  /** The buckets that overlap {@code range}, as {@code groupId} stores them. */
  public record SettingsRequest(int groupId, KeyRange range) {}

  /** The replicas of one node. */
  public record ReplicaStates(List<ReplicaState> replicas) {}

  /**
   * One replica. Without a leader, {@code record} and {@code move} may lag behind {@code log}.
   *
   * @param moves null before wire version 3
   * @param restartIndex the group's last restart has kept no entry at this index or above; 0 if
   *     unknown
   * @param followsAcceptance see {@link NodeContext#followsAcceptance}
   */
  public record ReplicaState(
      NodeRef node,
      int groupId,
      boolean leading,
      EpochRecord record,
      MoveState.@Nullable Outgoing move,
      LogSummary log,
      @Nullable MoveState moves,
      long restartIndex,
      boolean followsAcceptance) {
    public ReplicaState(
        NodeRef node,
        int groupId,
        boolean leading,
        EpochRecord record,
        MoveState.@Nullable Outgoing move,
        LogSummary log,
        @Nullable MoveState moves,
        long restartIndex) {
      this(node, groupId, leading, record, move, log, moves, restartIndex, false);
    }

    public ReplicaState(
        NodeRef node,
        int groupId,
        boolean leading,
        EpochRecord record,
        MoveState.@Nullable Outgoing move,
        LogSummary log) {
      this(node, groupId, leading, record, move, log, null, 0);
    }
  }
}
