package dev.tessera.rpc;

/** A failed call. It has no stack trace, because failures are routine during a failover. */
public final class RpcException extends RuntimeException {
  /** The cause of the failure. The order is part of the wire format. */
  public enum Code {
    /** No response in time. The request may still take effect. */
    TIMEOUT,
    /** The connection failed or closed. The request may still take effect. */
    DISCONNECTED,
    /** A bounded queue was full. The request had no effect. */
    OVERLOADED,
    /** The node cannot serve the request now. A write may still take effect. */
    UNAVAILABLE,
    /** The request is invalid, and repeating it cannot help. */
    INVALID,
    /** The handler failed unexpectedly. */
    INTERNAL,
    /** The request had no effect, and repeating it cannot help, but a new one may succeed. */
    ABORTED
  }

  private final Code code;

  public RpcException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }

  /** Returns whether {@code failure}, after unwrapping, is an RPC failure with {@code code}. */
  public static boolean hasCode(Throwable failure, Code code) {
    return Futures.unwrap(failure) instanceof RpcException exception && exception.code == code;
  }
}
