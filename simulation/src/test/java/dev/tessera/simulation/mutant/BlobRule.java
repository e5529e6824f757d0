package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.CORRECT_RESULT;
import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.REFERENCED_BLOB_RETAINED;
import static dev.tessera.simulation.Scenario.ALL_FAULTS;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.simulation.mutant.Rule.Area;
import dev.tessera.simulation.mutant.Rule.Mutant;
import java.util.List;

/** The rules of the references to blobs, and their deletion. */
enum BlobRule implements Rule {
  COMPLETION_CHECKS_PART_BLOBS(
      replaceValue(
          "BatchTransaction", "!usedBlobs.equals(mutation.object().content().blobs())", "false")),
  COMPLETION_KEEPS_USED_PARTS(
      replaceValue("UploadChanges", "usedNumbers.contains(part.number())", "false")),
  REPLACED_BLOBS_QUEUED(
      skipStatement("BatchTransaction", "blobChanges.addGarbage(change.getReleasedBlobs());")),
  MISSED_DELETIONS_DELIVERED(
      skipStatement(
          "GarbageQueue", "DeletionBacklog.addRows(trim, blobs, state.clockMillis(), changes);")),
  BATCH_ADDS_BACK_REFERENCES(
      skipStatement("BlobChanges", "BackReferences.addRows(owner, blobs, changes);")),
  IMPORT_ADDS_BACK_REFERENCES(
      skipStatement("StateTransition", "BackReferences.addImportedRows(changes);"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(COMPLETION_CHECKS_PART_BLOBS, MOVES, CORRECT_RESULT),
              new Mutant(COMPLETION_KEEPS_USED_PARTS, MOVES, REFERENCED_BLOB_RETAINED),
              new Mutant(REPLACED_BLOBS_QUEUED, MOVES, LIVENESS),
              new Mutant(MISSED_DELETIONS_DELIVERED, ALL_FAULTS, LIVENESS),
              new Mutant(BATCH_ADDS_BACK_REFERENCES, MOVES, REFERENCED_BLOB_RETAINED),
              new Mutant(IMPORT_ADDS_BACK_REFERENCES, MOVES, REFERENCED_BLOB_RETAINED)),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  BlobRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
