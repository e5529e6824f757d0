package dev.tessera.protocol.cluster;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The coordinator's procedures. Only the leader serves them; others answer {@code UNAVAILABLE}. */
public final class CoordinatorRpc {
  /** Registers a node, or reports that it is still running. */
  public static final RpcMethod<Heartbeat, HeartbeatResponse> HEARTBEAT =
      RpcMethod.of(100, "coordinator.heartbeat", Heartbeat.class, HeartbeatResponse.class);

  /**
   * Returns the changes after the caller's version. On the bulk lane, whose connections are usually
   * closed, each change would cost the leader a handshake with every node.
   */
  public static final RpcMethod<SyncRequest, StateDelta> SYNC =
      RpcMethod.of(101, "coordinator.sync", SyncRequest.class, StateDelta.class);

  /** Executes a command once, however often its request ID is sent. */
  public static final RpcMethod<CommandRequest, CommandResult> EXECUTE =
      RpcMethod.of(102, "coordinator.execute", CommandRequest.class, CommandResult.class);

  public static final RpcMethod<Empty, ClusterStatus> GET_STATUS =
      RpcMethod.of(103, "coordinator.getStatus", Empty.class, ClusterStatus.class).onBulkLane();

  /** Served by storage nodes: returns their copy of the state if it is newer than the caller's. */
  public static final RpcMethod<StateVersion, StateDelta> SYNC_FROM_STORAGE =
      RpcMethod.of(104, "storage.syncState", StateVersion.class, StateDelta.class);

  /** Returns the deadline of a bucket command, which also orders it. */
  public static final RpcMethod<Empty, Deadline> ISSUE_DEADLINE =
      RpcMethod.of(107, "coordinator.issueDeadline", Empty.class, Deadline.class);

  /** Offers a snapshot to a leader that waits for storage nodes. Returns once it is the state. */
  public static final RpcMethod<StateDelta, Empty> RESTORE =
      RpcMethod.of(116, "coordinator.restore", StateDelta.class, Empty.class);

  /** Ends a leader's wait for storage nodes whose copies of the state are lost. */
  public static final RpcMethod<ResumeRequest, Empty> RESUME =
      RpcMethod.of(117, "coordinator.resume", ResumeRequest.class, Empty.class);

  /** Like {@link #SYNC_FROM_STORAGE}, but includes a version that is not published yet. */
  public static final RpcMethod<StateVersion, StateDelta> READ_RECOVERY_COPY =
      RpcMethod.of(118, "storage.readRecoveryCopy", StateVersion.class, StateDelta.class);

  /** Served by storage nodes: saves the delta if they have its base. Returns the saved version. */
  public static final RpcMethod<StateDelta, StateVersion> WRITE_RECOVERY_COPY =
      RpcMethod.of(119, "storage.writeRecoveryCopy", StateDelta.class, StateVersion.class);

  /** Returns the next records of the audit log. It is linearizable. */
  public static final RpcMethod<AuditPageRequest, AuditPage> READ_AUDIT_LOG =
      RpcMethod.of(108, "coordinator.readAuditLog", AuditPageRequest.class, AuditPage.class)
          .onBulkLane();

  /** Appends events to the audit log once, however often the request ID is sent. */
  public static final RpcMethod<AuditAppend, Empty> APPEND_AUDIT_EVENTS =
      RpcMethod.of(109, "coordinator.appendAuditEvents", AuditAppend.class, Empty.class);

  /** Returns the age of the oldest heartbeat on which the status calls a node live. */
  public static final RpcMethod<Empty, ReportAge> GET_REPORT_AGE =
      RpcMethod.of(110, "coordinator.getReportAge", Empty.class, ReportAge.class);

  /** Returns the committed access keys, also from a leader that waits for storage nodes. */
  public static final RpcMethod<StateVersion, CommittedKeys> READ_COMMITTED_KEYS =
      RpcMethod.of(111, "coordinator.readCommittedKeys", StateVersion.class, CommittedKeys.class);

  /**
   * Served by storage nodes: saves the mark unless they have a later one. Returns the saved one.
   */
  public static final RpcMethod<CommitMark, CommitMark> RAISE_COMMIT_MARK =
      RpcMethod.of(112, "storage.raiseCommitMark", CommitMark.class, CommitMark.class);

