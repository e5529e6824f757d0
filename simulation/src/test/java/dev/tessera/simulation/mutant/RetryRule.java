package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.EXACTLY_ONCE;
import static dev.tessera.simulation.Invariant.IDENTICAL_ROWS;
import static dev.tessera.simulation.Scenario.CALL_PERIODS;
import static dev.tessera.simulation.Scenario.LAGGING_REPLICAS;
import static dev.tessera.simulation.Scenario.MOVES;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.simulation.mutant.Rule.Area;
import dev.tessera.simulation.mutant.Rule.Mutant;
import java.util.List;

/** The rules of repeated requests and SDK calls. */
enum RetryRule implements Rule {
  REQUEST_DEDUPLICATION(replaceValue("StateTransition", "earlierResult != null", "false")),
  REQUEST_ID_BEFORE_OWNERSHIP(
      new Patch(
          "StateTransition",
          "history.findResult(request.id())",
          "$OFF && !record.ownsRange(dev.tessera.protocol.KeyRange.ofKey(request.mutations().getFirst().key())) ? null : $0")),
  REQUEST_HISTORY_RESTORED(
      skipStatement("RequestHistory", "row.results().forEach(result -> resultsById.put(")),
  EXPIRY_QUEUE_RESTORED(
      new Patch(
          "RequestHistory",
          "Row row = CODEC.decode(value);",
          "Row row = CODEC.decode(value); if ($OFF) row = new Row(row.version(), row.lastDeadlineMillis() + 1_000, row.results());")),
  UNIQUE_ID_PROVES_RETRY(
      new Patch("CallHistory", "return invocation.hasUniqueId()", "$0 && !$OFF")),
  REUSED_ID_CHANGES_NOTHING(replaceValue("ReusedIdRules", "effect.get()", "MutationEffect.NONE")),
  UNVERIFIED_ID_ADDS_NO_VERSION(
      new Patch("ReusedIdRules", "invocation.hasUniqueId()", "($0 && !$OFF)")),
  EARLIER_PERIODS_SEARCHED(
      new Patch("CallTable", "index >= 0;", "index >= ($OFF ? periods.periods().size() - 1 : 0);")),
  STORED_CALLS_FILTERED(skipStatement("PeriodFilter", "loadedRows.addHash(")),

  ALL_PERIODS_MOVE(
      new Patch(
          "ExpiringRows",
          "for (Period period : periods.periods().reversed())",
          "for (Period period : $OFF ? List.of(periods.getLast()) : periods.periods().reversed())")),
  CALLS_SAVED(skipStatement("StateTransition", "calls.saveTo(changes);")),
  CALLS_MOVE_WITH_RANGE(skipStatement("RangeRows", "rowRanges.add(RowKeys.getCallRows(range));")),
  CHANGED_CALLS_MOVE(replaceValue("RangeExport", "rows.contains(row)", "row[0] != 'K' && $0"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(REQUEST_DEDUPLICATION, MOVES, EXACTLY_ONCE),
              new Mutant(REQUEST_ID_BEFORE_OWNERSHIP, MOVES, EXACTLY_ONCE),
              new Mutant(REQUEST_HISTORY_RESTORED, LAGGING_REPLICAS, EXACTLY_ONCE),
              new Mutant(EXPIRY_QUEUE_RESTORED, LAGGING_REPLICAS, IDENTICAL_ROWS),
              new Mutant(UNIQUE_ID_PROVES_RETRY, MOVES, EXACTLY_ONCE),
              new Mutant(REUSED_ID_CHANGES_NOTHING, MOVES, EXACTLY_ONCE),
              new Mutant(UNVERIFIED_ID_ADDS_NO_VERSION, MOVES, EXACTLY_ONCE),
              new Mutant(EARLIER_PERIODS_SEARCHED, CALL_PERIODS, EXACTLY_ONCE),
              new Mutant(STORED_CALLS_FILTERED, CALL_PERIODS, EXACTLY_ONCE),
              new Mutant(ALL_PERIODS_MOVE, CALL_PERIODS, EXACTLY_ONCE),
              new Mutant(CALLS_SAVED, MOVES, EXACTLY_ONCE),
              new Mutant(CALLS_MOVE_WITH_RANGE, MOVES, EXACTLY_ONCE),
              new Mutant(CHANGED_CALLS_MOVE, MOVES, EXACTLY_ONCE)),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  RetryRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
