package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.RangeChange;
import java.util.List;

/**
 * Faults that a commit triggers, because random times would rarely hit the few milliseconds after
 * it.
 */
final class CommitFaults implements SimulatedGroup.Observer {
  private final Simulator simulator;
  private final Cluster cluster;
  private final NodeFaults nodes;
  private final Administrator administrator;
  private final Workload workload;
  private double crashProbability;
  private boolean enabled;

  CommitFaults(Cluster cluster, NodeFaults nodes, Administrator administrator, Workload workload) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.nodes = nodes;
    this.administrator = administrator;
    this.workload = workload;
  }

  void enable() {
    enabled = true;
    crashProbability = simulator.drawElement(List.of(0.0, 0.0, 0.03, 0.15));
  }

  void disable() {
    enabled = false;
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    Runnable validate = () -> administrator.requestValidation(group.getId(), before.record());
    if (command instanceof GroupCommand.Open && before.record().epoch() > 0) {
      simulator.scheduleWithin(0, 1 << simulator.drawInt(0, 9), validate);
    } else if (command instanceof GroupCommand.Seal
        && !before.record().sealed()
        && simulator.drawBoolean(0.3)) {
      // This starts a confirmation round that races with the fence.
      validate.run();
    }
    RarePath step = findMoveStep(command, before);
    if (step == null || !enabled) {
      return;
    }
    if (command instanceof GroupCommand.ImportChunk chunk && chunk.chunkIndex() == 0) {
      workload.sendWriteBurst();
    }
    if (simulator.drawBoolean(0.15)) {
      cluster.getNetwork().redeliverRequests(group.getLeader().getNode());
    }
    if (simulator.drawBoolean(crashProbability)) {
      simulator.countPath(step);
      SimulatedGroup victim =
          simulator.drawBoolean(0.7) ? group : simulator.drawElement(cluster.getGroups());
      nodes.scheduleEnd(
          simulator.drawInt(0, 2), () -> nodes.crashNode(victim.getLeader().getNode()));
    }
  }

  private static RarePath findMoveStep(GroupCommand command, GroupState before) {
    return switch (command) {
      case GroupCommand.StartMove _ -> RarePath.CRASH_AFTER_START_MOVE;
      case GroupCommand.BeginImport _ -> RarePath.CRASH_AFTER_BEGIN_IMPORT;
      case GroupCommand.ImportChunk _ -> RarePath.CRASH_AFTER_IMPORT_CHUNK;
      case GroupCommand.Seal _ when before.moves().isMoving() -> RarePath.CRASH_AFTER_MOVE_SEAL;
      case GroupCommand.Open open when open.rangeChange() instanceof RangeChange.HandOff ->
          RarePath.CRASH_AFTER_HANDOFF;
      case GroupCommand.Open open when open.rangeChange() instanceof RangeChange.Adopt ->
          RarePath.CRASH_AFTER_ADOPTION;
      case GroupCommand.AbortMove _ -> RarePath.CRASH_AFTER_ABORT_MOVE;
      default -> null;
    };
  }
}
