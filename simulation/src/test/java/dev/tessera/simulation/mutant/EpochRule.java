package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Invariant.P3_MONOTONIC_READS;
import static dev.tessera.simulation.Invariant.P4_FAILOVER;
import static dev.tessera.simulation.Invariant.P5_FENCING;
import static dev.tessera.simulation.Scenario.EPOCH_CHANGES;
import static dev.tessera.simulation.Scenario.LEADER_FAILOVER;
import static dev.tessera.simulation.Scenario.MISSING_CONFIRMATIONS;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.Scenario.OLD_EPOCHS;
import static dev.tessera.simulation.Scenario.RECOVERY;
import static dev.tessera.simulation.Scenario.REPLICA_CHANGES;
import static dev.tessera.simulation.Scenario.WITNESS_FAILOVER;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of epoch changes, elections and replica changes. */
enum EpochRule implements Rule {
  ADVANCE_BEFORE_PROPOSAL(
      new Patch("WritePipeline", "advancing = true;", "$0 if ($OFF) onWitnessed.run();"),
      skipStatement("WritePipeline", "onWitnessed.run();")),
  APPLY_TIME_EPOCH_CHECK(
      new Patch("StateTransition", "if (record.sealed()", "if (!$OFF && (record.sealed()"),
      new Patch("StateTransition", "batch.version() <= version", "$0)")),
  NO_PROPOSAL_AFTER_SEAL(
      new Patch(
          "WritePipeline",
          "stopped || (!response.confirming()",
          "(stopped && !$OFF) || (!response.confirming()")),
  WITNESS_KEPT_BESIDE_SLOW_REPLICA(
      new Patch(
          "ConfirmationMonitor",
          "!isConfirmed || nowMillis - lastPollMillis > MAX_POLL_GAP_MILLIS",
          "!$OFF && ($0)")),
  WITNESS_REPLACED_BESIDE_PROMPT_MAJORITY(
      replaceValue("ConfirmationMonitor", "hasPromptMajority(nowMillis)", "false")),
  EPOCH_CHANGE_AFTER_FAILED_PROPOSAL(
      new Patch(
          "WritePipeline",
          "listener.onEpochExhausted(\"a proposal failed",
          "if ($OFF) batchesInFlight--; else $0")),
  FIRST_HEARTBEAT_AT_ANY_CLOCK_ORIGIN(
      replaceValue("WritePipeline", "term.getMillis() - HEARTBEAT_PERIOD_MILLIS", "0")),
  FENCE_BEFORE_OPEN(
      replaceValue("EpochChange", "fenceEpoch(sealed)", "completedFuture(Empty.INSTANCE)")),
  FENCE_BEFORE_HANDOFF(
      new Patch(
          "EpochChange",
          "fenced.thenCompose(",
          "($OFF && open.rangeChange() instanceof RangeChange.HandOff ? completedFuture(Empty.INSTANCE) : fenced).thenCompose(")),
  FENCE_MAJORITY(replaceValue("EpochChange", "sealed.getMajority()", "1")),
  CATCH_UP_BEFORE_CONFIRMING(replaceValue("GroupReplica", "!caughtUp", "false")),
  FENCE_SET_CHANGE_BEFORE_REMOVAL(
      new Patch(
          "ReplicaReconciler",
          "if (!Set.copyOf(record.fenceSet())",
          "if (!($OFF && voters.size() > target.size()) && !Set.copyOf(record.fenceSet())")),
  FAILED_VOTER_REMOVED_BEFORE_PROMOTION(
      replaceValue(
          "VoterAddition", "removeFailedVoters(log, node)", "completedFuture(Empty.INSTANCE)")),
  NO_ADVANCE_AFTER_GAP(
      replaceValue("WitnessShard", "request.previousVersion() > getHighWatermark()", "false")),
  SUSPICION_STARTS_ELECTION(skipStatement("LeaderMonitor", "suspicion = new Suspicion(")),
  LOWER_NODE_ID_WINS_TIE(replaceValue("LeaderMonitor", "nodeId < candidateId", "false"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(ADVANCE_BEFORE_PROPOSAL, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(
                  List.of(APPLY_TIME_EPOCH_CHECK, NO_PROPOSAL_AFTER_SEAL), MOVES, P5_FENCING),
              new Mutant(FIRST_HEARTBEAT_AT_ANY_CLOCK_ORIGIN, WITNESS_FAILOVER, P4_FAILOVER),
              new Mutant(WITNESS_KEPT_BESIDE_SLOW_REPLICA, MISSING_CONFIRMATIONS, LIVENESS),
              new Mutant(
                  WITNESS_REPLACED_BESIDE_PROMPT_MAJORITY, MISSING_CONFIRMATIONS, P4_FAILOVER),
              new Mutant(FENCE_BEFORE_OPEN, EPOCH_CHANGES, P5_FENCING),
              new Mutant(FENCE_BEFORE_HANDOFF, MOVES, P5_FENCING),
              new Mutant(FENCE_MAJORITY, EPOCH_CHANGES, P5_FENCING),
              new Mutant(CATCH_UP_BEFORE_CONFIRMING, OLD_EPOCHS, P5_FENCING),
              new Mutant(FAILED_VOTER_REMOVED_BEFORE_PROMOTION, RECOVERY, LIVENESS),
              new Mutant(SUSPICION_STARTS_ELECTION, LEADER_FAILOVER, LIVENESS),
              new Mutant(LOWER_NODE_ID_WINS_TIE, LEADER_FAILOVER, LIVENESS),
              new Mutant(ADVANCE_BEFORE_PROPOSAL, EPOCH_CHANGES, P3_MONOTONIC_READS)),
          List.of(
              new RedundantRule(
                  APPLY_TIME_EPOCH_CHECK,
                  MOVES,
                  "the leader proposes no batch after its Seal, and Raft rejects other terms"),
              new RedundantRule(
                  NO_PROPOSAL_AFTER_SEAL, MOVES, "the state machine rejects the batch"),
              new RedundantRule(
                  NO_ADVANCE_AFTER_GAP,
                  OLD_EPOCHS,
                  "one advance is in flight, and a failed one ends the epoch"),
              new RedundantRule(
                  FENCE_SET_CHANGE_BEFORE_REMOVAL,
                  REPLICA_CHANGES,
                  "a removed replica still honors a fence"),
              new RedundantRule(
                  EPOCH_CHANGE_AFTER_FAILED_PROPOSAL,
                  OLD_EPOCHS,
                  "the gateway's retry commits a higher version")));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  EpochRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