  /** Returns the keys with which all gateways encrypt TLS session tickets. */
  public static final RpcMethod<Empty, TicketKeys> GET_TICKET_KEYS =
      RpcMethod.of(113, "coordinator.getTicketKeys", Empty.class, TicketKeys.class);

  private static final String LEADER_HINT = "This coordinator does not lead; leaderAddress=";

  /** Callers match this prefix, also in responses of earlier releases. */
  private static final String CLUSTER_MISMATCH_PREFIX = "The caller belongs to clusterId=";

  private CoordinatorRpc() {}

  /** Returns the failure of a call between nodes of different clusters. */
  public static RpcException createClusterMismatch(long callerClusterId, long serverClusterId) {
    return new RpcException(
        RpcException.Code.INVALID,
        CLUSTER_MISMATCH_PREFIX
            + "%x, and this node to clusterId=%x".formatted(callerClusterId, serverClusterId));
  }

  /** Returns whether {@code failure} is from {@link #createClusterMismatch}. */
  public static boolean isClusterMismatch(Throwable failure) {
    return String.valueOf(failure.getMessage()).startsWith(CLUSTER_MISMATCH_PREFIX);
  }

  /** Returns a follower's response, which names {@code leader} if that is known. */
  public static RpcException createNotLeaderException(@Nullable NodeRef leader) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        leader == null ? "This coordinator does not lead" : LEADER_HINT + leader.address());
  }

  /** Returns the address in a failure from {@link #createNotLeaderException}. */
  public static @Nullable String findLeaderAddress(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return message.startsWith(LEADER_HINT) ? message.substring(LEADER_HINT.length()) : null;
  }

  /** A request for the records after {@code afterSequence}. */
  public record AuditPageRequest(long afterSequence) {}

  /** Some records in sequence order, and the sequence number of the newest one in the log. */
  public record AuditPage(List<AuditRecord> records, long lastSequence) {}

  /** Events of changes outside the cluster state, with a random, nonzero {@code requestId}. */
  public record AuditAppend(long requestId, List<AuditEvent> events) {}

  /** The response of {@link #GET_REPORT_AGE}. */
  public record ReportAge(long millis) {}

  /**
   * The leader's keys after its deferred revocations. They may be unpublished, so they grant
   * nothing.
   *
   * @param version the state version that includes them; the maximum while a revocation is
   *     deferred, and 0 if they are not newer than the caller's
   */
  public record CommittedKeys(long version, List<AccessKey> keys) {}

  /** A time on the leader's wall clock. */
  public record Deadline(long epochMillis) {}

  /** Without {@code force}, a leader that waits responds with a rejection that states the risk. */
  public record ResumeRequest(boolean force) {}

  /** The leader's published version, and the revocations that wait for a storage quorum. */
  public record HeartbeatResponse(StateVersion published, PendingRevocations revocations) {}

  /** Identifies a {@link ClusterState}. */
  public record StateVersion(long clusterId, long version) {
    public static StateVersion of(ClusterState state) {
      return new StateVersion(state.clusterId(), state.version());
    }

    /** Throws {@code INVALID} if this version and {@code state} belong to different clusters. */
    public void checkSameCluster(ClusterState state) {
      if (clusterId != 0 && state.clusterId() != 0 && clusterId != state.clusterId()) {
        throw createClusterMismatch(clusterId, state.clusterId());
      }
    }
  }

  /**
   * A node's periodic report.
   *
   * @param state the newest state that the node would still have after a restart
   * @param startedWithGroups whether the node found group replicas on its disk at its start
   */
  public record Heartbeat(
      NodeInfo node,
      StateVersion state,
      NodeReport report,
      long wallClockMillis,
      boolean startedWithGroups) {}

  /**
   * A request for the changes after {@code state}.
   *
   * @param linearizable whether the response must include every change committed before the request
   */
  public record SyncRequest(StateVersion state, boolean linearizable) {}

  /**
   * A command with a random, nonzero {@code requestId}, and its {@code actor} for the audit log.
   */
  public record CommandRequest(long requestId, Command command, String actor) {}

  /**
   * The outcome of a command.
   *
   * @param version the first state version that includes the command
   * @param bucket the result of a bucket command, without its configuration
   */
  public record CommandResult(long version, @Nullable Bucket bucket) {}
}
