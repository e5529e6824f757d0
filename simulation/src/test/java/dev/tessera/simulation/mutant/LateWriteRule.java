package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.ABANDONED_WRITE_ORDER;
import static dev.tessera.simulation.Invariant.DELAYED_WRITE_ORDER;
import static dev.tessera.simulation.Invariant.NO_FALSE_CONFLICT;
import static dev.tessera.simulation.Invariant.NO_LATE_WRITE;
import static dev.tessera.simulation.Invariant.P1_DURABILITY;
import static dev.tessera.simulation.Scenario.DELAYED_WRITES;
import static dev.tessera.simulation.Scenario.PAUSES;
import static dev.tessera.simulation.Scenario.RESTORED_LEADERS;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of the order of delayed writes: stamps, fences and deadlines. */
enum LateWriteRule implements Rule {
  WRITE_DEADLINE(
      replaceValue("StateTransition", "request.deadlineMillis() < clockMillis", "false")),
  CLOCK_GAP_CLOSES_CONNECTIONS(
      replaceValue("GroupClocks", "stepMillis <= MAX_STEP_MILLIS", "true")),
  STAMP_CHECK(
      replaceValue("StateTransition", "containsIndex(batch.staleIndexes(), batchIndex)", "false")),
  STAMP_ONLY_WHILE_CONNECTED(
      new Patch(
          "WriteOrder",
          "connection.pollArrivalNanos();",
          "$0 if ($OFF && polledNanos == ClientConnection.DISCONNECTED) polledNanos = Long.MAX_VALUE;")),
  STAMP_PRECEDES_DELAYED_REQUEST(
      new Patch("WriteOrder", "mayPrecedeFin &= allowsArrival", "$0 && !$OFF")),
  RETRY_WAITS_FOR_FIN(
      replaceValue("WriteOrder", "requireNonNull(source.connection()).solicitFin()", "0L")),
  PART_FENCES_ITS_UPLOAD(
      replaceValue("WriteHasher", "hashPart(put.uploadId(), ANY_PART)", "partHash")),
  PENDING_BATCH_FENCES(skipStatement("WriteFence", "later.raiseBounds(passed);")),
  FINISHED_BATCH_FENCES(replaceValue("RecentWrites", "!origin.fencesOthers()", "true")),
  FOLLOWERS_REMEMBER_WRITES(
      new Patch(
          "RecentWrites", "|| applied.version() == 0", "$0 || ($OFF && record.term() != ledTerm)")),
  ENTRY_AGE_IS_LOWER_BOUND(
      new Patch("RecentWrites", "nowNanos - ageNanos", "$0 - ($OFF ? 1_000_000_000L : 0)")),
  STAMP_FOLLOWS_ADOPTION(
      new Patch(
          "RecentWrites", "adopted.getEvictedBounds().raiseBounds(version", "$0 * ($OFF ? 0 : 1)"),
      new Patch("RecentWrites", "[index], version", "[index], $OFF ? 1 : version")),
  STAMP_FOLLOWS_RESTORE(
      new Patch("RecentWrites", "if (version > 0) {", "$0 if ($OFF) version = 1;")),
  ARRIVAL_FOLLOWS_RESTORE(
      new Patch(
          "RecentWrites",
          "version, nanoClock.getAsLong()",
          "version, $OFF ? Long.MIN_VALUE : nanoClock.getAsLong()")),
  ADOPTION_BRINGS_ARRIVALS(replaceValue("RecentWrites", "index >= 0", "false")),
  MOVE_EXPORTS_ARRIVALS(
      replaceValue("RangeMover", "recentWrites.exportWrites(move.range())", "null")),
  OVERTAKEN_WRITE_REFUSED(replaceValue("WriteFence", "laterNanos > maxArrivalNanos", "false")),
  DELAYED_WRITE_HAS_NO_TOLERANCE(
      replaceValue("WriteFence", "nowNanos - arrivalNanos > Arrival.DELAYED_AGE_NANOS", "false")),
  ARRIVAL_NAMES_PROCESS(replaceValue("WriteFence", "arrival.clockId() != clockId", "false")),
  ARRIVAL_FROM_KERNEL(replaceValue("WriteOrder", "Math.min(polledNanos, readNanos)", "readNanos")),
  ARRIVAL_OF_HELD_BODY(replaceValue("WriteOrder", "connection.getHeldNanos()", "0L")),
  ARRIVAL_ON_LEADERS_CLOCK(
      replaceValue("WriteFence", "arrival.leaderId() != leaderId", "false"),
      new Patch("WriteFence", "} else if (arrival != null", "$0 && !$OFF"),
      new Patch("WriteFence", "|| isInFuture", "|| (!$OFF && isInFuture)")),
  OVERWRITE_IS_CONCURRENT(
      new Patch(
          "WriteFence",
          "arrival.laterVersion() != 0 && overwrite.minVersion() >= arrival.laterVersion()",
          "($OFF || $0)")),
  OVERWRITE_IS_UNCONDITIONAL(
      replaceValue("WriteFence", "mutation.isUnconditionalOverwrite()", "true")),
  RETRY_IS_NO_OVERWRITE(replaceValue("BatchTransaction", "!mayRepeatCall", "true")),
  OVERWRITE_HAS_COMMITTED(
      replaceValue(
          "RecentWrites",
          "Arrays.binarySearch(result.overwriteIndexes(), batchIndex) >= 0",
          "true"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(WRITE_DEADLINE, PAUSES, NO_LATE_WRITE),
              new Mutant(CLOCK_GAP_CLOSES_CONNECTIONS, PAUSES, NO_LATE_WRITE),
              new Mutant(STAMP_CHECK, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(STAMP_ONLY_WHILE_CONNECTED, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(STAMP_PRECEDES_DELAYED_REQUEST, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(RETRY_WAITS_FOR_FIN, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(PART_FENCES_ITS_UPLOAD, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(PENDING_BATCH_FENCES, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(FINISHED_BATCH_FENCES, PAUSES, ABANDONED_WRITE_ORDER),
              new Mutant(FOLLOWERS_REMEMBER_WRITES, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(ENTRY_AGE_IS_LOWER_BOUND, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(STAMP_FOLLOWS_ADOPTION, DELAYED_WRITES, ABANDONED_WRITE_ORDER),
              new Mutant(STAMP_FOLLOWS_RESTORE, RESTORED_LEADERS, ABANDONED_WRITE_ORDER),
              new Mutant(ARRIVAL_FOLLOWS_RESTORE, RESTORED_LEADERS, DELAYED_WRITE_ORDER),
              new Mutant(ADOPTION_BRINGS_ARRIVALS, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(MOVE_EXPORTS_ARRIVALS, DELAYED_WRITES, NO_FALSE_CONFLICT),
              new Mutant(OVERTAKEN_WRITE_REFUSED, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(DELAYED_WRITE_HAS_NO_TOLERANCE, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(ARRIVAL_NAMES_PROCESS, RESTORED_LEADERS, DELAYED_WRITE_ORDER),
              new Mutant(ARRIVAL_FROM_KERNEL, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(ARRIVAL_OF_HELD_BODY, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(ARRIVAL_ON_LEADERS_CLOCK, DELAYED_WRITES, DELAYED_WRITE_ORDER),
              new Mutant(OVERWRITE_IS_CONCURRENT, PAUSES, P1_DURABILITY),
              new Mutant(OVERWRITE_IS_UNCONDITIONAL, DELAYED_WRITES, P1_DURABILITY),
              new Mutant(RETRY_IS_NO_OVERWRITE, DELAYED_WRITES, P1_DURABILITY),
              new Mutant(OVERWRITE_HAS_COMMITTED, DELAYED_WRITES, P1_DURABILITY)),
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
