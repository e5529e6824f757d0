package dev.tessera.simulation;

import static dev.tessera.simulation.Fault.BUFFER_WRITE_IN_PAUSED_GATEWAY;
import static dev.tessera.simulation.Fault.CHANGE_PREFERRED_WITNESS;
import static dev.tessera.simulation.Fault.CHANGE_REPLICAS;
import static dev.tessera.simulation.Fault.CRASH_ALL_WITNESSES;
import static dev.tessera.simulation.Fault.CRASH_GATEWAY;
import static dev.tessera.simulation.Fault.CRASH_LEADER;
import static dev.tessera.simulation.Fault.CRASH_NODE;
import static dev.tessera.simulation.Fault.CRASH_WITNESS;
import static dev.tessera.simulation.Fault.DELAY_CONFIRMATIONS;
import static dev.tessera.simulation.Fault.DELAY_UPLOAD_END;
import static dev.tessera.simulation.Fault.DELAY_WRITES;
import static dev.tessera.simulation.Fault.DELETE_BUCKET;
import static dev.tessera.simulation.Fault.DEPOSE_LEADER;
import static dev.tessera.simulation.Fault.FAIL_REPLICA;
import static dev.tessera.simulation.Fault.HIDE_WITNESS_CHANGE;
import static dev.tessera.simulation.Fault.ISOLATE_GATEWAY_WITH_LEADER;
import static dev.tessera.simulation.Fault.ISOLATE_OWNER_WITH_LEADER;
import static dev.tessera.simulation.Fault.JUMP_CLOCK;
import static dev.tessera.simulation.Fault.MOVE_RANGE;
import static dev.tessera.simulation.Fault.MOVE_RANGE_AND_BACK;
import static dev.tessera.simulation.Fault.PARTITION_NODES;
import static dev.tessera.simulation.Fault.PARTITION_WITNESS;
import static dev.tessera.simulation.Fault.PARTITION_WITNESS_FROM_LEADER;
import static dev.tessera.simulation.Fault.PAUSE_GATEWAY;
import static dev.tessera.simulation.Fault.PAUSE_NODE;
import static dev.tessera.simulation.Fault.PAUSE_WITNESS;
import static dev.tessera.simulation.Fault.PAUSE_WITNESS_AND_GATEWAY;
import static dev.tessera.simulation.Fault.RAISE_GENERATION;
import static dev.tessera.simulation.Fault.REDELIVER_REQUESTS;
import static dev.tessera.simulation.Fault.REFILL_AHEAD_OF_LEADER;
import static dev.tessera.simulation.Fault.REFILL_FROM_LAGGING_FOLLOWER;
import static dev.tessera.simulation.Fault.RESTART_STORAGE_BEHIND_WITNESS;
import static dev.tessera.simulation.Fault.RESTART_WITNESS;
import static dev.tessera.simulation.Fault.ROTATE_CALLS;
import static dev.tessera.simulation.Fault.STALL_REPLICAS;
import static dev.tessera.simulation.Fault.TRANSFER_LEADERSHIP;

import java.util.List;
import java.util.stream.Stream;

/** A family of runs. A seed selects one, and then a random subset of its faults. */
public enum Scenario {
  /** Only witnesses fail, so P4 applies. */
  WITNESS_FAILOVER(
      CRASH_WITNESS,
      CRASH_ALL_WITNESSES,
      RESTART_WITNESS,
      PAUSE_WITNESS,
      PARTITION_WITNESS,
      CHANGE_PREFERRED_WITNESS),
  OLD_EPOCHS(
      RESTART_WITNESS,
      PARTITION_WITNESS,
      CHANGE_PREFERRED_WITNESS,
      RESTART_STORAGE_BEHIND_WITNESS,
      REDELIVER_REQUESTS,
      STALL_REPLICAS,
      DEPOSE_LEADER,
      TRANSFER_LEADERSHIP),
  PAUSES(
      PAUSE_NODE,
      PAUSE_WITNESS_AND_GATEWAY,
      BUFFER_WRITE_IN_PAUSED_GATEWAY,
      DELAY_UPLOAD_END,
      JUMP_CLOCK,
      STALL_REPLICAS),
  MOVES(MOVE_RANGE, MOVE_RANGE, MOVE_RANGE_AND_BACK, MOVE_RANGE_AND_BACK, RAISE_GENERATION),
  BUCKET_DELETION(DELETE_BUCKET, DELETE_BUCKET, DELETE_BUCKET, MOVE_RANGE, CRASH_NODE),
  LAGGING_REPLICAS(
      REFILL_FROM_LAGGING_FOLLOWER,
      REFILL_FROM_LAGGING_FOLLOWER,
      REFILL_AHEAD_OF_LEADER,
      CRASH_LEADER,
      RESTART_WITNESS,
      FAIL_REPLICA),
  EPOCH_CHANGES(
      PARTITION_WITNESS_FROM_LEADER,
      PARTITION_WITNESS_FROM_LEADER,
      CHANGE_PREFERRED_WITNESS,
      DEPOSE_LEADER,
      ISOLATE_GATEWAY_WITH_LEADER,
      HIDE_WITNESS_CHANGE,
      DELAY_CONFIRMATIONS),
  REPLICA_CHANGES(
      CHANGE_REPLICAS, CHANGE_REPLICAS, MOVE_RANGE, CRASH_LEADER, FAIL_REPLICA, PARTITION_NODES),
  /** The only fault is a marker table that loses every update. */
  CORRUPT_WITNESS,
  ALL_FAULTS(Fault.values()),
  /** One machine fails during a procedure; see {@link RecoveryCase}. */
  RECOVERY(MOVE_RANGE, DELETE_BUCKET),
  /** The load is high enough for the groups to move ranges by themselves. */
  BALANCING(MOVE_RANGE, CRASH_LEADER, DEPOSE_LEADER, PAUSE_NODE, REDELIVER_REQUESTS),

