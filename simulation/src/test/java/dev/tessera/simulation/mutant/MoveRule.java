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
          "$0 if ($OFF) decision.complete(new RangeChange.Adopt(id, 0, List.of()));")),
  MOVE_READS_IN_LOG(replaceValue("VerifiedRangeReader", "!isVerifying()", "true")),
  MOVED_ROWS_VERIFIED(
      replaceValue(
          "VerifiedRangeReader", "Arrays.equals(response.digest(), expectedDigest)", "true")),
  DIRTY_KEY_COPY(skipStatement("RangeCopy", "dirtyKeys.add(mutation.key());")),
  DIRTY_VERSION_COPY(skipStatement("RangeCopy", "dirtyVersionRows.add(row);")),
  SETTINGS_MOVE_WITH_RANGE(
      replaceValue(
          "RangeRows",
          "BucketFence.CODEC.decode(row.value())",
          "new BucketFence(BucketFence.CODEC.decode(row.value()).attempt(), BucketFence.CODEC.decode(row.value()).closed(), null)")),
  FAILED_PROPOSAL_ABORTS_COPY(
      new Patch(
          "RangeCopy", "trackingLost |= result == null", "if ($OFF && result == null) return; $0")),
  FAILURE_DURING_START_MOVE_ABORTS_COPY(
      skipStatement("RangeMover", "rangeCopy.trackWrites(List.of(), null);")),
  CHUNK_IMPORTED_ONCE(
      replaceValue("StateTransition", "command.chunkIndex() == incoming.nextChunkIndex()", "true")),
  IMPORT_BEGINS_ONCE(replaceValue("StateTransition", "moves.hasSeen(begin.id())", "false")),
  RANGE_CLEARED_BEFORE_IMPORT(
      skipStatement("StateTransition", "RangeRows.clearRange(begin.range(), changes);")),
  RANGE_CLEARED_AFTER_HANDOFF(
      skipStatement("StateTransition", "RangeRows.clearRange(outgoing.range(), changes);")),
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
              new Mutant(DIRTY_KEY_COPY, MOVES, P1_DURABILITY),
              new Mutant(DIRTY_VERSION_COPY, MOVES, P1_DURABILITY),
              new Mutant(SETTINGS_MOVE_WITH_RANGE, MOVES, BUCKET_SETTINGS),
              new Mutant(FAILED_PROPOSAL_ABORTS_COPY, MOVES, P1_DURABILITY),
              new Mutant(
                  List.of(FAILURE_DURING_START_MOVE_ABORTS_COPY, MOVE_READS_IN_LOG),
                  MOVES,
                  P1_DURABILITY),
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
                  FAILURE_DURING_START_MOVE_ABORTS_COPY,
                  MOVES,
                  "the failed batch precedes the first ReadRange in the log"),
              new RedundantRule(MOVE_READS_IN_LOG, MOVES, "no replica diverges"),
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
