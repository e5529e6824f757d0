package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.ERASED_NAMES;
import static dev.tessera.simulation.Scenario.ERASURE;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;
import java.util.stream.Stream;

/** The rules of a group's erasure passes. */
enum ErasureRule implements Rule {
  ERASURE_AWAITS_GARBAGE(
      replaceValue("ErasureRow", "state.garbage().startIndex() < garbageEndIndex", "false")),
  ERASURE_AWAITS_PRUNING(
      replaceValue("ErasureRow", "references.prunedReleaseCount() < releaseCount", "false")),
  ERASURE_MOVES_BOUNDARIES(
      replaceValue(
          "GroupErasure",
          "checkedMillis < cutoffMillis || !KeptRanges.isKept(view, part, nowMillis)",
          "false")),
  ERASURE_LOWERED_BY_IMPORT(
      skipStatement("StateTransition", "ErasureRow.beginImport(begin.erasure(), view, changes);"));

  static final Area AREA =
      new Area(
          List.of(values()),
          Stream.of(values()).map(rule -> new Mutant(rule, ERASURE, ERASED_NAMES)).toList(),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  ErasureRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
