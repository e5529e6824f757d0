package dev.tessera.gateway.admission;

import org.jspecify.annotations.Nullable;

/** The admission of one request, until {@link #release}. Confined to the request's event loop. */
public interface Permit {
  /**
   * Notes that the request now waits only for the cluster, with work that is normally quick. It
   * counts toward no limit before that. Further calls have no effect.
   */
  void beginWait();

  /** Ends the request, which has succeeded if {@code failure} is null. Call it once. */
  void release(@Nullable Throwable failure);
}
