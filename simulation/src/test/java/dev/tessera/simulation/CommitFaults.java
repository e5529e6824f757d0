package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.RangeChange;

/**
 * Faults that a commit triggers, because random times would rarely hit the few milliseconds after
 * it.
 */
final class CommitFaults implements SimulatedGroup.Observer {
  private final Simulator simulator;
  private final Cluster cluster;
  private final NodeFaults nodes;
  private final FaultInjector injector;
  private double crashProbability;

  CommitFaults(Cluster cluster, NodeFaults nodes, FaultInjector injector) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.nodes = nodes;
    this.injector = injector;
  }

  /** Sets the probability that a leader crashes after a step of a range move. */
  void setCrashProbability(double probability) {
    crashProbability = probability;
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    if (command instanceof GroupCommand.Open && before.record().epoch() > 0) {
      simulator.scheduleWithin(
          0,
          5 << simulator.drawInt(0, 7),
          () -> injector.requestValidation(group.getId(), before.record()));
    }
    RarePath step = findMoveStep(command, before);
    if (step != null && simulator.drawBoolean(crashProbability)) {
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
