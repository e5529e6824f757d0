package dev.tessera.loadtest.chaos;

import java.util.Locale;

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
  /** A leader is killed and returns with an earlier copy of its data directory. */
  RESTORE_OLD_DISK,
  /** All packets to and from the node are dropped. */
  CUT_OFF_WITNESS,
  CUT_OFF_LEADER,
  SLOW_LEADER_DISK,
  SLOW_FOLLOWER_DISK;

  /** Returns the name used in flags and reports, such as {@code kill-witness}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public boolean isPause() {
    return name().startsWith("PAUSE_");
  }

  public boolean killsNodes() {
    return name().startsWith("KILL_") || replacesDisk();
  }

  public boolean isCutOff() {
    return name().startsWith("CUT_OFF_");
  }

  /** Returns whether signals cannot cause this fault, so that an external program must. */
  public boolean needsHelper() {
    return isCutOff() || name().startsWith("SLOW_");
  }

  public boolean replacesDisk() {
    return this == WIPE_DISK || this == RESTORE_OLD_DISK;
  }

  boolean causesWitnessFailover() {
    return name().contains("WITNESS");
  }

  boolean pausesGateway() {
    return this == PAUSE_GATEWAY || this == PAUSE_WITNESS_AND_GATEWAY;
  }

  /** Returns whether a node wakes that may believe an old epoch to be current. */
  boolean wakesOutdatedNode() {
    return (isPause() || isCutOff()) && this != PAUSE_ALL_COORDINATORS;
  }
}