  /** A witness renews stale entries, and is lost before an audit samples one. */
  LOST_CORRUPT_WITNESS,
  /** The only fault is a marker table whose slots exceed every version. */
  EXCESSIVE_MARKERS,
  /** Slots, floors and high watermarks are overwritten, and their checksums are not. */
  FAULTY_MEMORY,
  /** See {@link LeaderFaults}. */
  LEADER_FAILOVER(PAUSE_NODE, PARTITION_NODES),
  /** See {@link LostRow}. */
  DIVERGED_LEADER(MOVE_RANGE),
  /** Calls are retried across new periods of their rows, moves and restarts. */
  CALL_PERIODS(ROTATE_CALLS, ROTATE_CALLS, CRASH_LEADER),
  /** Writes wait in gateways whose clocks keep running, while leaders and owners change. */
  DELAYED_WRITES(DELAY_WRITES, DELAY_WRITES, MOVE_RANGE, TRANSFER_LEADERSHIP),
  /** See {@link TenantClients}. */
  TENANTS(
      MOVE_RANGE,
      MOVE_RANGE,
      MOVE_RANGE_AND_BACK,
      CRASH_LEADER,
      DEPOSE_LEADER,
      RESTART_WITNESS,
      REFILL_FROM_LAGGING_FOLLOWER,
      REFILL_AHEAD_OF_LEADER,
      PAUSE_NODE),
  /** See {@link ErasureChecker}. */
  ERASURE(
      MOVE_RANGE, MOVE_RANGE, MOVE_RANGE_AND_BACK, CRASH_LEADER, DEPOSE_LEADER, RESTART_WITNESS),
  /** See {@link EventChecker}. */
  NOTIFICATIONS(
      MOVE_RANGE,
      MOVE_RANGE_AND_BACK,
      DELAY_WRITES,
      DELAY_WRITES,
      CRASH_LEADER,
      DEPOSE_LEADER,
      CHANGE_REPLICAS),
  /** The notification rules come and go while writes are delayed. */
  RULE_CHANGES(DELAY_WRITES, DELAY_WRITES, DELAY_WRITES, MOVE_RANGE),
  /** The gateways form a cache pool, whose owners are paused, dead or in an old epoch. */
  POOLED_READS(
      PAUSE_GATEWAY,
      CRASH_GATEWAY,
      ISOLATE_OWNER_WITH_LEADER,
      HIDE_WITNESS_CHANGE,
      DELAY_CONFIRMATIONS,
      PARTITION_NODES,
      REDELIVER_REQUESTS,
      MOVE_RANGE),
  /** The same pool, with the faults that delay and repeat writes. */
  POOLED_WRITES(
      PAUSE_GATEWAY,
      CRASH_GATEWAY,
      DELAY_WRITES,
      BUFFER_WRITE_IN_PAUSED_GATEWAY,
      DELAY_UPLOAD_END,
      REDELIVER_REQUESTS,
      CRASH_LEADER,
      MOVE_RANGE,
      DELETE_BUCKET),
  /** Writes wait in gateways while the storage nodes restart, and so forget the later writes. */
  RESTORED_LEADERS(DELAY_WRITES, DELAY_WRITES, DELAY_WRITES, RESTART_STORAGE_BEHIND_WITNESS),
  /** See {@link WitnessFaults}. */
  MISSING_CONFIRMATIONS(PAUSE_NODE, PARTITION_WITNESS);

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Fault> faults;

  Scenario(Fault... faults) {
    this.faults = List.of(faults);
  }

  /** Returns the scenarios that {@code seed} runs, each on a new cluster. */
  static List<Scenario> selectScenarios(long seed) {
    // ALL_FAULTS gets three shares. The scenarios after it run with an earlier one.
    int lastIndex = List.of(values()).indexOf(ALL_FAULTS);
    Scenario scenario = values()[Math.min(Math.floorMod(seed, lastIndex + 3), lastIndex)];
    if (scenario == WITNESS_FAILOVER) {
      return List.of(scenario, MISSING_CONFIRMATIONS);
    }
    if (scenario == REPLICA_CHANGES) {
      return List.of(scenario, RECOVERY);
    }
    if (scenario == LAGGING_REPLICAS) {
      return List.of(scenario, CALL_PERIODS, NOTIFICATIONS, RULE_CHANGES);
    }
    if (scenario == OLD_EPOCHS) {
      // A run of ERASURE lasts minutes of virtual time.
      return Math.floorMod(seed, 5) == 1
          ? List.of(scenario, TENANTS, ERASURE)
          : List.of(scenario, TENANTS);
    }
    if (scenario == EPOCH_CHANGES) {
      return List.of(scenario, POOLED_READS);
    }
    if (scenario == BUCKET_DELETION) {
      return List.of(scenario, POOLED_WRITES);
    }
    if (scenario == PAUSES) {
      return List.of(scenario, LEADER_FAILOVER, DELAYED_WRITES, RESTORED_LEADERS);
    }
    if (scenario == MOVES) {
      return List.of(scenario, BALANCING, DIVERGED_LEADER);
    }
    return scenario.corruptsTable()
        ? Stream.of(values()).filter(Scenario::corruptsTable).toList()
        : List.of(scenario);
  }

  boolean usesPool() {
    return this == POOLED_READS || this == POOLED_WRITES;
  }

  boolean corruptsTable() {
    return faults.isEmpty();
  }

  List<Fault> getFaults() {
    return faults;
  }
}
