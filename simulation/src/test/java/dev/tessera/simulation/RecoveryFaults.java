package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.rpc.NodeRef;
import dev.tessera.simulation.RecoveryCase.Failure;
import java.util.List;

/**
 * Runs a {@link RecoveryCase}. Only one machine ever fails, so the others must serve while it is
 * down, and the procedure must finish after it returns.
 */
final class RecoveryFaults implements SimulatedGroup.Observer {
  /** An attempt can skip a step, for example if the bucket is not empty. */
  private static final int MAX_ATTEMPT_COUNT = 50;

  private static final int FAILOVER_MILLIS = 3_000;
  private static final int PLACEMENT_TIMEOUT_MILLIS = 30_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final FaultInjector injector;
  private final SimulatedCoordinator coordinator;
  private final RecoveryCase recoveryCase;
  private StorageNode failingNode;
  private boolean enabled;
  private boolean injected;

  RecoveryFaults(Cluster cluster, FaultInjector injector, RecoveryCase recoveryCase) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.injector = injector;
    this.coordinator = new SimulatedCoordinator(cluster);
    this.recoveryCase = recoveryCase;
  }

  void runCase(Runnable checkService) {
    coordinator.start();
    // The planner first spreads the random initial placement over the zones.
    simulator.runFor(simulator.drawInt(0, 8_000));
    cluster.getGroups().forEach(group -> group.addObserver(this));
    simulator.setPathListener(step -> onStep(step, simulator.drawElement(cluster.getGroups())));
    enabled = true;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !injected; attempt++) {
      startProcedure();
      for (int count = 0; count < 100 && !injected; count++) {
        simulator.runFor(50);
      }
    }
    simulator.runUntil(
        Invariant.LIVENESS, 0, () -> injected ? null : "no attempt has reached " + recoveryCase);

    if (recoveryCase.failure() == Failure.WIPE && simulator.drawBoolean(0.5)) {
      simulator.runFor(simulator.drawInt(0, FAILOVER_MILLIS));
    } else {
      simulator.runFor(FAILOVER_MILLIS);
      checkService.run();
    }
    switch (recoveryCase.failure()) {
      case KILL -> failingNode.start();
      case PAUSE -> failingNode.getProcess().resume(0);
      case WIPE -> failingNode.startWithEmptyDisk();
    }
    cluster.publishMap();
    simulator.runUntil(
        Invariant.LIVENESS, PLACEMENT_TIMEOUT_MILLIS, coordinator::findLeavingReplica);
    coordinator.stop();
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    onStep(CommitFaults.findMoveStep(command, before), group);
    simulator.countPathIf(command instanceof GroupCommand.Seal, RarePath.EPOCH_SEALED);
    simulator.countPathIf(
        !before.record().fenceSet().containsAll(group.getRecord().fenceSet()),
        RarePath.FENCE_SET_CHANGED);
    if (command instanceof GroupCommand.Batch batch) {
      batch.requests().stream()
          .flatMap(request -> request.mutations().stream())
          .forEach(mutation -> {
            simulator.countPathIf(
                mutation instanceof Mutation.CloseBucket, RarePath.BUCKET_CLOSE_COMMITTED);
            simulator.countPathIf(
                mutation instanceof Mutation.ReopenBucket, RarePath.BUCKET_REOPEN_COMMITTED);
          });
    }
  }

  private void startProcedure() {
    switch (recoveryCase.procedure()) {
      case REPLICA_REPLACEMENT -> {
        // This node is alone in its zone, so it also receives the new replicas.
        failingNode = cluster.getStorageNodes().get(SimulatedCoordinator.ZONE_COUNT - 1);
        failingNode.crash();
        failingNode.startWithEmptyDisk();
        cluster.publishMap();
      }
      case DECOMMISSIONING -> {
        // These two nodes share a zone, so either can replace the other.
        NodeRef first = cluster.getStorageNodes().getFirst().getSelf();
        NodeRef second = cluster.getStorageNodes().get(SimulatedCoordinator.ZONE_COUNT).getSelf();
        coordinator.drainNode(cluster.getGroup(1).getVoters().contains(first) ? first : second);
      }
      case RANGE_MOVE -> injector.injectFault(Fault.MOVE_RANGE);
      case BUCKET_DELETION -> injector.injectFault(Fault.DELETE_BUCKET);
    }
  }

  private void onStep(RarePath step, SimulatedGroup group) {
    if (!enabled || step != recoveryCase.step()) {
      return;
    }
    enabled = false;
    if (failingNode == null) {
      failingNode =
          simulator.drawBoolean(0.4) ? group.getLeader().getNode() : drawReplicaNode(group);
    }
    simulator.scheduleMicros(
        0,
        () -> {
          simulator.trace(() -> "inject " + recoveryCase + " node=" + failingNode);
          if (recoveryCase.failure() == Failure.PAUSE) {
            failingNode.getProcess().pause();
          } else {
            failingNode.crash();
          }
          cluster.publishMap();
          injected = true;
        });
  }

  private StorageNode drawReplicaNode(SimulatedGroup group) {
    List<NodeRef> replicas =
        simulator.drawBoolean(0.5) ? group.getVoters() : cluster.getPlacement(group).replicas();
    return (StorageNode) cluster.findNode(simulator.drawElement(replicas));
  }
}
