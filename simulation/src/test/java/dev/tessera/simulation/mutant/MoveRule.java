package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.BUCKET_SETTINGS;
import static dev.tessera.simulation.Invariant.BUCKET_STATE;
import static dev.tessera.simulation.Invariant.CORRECT_RESULT;
import static dev.tessera.simulation.Invariant.DISTINCT_DATES;
import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.P1_DURABILITY;
import static dev.tessera.simulation.Invariant.P2_FRESHNESS;
import static dev.tessera.simulation.Invariant.SINGLE_OWNER;
import static dev.tessera.simulation.Scenario.BALANCING;
import static dev.tessera.simulation.Scenario.BUCKET_DELETION;
import static dev.tessera.simulation.Scenario.DIVERGED_LEADER;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.simulation.mutant.Rule.Area;
import dev.tessera.simulation.mutant.Rule.Mutant;
import dev.tessera.simulation.mutant.Rule.RedundantRule;
import java.util.List;

/** The rules of range moves and balancing. */
enum MoveRule implements Rule {
  MERGE_KEEPS_LATER_ARRIVAL(
      replaceValue(
          "OwnedRanges",
          "Math.max(previous.arrivalVersion(), owned.arrivalVersion())",
          "Math.min(previous.arrivalVersion(), owned.arrivalVersion())")),
  ADOPTION_BEFORE_READ(
      replaceValue(
          "MetadataService",
          "replica.awaitAdoption(request.queries().getFirst().getStart())",
          "completedFuture(Empty.INSTANCE)"),
      new Patch(
          "MetadataService",
          "new QueryEvaluator(view, state.record())",
          "new QueryEvaluator(view, !$OFF || state.moves().incoming() == null ? state.record()"
              + " : new EpochRecord(0, false, 0, null, List.of(new dev.tessera.protocol.metadata.OwnedRange(state.moves().incoming().range(), 0)), null, List.of()))")),
  HANDOFF_BEFORE_ADOPTION(
      new Patch(
          "RangeMover",
          "adoptionDecision = decision;",
          "$0 if ($OFF) decision.complete(new RangeChange.Adopt(id, 0, java.util.List.of()));")),
  MOVED_ROWS_VERIFIED(
      replaceValue("SegmentVerifier", "Arrays.equals(response.digest(), expectedDigest)", "true")),
  WRITTEN_ROWS_MOVE(skipStatement("SegmentEncoder", "values.put(put.key(), put.value());")),
  ROW_DELETIONS_MOVE(skipStatement("SegmentEncoder", "removedRows.add(delete.key());")),
  CHANGED_VERSIONS_MOVE(
      new Patch(
          "SegmentEncoder",
          "private boolean isScanned(byte[] row) {",
          "$0 if ($OFF && row[0] == 'V') return false;")),
  LAST_SCANNED_ROW_TRACKED(
      new Patch(
          "SegmentEncoder",
          "Arrays.compareUnsigned(row, lastScannedRow) <= 0",
          "Arrays.compareUnsigned(row, lastScannedRow) <= ($OFF ? -1 : 0)")),
  SEAL_ENDS_SEGMENT(skipStatement("RangeExporter", "endSegment(store, /* maxPageBytes= */ 0);")),
  SCAN_ENDS_BEFORE_SEAL(
      new Patch("RangeCopy", "isScanImported = segment.isScanFinished()", "$0 || $OFF")),
  TAIL_IMPORTED_BEFORE_HANDOFF(
      replaceValue(
          "RangeCopy",
          "imported.thenApply(_ -> Empty.INSTANCE)",
          "completedFuture(Empty.INSTANCE)")),
  CHUNKS_IMPORTED_IN_ORDER(
      replaceValue("StateTransition", "command.chunkIndex() > incoming.nextChunkIndex()", "false")),
  SETTINGS_MOVE_WITH_RANGE(
      replaceValue(
          "RangeRows",
          "BucketFence.CODEC.decode(row.value())",
          "new BucketFence(BucketFence.CODEC.decode(row.value()).attempt(), BucketFence.CODEC.decode(row.value()).closed(), null)")),
  CHUNK_IMPORTED_ONCE(
      replaceValue("StateTransition", "command.chunkIndex() == incoming.nextChunkIndex()", "true")),
  IMPORT_BEGINS_ONCE(replaceValue("StateTransition", "moves.hasSeen(begin.id())", "false")),
  RANGE_CLEARED_BEFORE_IMPORT(
      skipStatement("StateTransition", "RangeRows.clearRange(begin.range(), view, changes);")),
  RANGE_CLEARED_AFTER_HANDOFF(
      skipStatement("StateTransition", "RangeRows.clearRange(outgoing.range(), view, changes);")),
  GENERATION_LIMIT_MOVES(
      replaceValue(
          "StateTransition", "Math.max(minGeneration, adopt.minGeneration())", "minGeneration")),
  BUCKET_FENCE_MOVES(
      skipStatement("RangeRows", "changes.put(row.key(), BucketFence.CODEC.encode(merged));")),
  READ_KEYS_SAMPLED(skipStatement("ReadSampler", "keys.addLast(")),
  DATE_LIMIT_MOVES(skipStatement("StateTransition", "raiseDateLimit(adopt.dateLimitMillis());"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(READ_KEYS_SAMPLED, BALANCING, LIVENESS),
              new Mutant(MERGE_KEEPS_LATER_ARRIVAL, MOVES, P2_FRESHNESS),
              new Mutant(ADOPTION_BEFORE_READ, MOVES, P2_FRESHNESS),
              new Mutant(HANDOFF_BEFORE_ADOPTION, MOVES, SINGLE_OWNER),
              new Mutant(MOVED_ROWS_VERIFIED, DIVERGED_LEADER, P1_DURABILITY),
              new Mutant(WRITTEN_ROWS_MOVE, MOVES, P1_DURABILITY),
              new Mutant(ROW_DELETIONS_MOVE, MOVES, P1_DURABILITY),
              new Mutant(CHANGED_VERSIONS_MOVE, MOVES, P1_DURABILITY),
              new Mutant(LAST_SCANNED_ROW_TRACKED, MOVES, P1_DURABILITY),
              new Mutant(SEAL_ENDS_SEGMENT, MOVES, P1_DURABILITY),
              new Mutant(SCAN_ENDS_BEFORE_SEAL, MOVES, P1_DURABILITY),
              new Mutant(TAIL_IMPORTED_BEFORE_HANDOFF, MOVES, P1_DURABILITY),
              new Mutant(CHUNKS_IMPORTED_IN_ORDER, MOVES, P1_DURABILITY),
              new Mutant(SETTINGS_MOVE_WITH_RANGE, MOVES, BUCKET_SETTINGS),
              new Mutant(CHUNK_IMPORTED_ONCE, MOVES, P1_DURABILITY),
              new Mutant(IMPORT_BEGINS_ONCE, MOVES, SINGLE_OWNER),
              new Mutant(
                  List.of(RANGE_CLEARED_BEFORE_IMPORT, RANGE_CLEARED_AFTER_HANDOFF),
                  MOVES,
                  P1_DURABILITY),
              new Mutant(GENERATION_LIMIT_MOVES, MOVES, CORRECT_RESULT),
              new Mutant(BUCKET_FENCE_MOVES, BUCKET_DELETION, BUCKET_STATE),
              new Mutant(DATE_LIMIT_MOVES, MOVES, DISTINCT_DATES)),
          List.of(
              new RedundantRule(
                  RANGE_CLEARED_BEFORE_IMPORT, MOVES, "handoffs and aborts have cleared the range"),
              new RedundantRule(
                  RANGE_CLEARED_AFTER_HANDOFF, MOVES, "the next import clears the range")));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  MoveRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
