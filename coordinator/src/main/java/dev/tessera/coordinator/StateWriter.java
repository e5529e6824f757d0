package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides and commits the leader's edits one at a time, each on the state after the last. */
final class StateWriter {
  private static final int MAX_QUEUE_LENGTH = 1_024;

  private record Pending(
      long requestId,
      String actor,
      Function<ClusterState, Edit> decide,
      CompletableFuture<CommandResult> result) {}

  private final Scheduler scheduler;
  private final InstantSource wallClock;
  private final ReplicatedLog<Boolean> log;
  private final CoordinatorStateMachine machine;
  private final long term;
  private final long newClusterId;
  private final Queue<Pending> queue = new ArrayDeque<>();
  private boolean proposing;

  StateWriter(
      CoordinatorContext context,
      ReplicatedLog<Boolean> log,
      CoordinatorStateMachine machine,
      long term) {
    this.scheduler = context.scheduler();
    this.wallClock = context.wallClock();
    this.log = log;
    this.machine = machine;
    this.term = term;
    this.newClusterId = context.random().nextLong(1, Long.MAX_VALUE);
  }

  /**
   * Commits the edit that {@code decide} returns, unless {@code requestId} was committed before.
   * {@code decide} may reject with an {@link RpcException}.
   */
  CompletableFuture<CommandResult> submitEdit(
      long requestId, String actor, Function<ClusterState, Edit> decide) {
    if (queue.size() >= MAX_QUEUE_LENGTH) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED,
              "The command queue has its maximum length=" + queue.size()));
    }
    Pending pending = new Pending(requestId, actor, decide, new CompletableFuture<>());
    queue.add(pending);
    drainQueue();
    return pending.result;
  }

  int getQueueLength() {
    return queue.size();
  }

  /** Commits {@code newer}, and returns whether that applied. No edit may be pending. */
  CompletableFuture<Boolean> replaceState(ClusterState newer) {
    ClusterState state = machine.getState();
    return proposeDelta(
        new StateDelta(
            newer.clusterId(), state.version(), newer.version(), state.listChangesTo(newer)),
        List.of(AuditEvents.describeRecovery(state, newer)));
  }

  /**
   * Commits {@code changes} with a version above {@code takenVersion}, and returns whether that
   * applied. No edit may be pending.
   *
   * @param recordsLoss whether the audit log gets a record of the recovery
   */
  CompletableFuture<Boolean> advanceVersion(
      long takenVersion, List<StateChange> changes, boolean recordsLoss) {
    ClusterState state = machine.getState();
    long version = Math.max(getNextVersion(state), takenVersion + 1);
    StateDelta delta = new StateDelta(state.clusterId(), state.version(), version, changes);
    return proposeDelta(
        delta,
        recordsLoss ? List.of(AuditEvents.describeRecovery(state, state.apply(delta))) : List.of());
  }

  /** Commits {@code request} without executing it, and returns whether that applied. */
  CompletableFuture<Boolean> deferRequest(CommandRequest request) {
    return proposeEntry(
            new CoordinatorStateMachine.Entry(
                0, machine.getState().toEmptyDelta(), null, null, request, null))
        .whenCompleteAsync((_, _) -> {}, scheduler);
  }

  /** Appends an entry that changes nothing. */
  void appendEmptyEntry() {
    var _ = proposeDelta(machine.getState().toEmptyDelta(), List.of());
  }

  /** Returns the time since the last change of {@code state}, if the clocks were correct. */
  long getAgeMillis(ClusterState state) {
    return wallClock.millis() - ResumedVersions.getWallClockMillis(state.version());
  }

  /** The clock keeps restored coordinators from reusing a version that no storage node has seen. */
  private long getNextVersion(ClusterState state) {
    return Math.max(state.version() + 1, wallClock.millis());
  }

  private CompletableFuture<Boolean> proposeDelta(StateDelta delta, List<AuditEvent> events) {
    return proposeEntry(new CoordinatorStateMachine.Entry(0, delta, null, createAuditBatch(events)))
        .whenCompleteAsync((_, _) -> {}, scheduler);
  }

  private CompletableFuture<Boolean> proposeEntry(CoordinatorStateMachine.Entry entry) {
    return log.propose(CoordinatorStateMachine.ENTRY_CODEC.encode(entry), term);
  }

  private AuditLog.@Nullable Batch createAuditBatch(List<AuditEvent> events) {
    return events.isEmpty()
        ? null
        : new AuditLog.Batch(wallClock.millis(), events, /* evictsByActor= */ true);
  }

  private void drainQueue() {
    while (!proposing && !queue.isEmpty()) {
      Pending pending = queue.remove();
      try {
        proposeEdit(pending);
      } catch (RpcException rejection) {
        pending.result.completeExceptionally(rejection);
      }
    }
  }

  private void proposeEdit(Pending pending) {
    ClusterState state = machine.getState();
    CommandResult earlier = machine.findResult(pending.requestId);
    if (earlier != null) {
      pending.result.complete(earlier);
      return;
    }
    Edit edit = pending.decide.apply(state);
    long version = edit.changes().isEmpty() ? state.version() : getNextVersion(state);
    CommandResult result = new CommandResult(version, edit.bucket());
    // A command without changes is still committed: that makes its response linearizable and final.
    if (edit.changes().isEmpty() && pending.requestId == 0) {
      pending.result.complete(result);
      return;
    }
    long clusterId = state.clusterId() == 0 ? newClusterId : state.clusterId();
    StateDelta delta = new StateDelta(clusterId, state.version(), version, edit.changes());
    List<AuditEvent> events = new ArrayList<>(edit.events());
    events.addAll(AuditEvents.describeChanges(state, edit.changes(), pending.actor));
    proposing = true;
    Futures.onCompleteAsync(
        proposeEntry(
            new CoordinatorStateMachine.Entry(
                pending.requestId,
                delta,
                edit.bucket(),
                createAuditBatch(events),
                null,
                edit.call())),
        scheduler,
        applied -> finishProposal(pending, applied ? result : null),
        _ -> finishProposal(pending, null));
  }

  private void finishProposal(Pending pending, @Nullable CommandResult result) {
    if (result != null) {
      pending.result.complete(result);
    } else {
      pending.result.completeExceptionally(
          new RpcException(
              RpcException.Code.UNAVAILABLE, "The change was not confirmed in term=" + term));
    }
    proposing = false;
    drainQueue();
  }
}
