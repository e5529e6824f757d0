package dev.tessera.loadtest.bench;

/** A step that must succeed has failed or was interrupted, so the run cannot continue. */
public final class IncompleteRunException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public IncompleteRunException(String message) {
    super(message);
  }
}
