package dev.tessera.gateway.admission;

/** The admission of one write, until {@link #release}. Confined to the write's event loop. */
public interface WritePermit {
  /**
   * Notes that the write now waits only for the cluster, with work that is normally quick. Further
   * calls have no effect.
   */
  void beginWait();

  /** Ends the write. Call it once. */
  void release(boolean succeeded);
}
