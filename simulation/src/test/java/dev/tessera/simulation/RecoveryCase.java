package dev.tessera.simulation;

import java.util.List;
import java.util.stream.Stream;

/** A failure of one machine immediately after one step of a procedure. */
record RecoveryCase(Procedure procedure, RarePath step, Failure failure) {
  static final List<RecoveryCase> ALL =
      Stream.of(Procedure.values())
          .flatMap(procedure ->
              procedure.steps.stream()
                  .flatMap(step ->
                      Stream.of(Failure.values())
                          .map(failure -> new RecoveryCase(procedure, step, failure))))
          .toList();

  enum Failure {
    KILL,
    PAUSE,
    WIPE
  }

  enum Procedure {
    REPLICA_REPLACEMENT(
        RarePath.REPLACEMENT_PLANNED,
        RarePath.LEARNER_ADDED,
        RarePath.SNAPSHOT_INSTALLED,
        RarePath.VOTER_REMOVED,
        RarePath.VOTER_ADDED,
        RarePath.EPOCH_SEALED,
        RarePath.FENCE_SET_CHANGED),
    DECOMMISSIONING(
        RarePath.REPLACEMENT_PLANNED,
        RarePath.LEARNER_ADDED,
        RarePath.VOTER_ADDED,
        RarePath.EPOCH_SEALED,
        RarePath.FENCE_SET_CHANGED,
        RarePath.VOTER_REMOVED,
        RarePath.REPLICA_DESTROYED),
    RANGE_MOVE(
        RarePath.CRASH_AFTER_START_MOVE,
        RarePath.CRASH_AFTER_BEGIN_IMPORT,
        RarePath.CRASH_AFTER_IMPORT_CHUNK,
        RarePath.CRASH_AFTER_MOVE_SEAL,
        RarePath.CRASH_AFTER_HANDOFF,
        RarePath.CRASH_AFTER_ADOPTION),
    BUCKET_DELETION(
        RarePath.BUCKET_CLOSE_COMMITTED, RarePath.BUCKET_CLOSED, RarePath.BUCKET_REOPEN_COMMITTED);

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<RarePath> steps;

    Procedure(RarePath... steps) {
      this.steps = List.of(steps);
    }
  }

  static RecoveryCase selectCase(long seed) {
    return ALL.get(Math.floorMod(seed, ALL.size()));
  }
}
