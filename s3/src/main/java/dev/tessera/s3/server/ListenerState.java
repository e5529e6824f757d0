package dev.tessera.s3.server;

/** The state of one listening socket, which the connections that it accepted follow. */
final class ListenerState {
  /** Set when connections must close after their current request. */
  volatile boolean draining;

  /** Set when no connection may process another byte. It takes effect on all loops at once. */
  volatile boolean revoked;
}
