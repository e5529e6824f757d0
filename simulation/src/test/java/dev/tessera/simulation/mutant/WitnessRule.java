package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Invariant.P5_FENCING;
import static dev.tessera.simulation.Scenario.CORRUPT_WITNESS;
import static dev.tessera.simulation.Scenario.EPOCH_CHANGES;
import static dev.tessera.simulation.Scenario.FAULTY_MEMORY;
import static dev.tessera.simulation.Scenario.OLD_EPOCHS;
import static dev.tessera.simulation.Scenario.WITNESS_FAILOVER;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of the witness: its confirmations, tables and replay. */
enum WitnessRule implements Rule {
  EPOCH_CONFIRMATION(
      replaceValue(
          "WitnessShard",
          "rounds.confirmEpoch(confirmation)",
          "CompletableFuture.completedFuture(Empty.INSTANCE)")),
  CONFIRMATION_MAJORITY(
      replaceValue("EpochConfirmation", "count >= record.getMajority()", "count >= 1")),
  ROUND_AFTER_ARRIVAL(
      new Patch(
          "ConfirmationRounds",
          "recordConfirmation(node, round)",
          "recordConfirmation(node, $OFF ? nextRound++ : round)")),
  WITNESS_EPOCH_MATCH(replaceValue("WitnessService", "shard.getEpoch() != epoch", "false")),
  FLOOR(replaceValue("WitnessShard", "table.getFloor()", "0")),
  REPLAY_CONTIGUITY(
      replaceValue("ChangeLogReplay", "record.version() < table.getFloor()", "false")),
  STANDBY_CATCHES_UP(
      replaceValue(
          "ChangeLogReplay",
          "table.getFloor() <= previous.highWatermark()",
          "previous.highWatermark() > 0")),
  REPLAY_FROM_CURRENT_REPLICA(
      new Patch("ChangeLogReplay", "startVersion, previous.highWatermarkIndex()", "$OFF ? 0 : $0"),
      replaceValue(
          "StandbyTable",
          "record.getReplicasLeaderFirst()",
          "record.getReplicasLeaderFirst().reversed()")),
  TABLE_KEPT_ONLY_FROM_PRECEDING_EPOCH(
      replaceValue("WitnessService", "previous.getEpoch() == record.epoch() - 1", "true")),
  WITNESS_INCARNATION(
      replaceValue("WitnessService", "!record.witness().equals(identity)", "false")),
  NO_REPEATED_GRANT(
      replaceValue(
          "WitnessService", "record.epoch() <= grantedEpochs.getOrDefault(groupId, 0)", "false")),
  TABLE_CHECKSUMS(skipStatement("ChecksummedVersions", "corrupt = true;")),
  CORRUPT_TABLE_DISCARDED(replaceValue("WitnessService", "!request.discardTable()", "true"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(EPOCH_CONFIRMATION, EPOCH_CHANGES, P5_FENCING),
              new Mutant(CONFIRMATION_MAJORITY, EPOCH_CHANGES, P5_FENCING),
              new Mutant(ROUND_AFTER_ARRIVAL, EPOCH_CHANGES, P5_FENCING),
              new Mutant(WITNESS_EPOCH_MATCH, OLD_EPOCHS, P5_FENCING),
              new Mutant(FLOOR, EPOCH_CHANGES, P2_FRESHNESS),
              new Mutant(
                  List.of(REPLAY_CONTIGUITY, REPLAY_FROM_CURRENT_REPLICA),
                  EPOCH_CHANGES,
                  P2_FRESHNESS),
              new Mutant(STANDBY_CATCHES_UP, WITNESS_FAILOVER, P2_FRESHNESS),
              new Mutant(TABLE_KEPT_ONLY_FROM_PRECEDING_EPOCH, OLD_EPOCHS, P2_FRESHNESS),
              new Mutant(WITNESS_INCARNATION, WITNESS_FAILOVER, P2_FRESHNESS),
              new Mutant(NO_REPEATED_GRANT, OLD_EPOCHS, P2_FRESHNESS),
              new Mutant(TABLE_CHECKSUMS, FAULTY_MEMORY, P2_FRESHNESS),
              new Mutant(CORRUPT_TABLE_DISCARDED, CORRUPT_WITNESS, P2_FRESHNESS)),
          List.of(
              new RedundantRule(
                  REPLAY_CONTIGUITY,
                  EPOCH_CHANGES,
                  "a replica that has applied the Open returns no gap"),
              new RedundantRule(
                  REPLAY_FROM_CURRENT_REPLICA, EPOCH_CHANGES, "the replay stops at the gap")));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  WitnessRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
