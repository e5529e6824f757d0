package dev.tessera.metadata.leader.term;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.metadata.state.RangeExporter;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period in which this replica leads. Its futures complete on the node's scheduler. Once it has
 * ended, its timers stop and its proposals fail.
 */
public final class LeaderTerm {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);

  /**
   * A longer step of the local clock is a pause or a jump, and the group's clock ignores the rest.
   */
  private static final long MAX_CLOCK_STEP_MILLIS = 1_000;

  private final int groupId;
  private final long term;
  private final NodeContext node;
  private final ReplicatedLog<ApplyResult> log;
  private final GroupStateMachine stateMachine;
  private final MajorityClock wallClock;
  private boolean active = true;
  private long groupClockMillis;
  private long localClockMillis;

  public LeaderTerm(
      int groupId,
      long term,
      NodeContext node,
      ReplicatedLog<ApplyResult> log,
      GroupStateMachine stateMachine) {
    this.groupId = groupId;
    this.term = term;
    this.node = node;
    this.log = log;
    this.stateMachine = stateMachine;
    this.groupClockMillis = stateMachine.getState().clockMillis();
    this.localClockMillis = node.scheduler().getMillis();
    this.wallClock = new MajorityClock(this);
  }

  public int getGroupId() {
    return groupId;
  }

  public long getTerm() {
    return term;
  }

  public NodeContext getNode() {
    return node;
  }

  public ReplicatedLog<ApplyResult> getLog() {
    return log;
  }

  public GroupState getState() {
    return stateMachine.getState();
  }

  /** See {@link GroupStateMachine#getOutvotedVersion}. */
  public long getOutvotedVersion() {
    return stateMachine.getOutvotedVersion();
  }

  public long getMillis() {
    return node.scheduler().getMillis();
  }

  public MajorityClock getWallClock() {
    return wallClock;
  }

  public boolean isActive() {
    return active;
  }

  /** Returns whether the group has yet to open the first epoch after a restart or an acceptance. */
  public boolean isRestarting() {
    GroupPlacement placement = node.findPlacement(groupId);
    return (placement != null && placement.isRestarting(getState().record().epoch()))
        || followsAcceptance();
  }

  /** See {@link NodeContext#followsAcceptance}. */
  public boolean followsAcceptance() {
    return node.followsAcceptance(term, getState().record());
  }

  public void endTerm() {
    active = false;
  }

  /** Returns the group's clock, which continues from the last stamp of the previous leader. */
  public long readGroupClock() {
    long nowMillis = getMillis();
    groupClockMillis += Math.clamp(nowMillis - localClockMillis, 0, MAX_CLOCK_STEP_MILLIS);
    groupClockMillis = Math.max(groupClockMillis, getState().clockMillis()); // After a restart.
    localClockMillis = nowMillis;
    return groupClockMillis;
  }

  /** Commits {@code command}. The future also fails if the state machine rejects it. */
  public CompletableFuture<ApplyResult> propose(GroupCommand command) {
    return proposeEntry(GroupCommand.CODEC.encode(command), command.getClass());
  }

  /** Like {@link #propose}, for an encoded command of {@code type}. */
  public CompletableFuture<ApplyResult> proposeEntry(byte[] entry, Class<?> type) {
    if (!active) {
      return failedFuture(createEndedException());
    }
    return completeOnScheduler(log.propose(entry, term))
        .thenApply(result -> {
          if (!result.accepted()) {
            throw new RpcException(
                RpcException.Code.INVALID,
                "groupId=" + groupId + " rejected " + type.getSimpleName());
          }
          return result;
        });
  }

  /** Sends a request that needs no disk. */
  public <Q, R> CompletableFuture<R> call(String address, RpcMethod<Q, R> method, Q request) {
    return call(address, method, request, node.rpc().getFailureDetector().getCallTimeoutMillis());
  }

  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return active
        ? node.rpc().call(address, method, request, timeoutMillis)
        : failedFuture(createEndedException());
  }

  /** Runs {@code reader} on the read executor, with a snapshot of everything applied so far. */
  public <T> CompletableFuture<T> readSnapshot(Function<KeyValueView, T> reader) {
    return readStore(store -> {
      try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
        return reader.apply(snapshot);
      }
    });
  }

  /** Like {@link #readSnapshot}, for one page of a scan, on the scan executor. */
  public <T> CompletableFuture<T> scanSnapshot(Function<KeyValueView, T> reader) {
    return completeOnScheduler(
        completedFuture(stateMachine)
            .thenApplyAsync(
                machine -> {
                  try (KeyValueStore.Snapshot snapshot = machine.getStore().openSnapshot()) {
                    return reader.apply(snapshot);
                  }
                },
                node.scanExecutor()));
  }

  public RangeExporter getExporter() {
    return stateMachine.getExporter();
  }

  public <T> CompletableFuture<T> readStore(Function<KeyValueStore, T> reader) {
    return completeOnScheduler(
        completedFuture(stateMachine)
            .thenApplyAsync(machine -> reader.apply(machine.getStore()), node.readExecutor()));
  }

  public <T> CompletableFuture<T> completeOnScheduler(CompletableFuture<T> future) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.onCompleteAsync(
        future, node.scheduler(), result::complete, result::completeExceptionally);
    return result;
  }

  public void schedule(long delayMillis, Runnable task) {
    node.scheduler()
        .schedule(
            delayMillis,
            () -> {
              if (active) {
                task.run();
              }
            });
  }

  /**
   * Runs {@code task} for the rest of the term, {@code delayMillis} after each run has finished.
   */
  public void repeatTask(long delayMillis, String name, Supplier<CompletableFuture<?>> task) {
    repeatTask(delayMillis, delayMillis, name, task);
  }

  /** Like the other {@code repeatTask}, with the first run after {@code firstDelayMillis}. */
  public void repeatTask(
      long firstDelayMillis, long delayMillis, String name, Supplier<CompletableFuture<?>> task) {
    schedule(
        firstDelayMillis,
        () ->
            Futures.onComplete(
                task.get().thenApply(_ -> Empty.INSTANCE),
                _ -> repeatTask(delayMillis, name, task),
                failure -> {
                  logFailure(name, failure);
                  repeatTask(delayMillis, name, task);
                }));
  }

  /** Logs a failed step. An RPC failure is routine; anything else gets its stack trace. */
  public void logFailure(String step, Throwable failure) {
    if (!(failure instanceof RpcException)) {
      LOGGER.warn("{} of groupId={} failed", step, groupId, failure);
    } else if (active) {
      LOGGER.info("{} of groupId={} failed: {}", step, groupId, failure.getMessage());
    }
  }

  public RpcException createEndedException() {
    return new RpcException(
        RpcException.Code.UNAVAILABLE, "This node no longer leads groupId=" + groupId);
  }
}
