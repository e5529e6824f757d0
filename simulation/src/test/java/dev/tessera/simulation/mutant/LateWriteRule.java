package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.ABANDONED_WRITE_ORDER;
import static dev.tessera.simulation.Invariant.NO_LATE_WRITE;
import static dev.tessera.simulation.Scenario.EPOCH_CHANGES;
import static dev.tessera.simulation.Scenario.PAUSES;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of the order of delayed writes: stamps, fences and deadlines. */
enum LateWriteRule implements Rule {
  WRITE_DEADLINE(
      replaceValue("StateTransition", "request.deadlineMillis() < clockMillis", "false")),
  CLOCK_GAP_CLOSES_CONNECTIONS(
      replaceValue("GroupClocks", "stepMillis <= MAX_STEP_MILLIS", "true")),
  STAMP_CHECK(replaceValue("StateTransition", "isStale.test(index)", "false")),
  STAMP_FROM_CURRENT_EPOCH(
      skipStatement("FirstVersionTable", "Arrays.fill(evictedVersions, openVersion);")),
  STAMP_ONLY_WHILE_CONNECTED(
      new Patch(
          "GroupWriter",
          "connection.pollProofNanos();",
          "$0 if ($OFF && proofNanos == ClientConnection.DISCONNECTED) proofNanos = Long.MAX_VALUE;")),
  STAMP_PRECEDES_PROOF(
      replaceValue(
          "GroupWriter",
          "calls.getDirectory().getCommittedVersionBefore(groupId, proofNanos)",
          "calls.getDirectory().getCommittedVersion(groupId)")),
  NO_TRUST_AFTER_PROOF(
      new Patch(
          "CommittedVersions",
          "history.findVersionBefore(nanos",
          "$0 + ($OFF && nanos != Long.MAX_VALUE ? 200_000_000 : 0)")),
  PART_FENCES_ITS_UPLOAD(replaceValue("WriteFence", "hashAnyPart(put.uploadId())", "0")),
  PENDING_BATCH_FENCES(
      replaceValue("WriteFence", "batch.firstVersionsByHash().getOrDefault(hash, 0L)", "0L")),
  FINISHED_BATCH_FENCES(
      skipStatement("WriteFence", "firstVersions.raiseVersion(hash, write.firstVersion());"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(WRITE_DEADLINE, PAUSES, NO_LATE_WRITE),
              new Mutant(CLOCK_GAP_CLOSES_CONNECTIONS, PAUSES, NO_LATE_WRITE),
              new Mutant(STAMP_CHECK, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(STAMP_FROM_CURRENT_EPOCH, EPOCH_CHANGES, ABANDONED_WRITE_ORDER),
              new Mutant(STAMP_ONLY_WHILE_CONNECTED, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(STAMP_PRECEDES_PROOF, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(NO_TRUST_AFTER_PROOF, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(PART_FENCES_ITS_UPLOAD, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(PENDING_BATCH_FENCES, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(FINISHED_BATCH_FENCES, PAUSES, ABANDONED_WRITE_ORDER)),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  LateWriteRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
