package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.blob.ReconcilerSimulation.Violation.DELETED_BLOB_REVIVED;
import static dev.tessera.simulation.blob.ReconcilerSimulation.Violation.NO_CONVERGENCE;
import static dev.tessera.simulation.blob.ReconcilerSimulation.Violation.REFERENCED_BLOB_DELETED;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.simulation.blob.ReconcilerSimulation.Violation;
import java.util.List;

/** The rules by which a storage node decides about its blobs, and what their removal must show. */
enum ReconcilerRule implements Rule {
  IMPORTED_ROWS_INDEXED(
      REFERENCED_BLOB_DELETED,
      skipStatement("StateTransition", "BackReferences.addImportedRows(changes);")),
  BUILD_STARTS_WITHOUT_IMPORT(
      REFERENCED_BLOB_DELETED,
      replaceValue("BackReferences", "state.moves().incoming() != null", "false")),
  BUILD_COMPLETES_BEFORE_USE(
      REFERENCED_BLOB_DELETED,
      replaceValue("ReferenceState", "state.buildPosition == null", "true")),
  EACH_RESPONSE_IS_COMPLETE(
      REFERENCED_BLOB_DELETED,
      replaceValue("ReferenceIndex", "ReferencePage::isComplete", "_ -> true")),
  PRUNING_KEEPS_IMPORTS(
      REFERENCED_BLOB_DELETED,
      replaceValue(
          "BackReferences",
          "storedRanges.stream().noneMatch(range -> range.contains(owner))",
          "true")),
  LOOKUP_READS_VERSIONS(
      REFERENCED_BLOB_DELETED,
      replaceValue("BlobRows", "RowKeys.getVersionRows(range)", "RowKeys.getUploadRows(range)")),
  LOOKUP_READS_PARTS(
      REFERENCED_BLOB_DELETED,
      replaceValue("BlobRows", "RowKeys.getPartRows(range)", "RowKeys.getUploadRows(range)")),
  LOOKUP_SKIPS_STALE_ROWS(
      DELETED_BLOB_REVIVED,
      replaceValue("ReferenceQueries", "!unreferenced.contains(blob)", "true")),
  RESPONSES_TILE_KEY_SPACE(
      REFERENCED_BLOB_DELETED,
      replaceValue("ReferenceIndex", "!gaps.isEmpty()", "pages.isEmpty()")),
  LISTING_CONTINUES_AT_LOWEST_END(
      NO_CONVERGENCE,
      new Patch(
          "ReferenceIndex",
          ".min(BlobRef.NAME_ORDER)",
          ".min($OFF ? BlobRef.NAME_ORDER.reversed() : BlobRef.NAME_ORDER)")),
  ORPHAN_IS_FENCED(
      REFERENCED_BLOB_DELETED, replaceValue("BlobDecision", "facts.isFenced()", "true")),
  FENCE_IS_LOWEST_OF_ALL_GROUPS(
      REFERENCED_BLOB_DELETED,
      replaceValue(
          "ReferenceIndex",
          "pages.stream().mapToInt(ReferencePage::minGeneration).min()",
          "pages.stream().mapToInt(ReferencePage::minGeneration).max()")),
  FENCE_INCLUDES_SECOND_REPLICA(
      REFERENCED_BLOB_DELETED,
      replaceValue("ReferenceSource", "Math.min(leaderFence, secondFence)", "leaderFence")),
  SECOND_REPLICA_IS_ANOTHER(
      REFERENCED_BLOB_DELETED, skipStatement("ReferenceSource", "selection.startSecondRead();")),
  HISTORY_CHECKED_BEFORE_DELETION(
      REFERENCED_BLOB_DELETED, skipStatement("BlobResolver", "source.checkHistory();")),
  SKIPPED_EPOCH_ENDS_QUERY(
      REFERENCED_BLOB_DELETED,
      replaceValue("GroupReplicas", "epoch - firstEpoch > MAX_EPOCH_ADVANCE", "false")),
  RESTARTING_GROUP_NOT_READ(
      REFERENCED_BLOB_DELETED, replaceValue("GroupReplicas", "group.isRestarting(epoch)", "false")),
  STATE_READ_BEFORE_QUERY(
      DELETED_BLOB_REVIVED,
      new Patch(
          "BlobResolver",
          "Evidence evidence = source.findReferences(blobs);",
          "$0 if ($OFF) states.putAll(readStates(blobs));"));

  final Violation violation;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  ReconcilerRule(Violation violation, Patch... patches) {
    this.violation = violation;
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
