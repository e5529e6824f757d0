package dev.tessera.simulation;

/** Ends a run. */
final class InvariantViolation extends RuntimeException {
  private final Invariant invariant;

  InvariantViolation(Invariant invariant, String message, Throwable cause) {
    super(invariant + ": " + message, cause);
    this.invariant = invariant;
  }

  Invariant getInvariant() {
    return invariant;
  }
}
