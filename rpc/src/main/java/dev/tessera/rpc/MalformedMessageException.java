package dev.tessera.rpc;

/** Bytes that are not a valid encoding of the expected type. */
public final class MalformedMessageException extends RuntimeException {
  public MalformedMessageException(String message) {
    super(message);
  }
}
