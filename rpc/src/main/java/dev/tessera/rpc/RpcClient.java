package dev.tessera.rpc;

import java.util.concurrent.CompletableFuture;

/** Sends requests from one {@link Scheduler}. */
public interface RpcClient {
  /**
   * Sends {@code request} to {@code address} ({@code host:port}) without blocking, and connects on
   * demand. Must be called on the client's scheduler. The future completes on that scheduler, never
   * before this method returns, and fails only with {@link RpcException}. The request is copied
   * before this method returns, except that the bulk lane may retain its buffers, whose bytes must
   * then not change. The caller releases the buffers of the response.
   */
  <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis);

  /** Returns the process's failure detector, to which this client reports its calls. */
  default FailureDetector getFailureDetector() {
    return FailureDetector.NONE;
  }
}
