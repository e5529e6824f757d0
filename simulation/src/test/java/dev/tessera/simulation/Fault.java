package dev.tessera.simulation;

/** The faults and administrative changes that a scenario draws from. */
enum Fault {
  CRASH_WITNESS,
  CRASH_ALL_WITNESSES,
  /** A restart within milliseconds, after which delayed requests reach the new process. */
  RESTART_WITNESS,
  PAUSE_WITNESS,
  PARTITION_WITNESS,
  CHANGE_PREFERRED_WITNESS,
  CRASH_NODE,
  CRASH_LEADER,
  PAUSE_NODE,
  PAUSE_WITNESS_AND_GATEWAY,
  /** All storage nodes restart from older states, while a replaced witness is still cut off. */
  RESTART_STORAGE_BEHIND_WITNESS,
  /** A PUT waits in a paused gateway while its client retries elsewhere and deletes the object. */
  BUFFER_WRITE_IN_PAUSED_GATEWAY,
  /** A client abandons the end of an upload, which arrives after a later part has committed. */
  DELAY_UPLOAD_END,
  DELAY_WRITES,
  PARTITION_NODES,
  JUMP_CLOCK,
  REDELIVER_REQUESTS,
  DEPOSE_LEADER,
  TRANSFER_LEADERSHIP,
  STALL_REPLICAS,
  /** The leader loses its witness, which still reaches followers that apply no entries. */
  PARTITION_WITNESS_FROM_LEADER,
  FILL_DISK,
  /** A gateway loses the leader while the followers apply no entries. */
  REFILL_FROM_LAGGING_FOLLOWER,
  /** One gateway reads from followers that are ahead of the leader, which the others read. */
  REFILL_AHEAD_OF_LEADER,
  /** A gateway reaches only the deposed leader, and possibly the witness of its epoch. */
  ISOLATE_GATEWAY_WITH_LEADER,
  /** The leader loses its witness, while gateways learn of no new epoch or of no commit. */
  HIDE_WITNESS_CHANGE,
  /** The witness is replaced while a gateway's confirmations of its epoch are on their way. */
  DELAY_CONFIRMATIONS,
  PAUSE_GATEWAY,
  CRASH_GATEWAY,
  /** Like {@link #ISOLATE_GATEWAY_WITH_LEADER}, but the other gateways still reach that one. */
  ISOLATE_OWNER_WITH_LEADER,
  FAIL_REPLICA,
  CHANGE_REPLICAS,
  MOVE_RANGE,
  MOVE_RANGE_AND_BACK,
  DELETE_BUCKET,
  RAISE_GENERATION,
  /** Each group starts a new period for the rows of calls, and then a range moves. */
  ROTATE_CALLS
}
