package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.RangeChange;
import java.util.List;
import java.util.stream.Stream;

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
  private RarePath crashStep;
  private boolean enabled;

  CommitFaults(Cluster cluster, NodeFaults nodes, Administrator administrator, Workload workload) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.nodes = nodes;
    this.administrator = administrator;
    this.workload = workload;
  }

  /** Selects the step of range moves, if any, after which leaders crash in this run. */
  void enable() {
    enabled = true;
    List<RarePath> steps =
        Stream.of(RarePath.values())
            .filter(path -> path.name().startsWith("CRASH_AFTER_"))
            .toList();
    crashStep = simulator.drawBoolean(0.6) ? simulator.drawElement(steps) : null;
  }

  void disable() {
    enabled = false;
  }

  /** Lets the failure of the next proposal overtake the result of a {@code StartMove}. */
  @Override
  public void onProposed(SimulatedGroup group, GroupCommand command) {
    if (enabled && command instanceof GroupCommand.StartMove && simulator.drawBoolean(0.15)) {
      group.delayCommits(2);
      simulator.scheduleMicros(0, group.getLeader()::failNextProposal);
    }
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    Runnable validate = () -> administrator.requestValidation(group.getId(), before.record());
    if (command instanceof GroupCommand.Open && before.record().epoch() > 0) {
      if (simulator.drawBoolean(0.6)) {
        validate.run();
      }
      simulator.scheduleWithin(0, 1 << simulator.drawInt(0, 9), validate);
    } else if (command instanceof GroupCommand.Seal
        && !before.record().sealed()
        && simulator.drawBoolean(0.5)) {
      // This starts a confirmation round that races with the fence.
      validate.run();
    }
    RarePath step = findMoveStep(command, before);
    if (step == null || !enabled) {
      return;
    }
    if (command instanceof GroupCommand.BeginImport begin) {
      workload.sendWriteBurst();
      if (simulator.drawBoolean(0.2)) {
        cluster.getGroup(begin.id().sourceGroupId()).getLeader().failNextProposal();
      }
    }
    // Each redelivered chunk is a commit too, so with many chunks the redeliveries would never end.
    boolean isRepeatedChunk =
        command instanceof GroupCommand.ImportChunk
            && before.moves().equals(result.state().moves());
    if (simulator.drawBoolean(0.15) && !isRepeatedChunk) {
      cluster.getNetwork().redeliverRequests(group.getLeader().getNode());
    }
    if (step == crashStep && simulator.drawBoolean(0.4)) {
      simulator.countPath(step);
      SimulatedGroup target =
          simulator.drawBoolean(0.7) ? group : simulator.drawElement(cluster.getGroups());
      nodes.scheduleEnd(
          simulator.drawInt(0, 2), () -> nodes.crashNode(target.getLeader().getNode()));
    }
  }

  static RarePath findMoveStep(GroupCommand command, GroupState before) {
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
