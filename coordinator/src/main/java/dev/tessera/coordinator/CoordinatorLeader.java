package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.coordinator.client.SharedRound;
import dev.tessera.coordinator.placement.BucketPlanner;
import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.DecommissionRules;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.coordinator.placement.PlacementPlanner;
import dev.tessera.coordinator.placement.RestartPlanner;
import dev.tessera.coordinator.placement.SlowNodeDetector;
import dev.tessera.coordinator.placement.StatusBuilder;
import dev.tessera.coordinator.placement.UnownedRanges;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.AuditAppend;
import dev.tessera.protocol.cluster.CoordinatorRpc.AuditPage;
import dev.tessera.protocol.cluster.CoordinatorRpc.AuditPageRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.protocol.cluster.CoordinatorRpc.Deadline;
import dev.tessera.protocol.cluster.CoordinatorRpc.Heartbeat;
import dev.tessera.protocol.cluster.CoordinatorRpc.HeartbeatResponse;
import dev.tessera.protocol.cluster.CoordinatorRpc.ResumeRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.CoordinatorRpc.SyncRequest;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator during one period of leadership. Confined to the scheduler. */
final class CoordinatorLeader {
  static final long TICK_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLeader.class);
  private static final long LEASE_RENEWAL_MILLIS = 500;
  private static final long PLAN_PERIOD_MILLIS = 1_000;

  /** The cluster forms after this long without a new node, so that nodes started together share. */
  private static final long FORMATION_DELAY_MILLIS = 500;

  /** Bounds the memory and CPU that a whole fleet takes when it asks for snapshots at once. */
  private static final int MAX_SYNCED_ROWS_PER_TICK = 100_000;

  private static final int MAX_LOGGED_CHANGES = 20;

  /** Any access key can cause such commands, so the rest of the queue is for other changes. */
  private static final int MAX_MISSING_BUCKET_QUEUE_LENGTH = 16;

  private final CoordinatorContext context;
  private final Scheduler scheduler;
  private final ReplicatedLog<Boolean> log;
  private final CoordinatorStateMachine machine;
  private final ClusterMetrics metrics;
  private final StateWriter writer;
  private final StatePublisher publisher;
  private final DeferredRevocations deferredRevocations;
  private final StateRecovery recovery;
  private final BucketChangeFence bucketFence = new BucketChangeFence();
  private final FormerIdExpiry formerIdExpiry = new FormerIdExpiry();
  private final UnownedRanges unownedRanges = new UnownedRanges();
  private final SlowNodeDetector slowNodes = new SlowNodeDetector();
  private final NodeTracker tracker;
  private final CoordinatorMembership membership;
  private final SharedRound leadershipCheck = new SharedRound(this::confirmLeadership);
  private long confirmedMillis;
  private long nextPlanMillis;
  private int syncedRowCount;
  private boolean planning;
  private boolean stopped;

  CoordinatorLeader(
      CoordinatorContext context,
      ReplicatedLog<Boolean> log,
      CoordinatorStateMachine machine,
      ClusterMetrics metrics,
      long term) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.log = log;
    this.machine = machine;
    this.metrics = metrics;
    long nowMillis = scheduler.getMillis();
    this.writer = new StateWriter(context, log, machine, term);
    this.publisher = new StatePublisher(scheduler, context.client(), machine);
    this.deferredRevocations = new DeferredRevocations(machine, writer);
    this.recovery =
        new StateRecovery(
            context.client(),
            new ForeignCoordinators(context.client(), context.getSelf(), log::getVoters),
            machine,
            writer,
            deferredRevocations,
            context.settings().expectedStorageCount());
    this.tracker = new NodeTracker(context.settings().replaceAfterMillis(), nowMillis);
    this.membership =
        new CoordinatorMembership(
            scheduler, context.client(), log, context.getSelf(), context.getMinCoordinatorCount());
    this.confirmedMillis = nowMillis - CoordinatorClient.LEADER_LEASE_MILLIS;
    this.nextPlanMillis = nowMillis;
  }

  void stop() {
    stopped = true;
    metrics.setStatus(null);
    metrics.setWaiting(false);
  }

  void runTick() {
    long nowMillis = scheduler.getMillis();
    syncedRowCount = 0;
    if (nowMillis - confirmedMillis >= LEASE_RENEWAL_MILLIS && !leadershipCheck.isRunning()) {
      leadershipCheck.joinNextRound();
    }
    metrics.setWaiting(!recovery.isComplete() || publisher.getWaitReason() != null);
    if (!recovery.isComplete()) {
      tracker.restartObservation(nowMillis);
      recovery.startRound();
      return;
    }
    publisher.startRound();
    if (!planning && nowMillis >= nextPlanMillis && hasLease()) {
      planning = true;
      writer
          .submitEdit(0, AuditEvents.COORDINATOR_ACTOR, this::planChanges)
          .whenComplete((_, _) -> {
            planning = false;
            publisher.startRound();
          });
    }
  }

  CompletableFuture<HeartbeatResponse> handleHeartbeat(Heartbeat heartbeat) {
    checkLease();
    ClusterState state = machine.getState();
    heartbeat.state().checkSameCluster(state);
    recovery.recordHeartbeat(heartbeat);
    recovery.checkNodeBelongsToGroup(heartbeat);
    if (heartbeat.state().version() > state.version()) {
      recovery.checkComplete();
      // Planning for a node that is ahead would reuse group and volume IDs that it knows.
      throw Edit.createRejection(
          "The node has stateVersion=%d and the coordinators only version=%d: they have lost data"
              .formatted(heartbeat.state().version(), state.version()));
    }
    tracker.recordHeartbeat(
        heartbeat, state.map(), scheduler.getMillis(), context.wallClock().millis());
    recovery.checkComplete();
    return completedFuture(
        new HeartbeatResponse(
            StateVersion.of(publisher.getPublishedState()), publisher.getPendingRevocations()));
  }

  CompletableFuture<StateDelta> handleSync(SyncRequest request) {
    checkRecovered();
    if (request.linearizable()) {
      return leadershipCheck
          .joinNextRound()
          .thenCompose(_ -> publisher.publishForRead())
          .thenApply(_ -> getDeltaAfter(request.state()));
    }
    checkLease();
    return completedFuture(getDeltaAfter(request.state()));
  }

  CompletableFuture<CommandResult> handleCommand(CommandRequest request) {
    if (!recovery.isComplete()
        && !recovery.hasForeignState()
        && deferredRevocations.canDefer(request)) {
      checkLease();
      return deferredRevocations.deferRevocation(request, recovery.describeWait());
    }
    checkRecovered();
    if (request.command() instanceof Command.RecordMissingBucket
        && writer.getQueueLength() >= MAX_MISSING_BUCKET_QUEUE_LENGTH) {
      throw new RpcException(
          RpcException.Code.OVERLOADED, "The command queue has length=" + writer.getQueueLength());
    }
    return writer
        .submitEdit(
            request.requestId(),
            request.actor(),
            state -> {
              Edit edit = decideCommand(state, request.command());
              // Giving up lost nodes restores a storage quorum, so its commit cannot require one.
              if (!edit.changesOnlyPlacement()
                  && !AccessKeyCommands.isRevocation(request.command())) {
                publisher.checkNotWaiting();
              }
              return edit;
            })
        .thenCompose(result -> publisher.publishVersion(result.version()).thenApply(_ -> result));
  }

  CompletableFuture<Empty> handleAuditAppend(AuditAppend request) {
    checkRecovered();
    return writer
        .submitEdit(request.requestId(), "", _ -> new Edit(List.of(), null, request.events()))
        .thenCompose(_ -> publisher.saveCommitMark());
  }

  CompletableFuture<AuditPage> handleAuditRead(AuditPageRequest request) {
    // Only the recovery marks the records that the coordinators have lost.
    checkRecovered();
    return leadershipCheck
        .joinNextRound()
        .thenApply(_ -> machine.getAuditLog().readPage(request.afterSequence()));
  }

  CompletableFuture<Empty> handleRestore(StateDelta snapshot) {
    checkLease();
    recovery.restoreBackup(snapshot);
    return completedFuture(Empty.INSTANCE);
  }

  CompletableFuture<Empty> handleResume(ResumeRequest request) {
    checkLease();
    recovery.resumeWithoutQuorum(request.force());
    return completedFuture(Empty.INSTANCE);
  }

  CompletableFuture<Deadline> handleIssueDeadline(Empty request) {
    return completedFuture(new Deadline(bucketFence.issueDeadline(context.wallClock().millis())));
  }

  CompletableFuture<ClusterStatus> handleGetStatus(Empty request) {
    checkLease();
    ClusterState state = machine.getState();
    if (!state.map().groups().isEmpty() || recovery.hasForeignState()) {
      recovery.checkComplete();
    }
    return completedFuture(buildStatus(buildView(state), state));
  }

  CompletableFuture<CoordinatorRpc.ReportAge> handleGetReportAge(Empty request) {
    checkLease();
    return completedFuture(
        new CoordinatorRpc.ReportAge(tracker.getReportAgeMillis(scheduler.getMillis())));
  }

  CompletableFuture<CoordinatorRpc.CommittedKeys> handleReadCommittedKeys(StateVersion caller) {
    checkLease();
    return completedFuture(deferredRevocations.readCommittedKeys(caller));
  }

  private StateDelta getDeltaAfter(StateVersion caller) {
    ClusterState state = publisher.getPublishedState();
    caller.checkSameCluster(state);
    if (syncedRowCount >= MAX_SYNCED_ROWS_PER_TICK && caller.version() < state.version()) {
      throw new RpcException(RpcException.Code.OVERLOADED, "Too many nodes are fetching the state");
    }
    StateDelta delta = machine.getDelta(caller.version(), state);
    syncedRowCount += delta.changes().size();
    return delta;
  }

  private Edit decideCommand(ClusterState state, Command command) {
    long nowMillis = context.wallClock().millis();
    if (nowMillis > command.deadlineMillis()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The command's deadlineMillis=%d is before nowMillis=%d"
              .formatted(command.deadlineMillis(), nowMillis));
    }
    Edit edit =
        RepeatedBucketCalls.evaluateOnce(
            machine, command, () -> evaluateCommand(state, command, nowMillis));
    bucketFence.checkOrder(command, edit, nowMillis);
    return edit;
  }

  private Edit evaluateCommand(ClusterState state, Command command, long nowMillis) {
    return switch (command) {
      case Command.CreateBucket create ->
          BucketCommands.createBucket(
              state,
              create,
              BucketPlanner.drawBucketId(
                  buildView(state), state.buckets().values(), context.random()),
              nowMillis);
      case Command.FinishCreation finish -> BucketCommands.finishCreation(state, finish);
      case Command.ConfigureBucket configure -> BucketCommands.configureBucket(state, configure);
      case Command.StartDeletion start -> BucketCommands.startDeletion(state, start);
      case Command.FinishDeletion finish -> BucketCommands.finishDeletion(state, finish, nowMillis);
      case Command.RecordMissingBucket(String name) ->
          BucketCommands.recordMissingBucket(state, name);
      case Command.CreateAccessKey create -> AccessKeyCommands.createKey(state, create.key());
      case Command.PutGrant put -> AccessKeyCommands.putGrant(state, put.keyId(), put.grant());
      case Command.RevokeGrants revoke -> AccessKeyCommands.revokeGrants(state, revoke);
      case Command.DeleteAccessKey delete -> AccessKeyCommands.deleteKey(state, delete.keyId());
      case Command.ChangeWebhook change -> WebhookCommands.changeWebhook(state, change);
      case Command.SetDraining(int nodeId, boolean draining) ->
          setDraining(state, nodeId, draining);
      case Command.ActivateMasterKey activate ->
          MasterKeyCommands.activateKey(state.map(), activate);
      case Command.RaiseWireVersion(int version) ->
          WireVersionCommands.raiseVersion(buildView(state), version);
      case Command.RestartGroups restart ->
          new Edit(RestartPlanner.planRestarts(buildView(state), restart, context.random()), null);
    };
  }

  private Edit setDraining(ClusterState state, int nodeId, boolean draining) {
    ClusterView view = buildView(state);
    ObservedNode node = view.findNode(nodeId);
    if (node == null) {
      throw Edit.createRejection("No node has nodeId=" + nodeId);
    }
    if (draining && !node.info().draining()) {
      Optional<String> rejectionReason =
          DecommissionRules.findRejectionReason(view, node, context.getMinCoordinatorCount());
      if (rejectionReason.isPresent() && !view.isComplete()) {
        throw new RpcException(RpcException.Code.UNAVAILABLE, "Not every node has reported yet");
      } else if (rejectionReason.isPresent()) {
        throw Edit.createRejection(
            "Cannot decommission %s: %s".formatted(node.info().name(), rejectionReason.get()));
      }
    }
    return Edit.of(new StateChange.PutNode(node.info().withDraining(draining)));
  }

  private Edit planChanges(ClusterState state) {
    if (stopped || !hasLease()) {
      return Edit.NONE;
    }
    long nowMillis = scheduler.getMillis();
    boolean formed = !state.map().groups().isEmpty();
    nextPlanMillis = nowMillis + (formed ? PLAN_PERIOD_MILLIS : TICK_MILLIS);
    ClusterView view = slowNodes.markSlowNodes(buildView(state), nowMillis);
    metrics.setStatus(buildStatus(view, state));
    membership.convergeVoters(view, publisher.getPublishedMap());
    ErasurePlanner erasure = createErasurePlanner(view, state);
    List<StateChange> changes =
        formed || canForm(view)
            ? PlacementPlanner.planChanges(
                view,
                context.settings().groupCount(),
                unownedRanges.recordView(view),
                context.random())
            : PlacementPlanner.planNodes(view);
    if (!formed && changes.stream().anyMatch(StateChange.PutGroup.class::isInstance)) {
      StateChange.RaiseWireVersion initial = WireVersionCommands.selectInitialVersion(view);
      changes.add(initial);
      if (initial.version() >= ErasureState.WIRE_VERSION) {
        changes.add(erasure.planFormation(context.settings().erasureDeadlineMillis()));
      }
    }
    for (StateChange change : changes) {
      if (change instanceof StateChange.RemoveNode(int nodeId)) {
        tracker.removeNode(nodeId);
      }
    }
    changes.stream().limit(MAX_LOGGED_CHANGES).forEach(change -> LOG.info("Placement: {}", change));
    changes.addAll(formerIdExpiry.planRemovals(state, nowMillis));
    if (formed) {
      changes.addAll(erasure.planChanges(context.settings().erasureDeadlineMillis()));
      if (changes.isEmpty() && erasure.needsEntry()) {
        writer.appendEmptyEntry();
      }
    }
    return new Edit(changes, null);
  }

  private boolean canForm(ClusterView view) {
    List<ObservedNode> storage =
        view.getNodes(node -> node.info().role() == NodeInfo.Role.STORAGE && node.info().live());
    // The next leader would take a replica's node that has no copy of the state for a lost disk.
    return storage.size() >= context.settings().expectedStorageCount()
        && storage.stream().allMatch(node -> node.stateVersion() > 0)
        && scheduler.getMillis() - tracker.getLastArrivalMillis() >= FORMATION_DELAY_MILLIS;
  }

  private ClusterView buildView(ClusterState state) {
    return tracker.buildView(state.map(), log.getVoters(), scheduler.getMillis());
  }

  private ClusterStatus buildStatus(ClusterView view, ClusterState state) {
    return StatusBuilder.buildStatus(
            view,
            state,
            context.getSelf(),
            tracker.isReplacementSuspended(),
            groupId -> tracker.wasRecentlyOpen(groupId, scheduler.getMillis()),
            tracker.findClockSkews(view),
            getWaitReason())
        .withLeaderState(
            membership.listResponsiveVoters(), createErasurePlanner(view, state).buildStatus());
  }

  private ErasurePlanner createErasurePlanner(ClusterView view, ClusterState state) {
    return new ErasurePlanner(
        view, state, context.wallClock().millis() + tracker.computeClockOffsetMillis());
  }

  private @Nullable String getWaitReason() {
    return recovery.isComplete() ? publisher.getWaitReason() : recovery.describeWait();
  }

  private CompletableFuture<?> confirmLeadership() {
    long requestMillis = scheduler.getMillis();
    return log.awaitReadIndex()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                if (!hasLease()) {
                  tracker.restartObservation(scheduler.getMillis());
                }
                confirmedMillis = requestMillis;
              }
            },
            scheduler);
  }

  /** Returns whether this replica had every committed change a short time ago. */
  private boolean hasLease() {
    return scheduler.getMillis() - confirmedMillis < CoordinatorClient.LEADER_LEASE_MILLIS;
  }

  /** Checks the lease first, so that callers do not keep retrying at a deposed leader. */
  private void checkRecovered() {
    if (!recovery.isComplete()) {
      checkLease();
      recovery.checkComplete();
    }
  }

  private void checkLease() {
    if (!hasLease()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "This coordinator has not confirmed its leadership");
    }
  }
}
