package dev.tessera.simulation;

/** Ends a run. */
final class InvariantViolation extends RuntimeException {
  InvariantViolation(Invariant invariant, String message, Throwable cause) {
    super(invariant + ": " + message, cause);
  }
}
