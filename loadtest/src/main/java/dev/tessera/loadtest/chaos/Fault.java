package dev.tessera.loadtest.chaos;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A fault that {@code chaos} can inject. Witness, leader and follower are those of the busiest
 * group.
 */
public enum Fault {
  /** No node fails: a baseline, or the cost of range moves alone. */
  NONE,
  KILL_WITNESS,
  PAUSE_WITNESS,
  KILL_ALL_WITNESSES,
  PAUSE_ALL_WITNESSES,
  KILL_GATEWAY,
  PAUSE_GATEWAY,
  /** The gateways return with empty caches. */
  KILL_ALL_GATEWAYS,
  KILL_LEADER,
  PAUSE_LEADER,
  KILL_FOLLOWER,
  PAUSE_FOLLOWER,
  PAUSE_WITNESS_AND_GATEWAY,
  KILL_ALL_COORDINATORS,
  PAUSE_ALL_COORDINATORS,
  KILL_EVERYTHING,
  /** A leader is killed and returns with an empty data directory. */
  WIPE_DISK,
  /** After {@link #WIPE_DISK}, the same node fails again at a step of its recovery. */
  WIPE_DISK_THEN_KILL,
  WIPE_DISK_THEN_PAUSE,
  WIPE_DISK_THEN_WIPE,
  /** A random coordinator loses its data directory, and fails again during its recovery. */
  WIPE_COORDINATOR_THEN_KILL,
  WIPE_COORDINATOR_THEN_PAUSE,
  WIPE_COORDINATOR_THEN_WIPE,
  /** A leader is killed and returns with an earlier copy of its data directory. */
  RESTORE_OLD_DISK,
  /** Ranges move between groups, and a leader fails at a step of a move. */
  MOVE_RANGE_THEN_KILL,
  MOVE_RANGE_THEN_PAUSE,
  MOVE_RANGE_THEN_WIPE,
  /** All packets to and from the node are dropped. */
  CUT_OFF_WITNESS,
  CUT_OFF_ALL_WITNESSES,
  /** Only the packets that the witness sends are dropped. */
  CUT_OFF_WITNESS_ONE_WAY,
  CUT_OFF_LEADER,
  /** The leader, the witness and a coordinator are cut off together. */
  CUT_OFF_ZONE,
  /** A gateway reaches no other node, while clients still reach it. */
  CUT_OFF_GATEWAY,
  /** The witness and a gateway reach only each other, so that an outdated witness gets requests. */
  CUT_OFF_WITNESS_AND_GATEWAY,
  SLOW_LEADER_DISK,
  SLOW_FOLLOWER_DISK,
  /** 5% of the packets to and from the node are dropped. */
  LOSSY_WITNESS,
  LOSSY_LEADER;

  /** Returns the name used in flags and reports, such as {@code kill-witness}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public boolean isPause() {
    return name().startsWith("PAUSE_");
  }

  public boolean killsNodes() {
    return name().contains("KILL") || replacesDisk();
  }

  private boolean isCutOff() {
    return name().startsWith("CUT_OFF_");
  }

  /** Returns whether signals cannot cause this fault, so that an external program must. */
  public boolean needsHelper() {
    return getHelperKind() != null;
  }

  /** Returns the name of this fault for the external program, or null if it needs none. */
  public @Nullable String getHelperKind() {
    return switch (this) {
      case SLOW_LEADER_DISK, SLOW_FOLLOWER_DISK -> "slow-disk";
      case LOSSY_WITNESS, LOSSY_LEADER -> "packet-loss";
      case CUT_OFF_WITNESS_ONE_WAY -> "cut-off-outbound";
      default -> isCutOff() ? "cut-off" : null;
    };
  }

  public boolean replacesDisk() {
    return name().contains("WIPE") || this == RESTORE_OLD_DISK;
  }

  public boolean interruptsRangeMove() {
    return name().startsWith("MOVE_RANGE_");
  }

  /** Returns the steps that this fault can interrupt. Empty for a single fault. */
  public List<FaultStep> getSteps() {
    return switch (this) {
      case WIPE_DISK_THEN_KILL, WIPE_DISK_THEN_PAUSE, WIPE_DISK_THEN_WIPE ->
          List.of(
              FaultStep.START,
              FaultStep.PLACEMENT,
              FaultStep.SNAPSHOT_TRANSFER,
              FaultStep.SNAPSHOT_INSTALLED,
              FaultStep.VOLUME_REPAIR,
              FaultStep.VOTER_CHANGE);
      case WIPE_COORDINATOR_THEN_KILL, WIPE_COORDINATOR_THEN_PAUSE, WIPE_COORDINATOR_THEN_WIPE ->
          List.of(FaultStep.START, FaultStep.VOTER_CHANGE);
      case MOVE_RANGE_THEN_KILL, MOVE_RANGE_THEN_PAUSE, MOVE_RANGE_THEN_WIPE ->
          List.of(FaultStep.RANGE_COPY, FaultStep.RANGE_HANDOFF, FaultStep.RANGE_ADOPTION);
      default -> List.of();
    };
  }

  /** Returns the single fault whose action is applied to the node at one of {@link #getSteps}. */
  public Fault getActionAtStep() {
    if (name().endsWith("_THEN_KILL")) {
      return KILL_LEADER;
    }
    return name().endsWith("_THEN_PAUSE") ? PAUSE_LEADER : WIPE_DISK;
  }

  boolean causesWitnessFailover() {
    return name().contains("WITNESS");
  }

  /** Returns whether a node wakes that may believe an old epoch to be current. */
  boolean wakesOutdatedNode() {
    return (isPause() || isCutOff() || this == MOVE_RANGE_THEN_PAUSE)
        && this != PAUSE_ALL_COORDINATORS;
  }
}
