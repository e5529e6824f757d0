package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.CoordinatorRpc.SyncRequest;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The coordinator's interface for operator tools. Methods are callable from any thread. A rejected
 * command fails with {@link RpcException.Code#INVALID} and a message for the operator, and a call
 * to a leader that waits with {@link RpcException.Code#OVERLOADED}.
 */
public final class CoordinatorAdmin {
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long REPORT_POLL_MILLIS = 100;
  private static final int MAX_STATUS_POLL_COUNT = 100;

  private final Scheduler scheduler;
  private final CoordinatorConnection connection;
  private final String actor;

  /** {@code actor} names the caller in the audit log. */
  public CoordinatorAdmin(
      Scheduler scheduler,
      RpcClient client,
      RandomGenerator random,
      List<String> addresses,
      String actor) {
    this.actor = actor;
    this.scheduler = scheduler;
    this.connection = new CoordinatorConnection(scheduler, client, random, addresses, () -> 0);
  }

  /** Adds {@code key}. It has no effect if a key with the same ID and secret exists. */
  public CompletableFuture<Long> createAccessKey(AccessKey key) {
    return executeCommand(new Command.CreateAccessKey(key));
  }

  /** Executes {@code command}, and returns the first state version that includes it. */
  public CompletableFuture<Long> executeCommand(Command command) {
    return Futures.composeAsync(
            () -> connection.executeCommand(command, actor, TIMEOUT_MILLIS), scheduler)
        .thenApply(CoordinatorRpc.CommandResult::version);
  }

  /** See {@link PropagationWait}. */
  public CompletableFuture<Empty> awaitPropagation(long version) {
    return Futures.composeAsync(
        () -> new PropagationWait(scheduler, connection, version).start(), scheduler);
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    return callLeader(CoordinatorRpc.GET_STATUS, Empty.INSTANCE);
  }

  /**
   * Like {@link #getStatus}, but waits until a new leader has classified every node, and fails with
   * {@code OVERLOADED} while the coordinators have no placement. Before that, the absence of a node
   * or of a report proves nothing.
   */
  public CompletableFuture<ClusterStatus> getFormedStatus() {
    return pollFormedStatus(MAX_STATUS_POLL_COUNT);
  }

  private CompletableFuture<ClusterStatus> pollFormedStatus(int pollCount) {
    return getStatus()
        .thenCompose(status -> {
          if (status.map().groups().isEmpty()) {
            throw new RpcException(
                RpcException.Code.OVERLOADED,
                Objects.requireNonNullElse(
                    status.waitReason(), "The cluster has not formed yet; see 'tessera status'"));
          } else if (status.nodes().stream()
              .noneMatch(node -> node.health() == NodeHealth.UNKNOWN)) {
            return CompletableFuture.completedFuture(status);
          } else if (pollCount == 0) {
            throw new RpcException(
                RpcException.Code.OVERLOADED,
                "Not every node has reported yet. Repeat the command");
          }
          return awaitPollDelay().thenCompose(_ -> pollFormedStatus(pollCount - 1));
        });
  }

  private CompletableFuture<Empty> awaitPollDelay() {
    CompletableFuture<Empty> delay = new CompletableFuture<>();
    scheduler.execute(
        () -> scheduler.schedule(REPORT_POLL_MILLIS, () -> delay.complete(Empty.INSTANCE)));
    return delay;
  }

  /**
   * Returns a status in which every live node has sent a heartbeat since this call. That takes up
   * to a heartbeat period, or until a stopped node counts as down.
   */
  public CompletableFuture<ClusterStatus> getCurrentStatus() {
    return Futures.composeAsync(() -> awaitReports(scheduler.getMillis()), scheduler)
        .thenCompose(_ -> getStatus());
  }

  private CompletableFuture<Empty> awaitReports(long startMillis) {
    long elapsedMillis = scheduler.getMillis() - startMillis;
    return connection
        .call(CoordinatorRpc.GET_REPORT_AGE, Empty.INSTANCE, TIMEOUT_MILLIS)
        .thenCompose(age -> {
          if (age.millis() < elapsedMillis) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          }
          return awaitPollDelay().thenCompose(_ -> awaitReports(startMillis));
        });
  }

  /** See {@link CoordinatorRpc#READ_AUDIT_LOG}. */
  public CompletableFuture<CoordinatorRpc.AuditPage> readAuditLog(long afterSequence) {
    return callLeader(
        CoordinatorRpc.READ_AUDIT_LOG, new CoordinatorRpc.AuditPageRequest(afterSequence));
  }

  /** Returns the current map, buckets and access keys. */
  public CompletableFuture<ClusterState> fetchState() {
    return syncState(true);
  }

  /** Like {@link #fetchState}, but returns the last published state if a change is waiting. */
  public CompletableFuture<ClusterState> fetchPublishedState() {
    return fetchState()
        .exceptionallyCompose(failure ->
            RpcException.hasCode(failure, RpcException.Code.OVERLOADED)
                ? syncState(false)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns the published keys, or else the committed ones of a leader that waits. */
  public CompletableFuture<Collection<AccessKey>> fetchKeys() {
    return fetchPublishedState()
        .thenApply(state -> state.accessKeys().values())
        .exceptionallyCompose(failure ->
            RpcException.hasCode(failure, RpcException.Code.OVERLOADED)
                ? callLeader(
                        CoordinatorRpc.READ_COMMITTED_KEYS, StateVersion.of(ClusterState.EMPTY))
                    .handle((committed, _) -> committed)
                    .thenCompose(committed ->
                        committed == null || committed.version() == 0
                            ? CompletableFuture.failedFuture(failure)
                            : CompletableFuture.<Collection<AccessKey>>completedFuture(
                                committed.keys()))
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<ClusterState> syncState(boolean linearizable) {
    SyncRequest request = new SyncRequest(StateVersion.of(ClusterState.EMPTY), linearizable);
    return callLeader(CoordinatorRpc.SYNC, request).thenApply(ClusterState.EMPTY::apply);
  }

  /** See {@link CoordinatorRpc#RESTORE}. */
  public CompletableFuture<Empty> restoreState(StateDelta snapshot) {
    return callLeader(CoordinatorRpc.RESTORE, snapshot);
  }

  /** See {@link CoordinatorRpc#RESUME}. */
  public CompletableFuture<Empty> resumeWithoutQuorum(boolean force) {
    return callLeader(CoordinatorRpc.RESUME, new CoordinatorRpc.ResumeRequest(force));
  }

  private <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request) {
    return Futures.composeAsync(() -> connection.call(method, request, TIMEOUT_MILLIS), scheduler);
  }
}
