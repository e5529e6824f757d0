package dev.tessera.simulation.mutant;

import static dev.tessera.blob.store.BlobErasureSimulation.Violation.EARLY_TIME;
import static dev.tessera.blob.store.BlobErasureSimulation.Violation.STOPPED_TIME;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.blob.store.BlobErasureSimulation.Violation;
import java.util.List;

/** The rules that keep a store's erasure time true, and what their removal must show. */
enum BlobErasureRule implements Rule {
  COPY_LOWERS_TIME(
      EARLY_TIME,
      replaceValue("ErasureTracker", "sourceMillis < progress.erasedBeforeMillis()", "false")),
  COPY_LIMITS_RUNNING_PASS(
      EARLY_TIME,
      skipStatement(
          "ErasureTracker", "passLimitMillis = Math.min(passLimitMillis, sourceMillis);")),
  RUNNING_COPY_HOLDS_TIME(EARLY_TIME, skipStatement("ErasureTracker", "runningCopies.add(copy);")),
  ENDED_COPY_HOLDS_TIME(
      EARLY_TIME,
      skipStatement("ErasureTracker", "unsweptMillisByVolumeId.merge(volumeId, sourceMillis")),
  RESTART_ASSUMES_COPIES(
      EARLY_TIME, skipStatement("ErasureTracker", "unsweptMillisByVolumeId.put(volume.id()")),
  SOURCE_TIME_INCLUDES_ITS_COPIES(
      EARLY_TIME,
      replaceValue(
          "ErasureTracker",
          "Math.min(progress.auditedBeforeMillis(), copiedMillis)",
          "progress.auditedBeforeMillis()")),
  SWEEP_RELEASES_TIME(
      STOPPED_TIME,
      skipStatement("ErasureTracker", "volumeIds.forEach(sweepingMillisByVolumeId::remove);"));

  final Violation violation;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  BlobErasureRule(Violation violation, Patch... patches) {
    this.violation = violation;
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
