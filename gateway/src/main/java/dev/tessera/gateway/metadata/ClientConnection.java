package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;

/**
 * The connection on which a write arrived. A <em>proof</em> is data that the client's socket has
 * acknowledged, so that socket was open after the data was sent. Called on the write's event loop.
 */
public interface ClientConnection {
  /** For a write that does not depend on a client. */
  ClientConnection ALWAYS_OPEN =
      new ClientConnection() {
        @Override
        public long pollProofAgeMillis() {
          return 0;
        }

        @Override
        public CompletableFuture<Boolean> probeClient() {
          return completedFuture(true);
        }
      };

  /**
   * Returns the time since the last proof was sent, or {@code Long.MAX_VALUE} if there is none. The
   * result is negative after any disconnect that has reached this machine, even an unprocessed one.
   */
  long pollProofAgeMillis();

  /**
   * Returns whether a write since the last proof may have used another bucket ID, so that the
   * leader cannot compare it with a stamp from before that proof.
   */
  default boolean needsRecentProof() {
    return false;
  }

  /** Obtains a new proof by a round trip, and returns whether that succeeded. */
  CompletableFuture<Boolean> probeClient();
}
