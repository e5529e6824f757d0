package dev.tessera.gateway.metadata;

/** A read was dropped, because its {@link Requester} had stopped waiting. */
public final class ReadAbandonedException extends RuntimeException {
  public ReadAbandonedException() {
    super("The requester stopped waiting for the read", null, false, false);
  }
}
