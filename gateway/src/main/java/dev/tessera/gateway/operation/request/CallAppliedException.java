package dev.tessera.gateway.operation.request;

/** An earlier attempt of the request's SDK call has applied, so no error may say otherwise. */
public final class CallAppliedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CallAppliedException() {
    super("An earlier attempt of this call was applied.", null, false, false);
  }
}
