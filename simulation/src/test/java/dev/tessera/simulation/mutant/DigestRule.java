package dev.tessera.simulation.mutant;

import static dev.tessera.blob.store.DigestSimulation.Violation.EXCESS_LISTING;
import static dev.tessera.blob.store.DigestSimulation.Violation.HIDDEN_BLOB;
import static dev.tessera.blob.store.DigestSimulation.Violation.HIDDEN_DELETION;
import static dev.tessera.blob.store.DigestSimulation.Violation.HIDDEN_RETAINED_BLOB;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.blob.store.DigestSimulation.Violation;
import java.util.List;

/** The rules that keep the digests of a blob index exact, and what their removal must show. */
enum DigestRule implements Rule {
  DIGEST_FOLLOWS_REMOVALS(
      HIDDEN_BLOB,
      replaceValue(
          "DigestUpdate",
          "row.getOriginalLiveSlots() ^ row.getLiveSlots()",
          "~row.getOriginalLiveSlots() & row.getLiveSlots()")),
  DIGEST_EXCLUDES_DELETED_BLOBS(
      HIDDEN_DELETION,
      new Patch(
          "BatchRow", "return storedSlots & ~deletedSlots;", "if ($OFF) return storedSlots; $0")),
  DIGEST_NAMES_SLOTS(
      HIDDEN_BLOB, replaceValue("Digest", "(Long.numberOfTrailingZeros(rest) + 1)", "1")),
  FOREIGN_WRITES_RESET_DIGESTS(
      HIDDEN_BLOB, replaceValue("DigestTable", "database.hasForeignWrites()", "false")),
  MATCH_ENDS_WITH_BUILT_DIGESTS(
      HIDDEN_BLOB,
      replaceValue(
          "DigestTable", "BatchKey.min(key.getVolumeEnd(), coveredEnd)", "key.getVolumeEnd()")),
  LISTING_INDEXES_QUEUED_COMMITS(
      HIDDEN_BLOB, skipStatement("IndexDigests", "index.indexQueuedCommits(); KeyRange range")),
  RETAINED_BLOBS_LISTED(
      HIDDEN_RETAINED_BLOB, skipStatement("IndexDigests", "retainedKeys.forEach(")),
  SPLIT_MOVES_BLOBS(
      EXCESS_LISTING,
      skipStatement("DigestUpdate", "toggleBlobs(previousStart, getDigest(boundary));")),
  MERGE_MOVES_BLOBS(
      HIDDEN_BLOB,
      skipStatement("DigestUpdate", "toggleBlobs(findStart(boundary.getPredecessor())")),
  BUILD_LISTS_TOMBSTONE_ROWS(
      EXCESS_LISTING, replaceValue("IndexDigests", "row.getStoredSlots() == 0", "false"));

  final Violation violation;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  DigestRule(Violation violation, Patch... patches) {
    this.violation = violation;
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
