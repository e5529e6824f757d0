package dev.tessera.gateway.metadata;

/** The receiver of a read's result. A read that nobody waits for is dropped. */
public interface Requester {
  /** For a read that does not depend on a client connection. */
  Requester ALWAYS_WAITING = () -> true;

  /** Returns false once the result is no longer needed. Called on the read's event loop. */
  boolean isWaiting();
}
