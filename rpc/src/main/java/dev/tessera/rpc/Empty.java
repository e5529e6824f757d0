package dev.tessera.rpc;

/** A request or response without content. */
public record Empty() {
  public static final Empty INSTANCE = new Empty();
}
