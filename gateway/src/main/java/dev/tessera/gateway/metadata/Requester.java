package dev.tessera.gateway.metadata;

/** The receiver of a result. A request that nobody waits for is dropped. */
public interface Requester {
  /** For a request that does not depend on a client connection. */
  Requester ALWAYS_WAITING = () -> true;

  /** Returns false once the result is no longer needed. Called on the request's event loop. */
  boolean isWaiting();
}
