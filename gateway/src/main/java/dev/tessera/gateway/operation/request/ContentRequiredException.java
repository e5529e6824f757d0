package dev.tessera.gateway.operation.request;

/** A copy has omitted its content, but its bucket has versions. Nothing was changed. */
public final class ContentRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ContentRequiredException() {
    super("The copy needs blobs of its own.", null, false, false);
  }
}
