package dev.tessera.rpc;

import java.util.concurrent.CompletableFuture;

/** Sends requests from one {@link Scheduler}. */
public interface RpcClient {
  /**
   * Sends {@code request} to {@code address} ({@code host:port}) without blocking, and connects on
   * demand. Must be called on the client's scheduler. The future completes on that scheduler, never
   * before this method returns, and fails only with {@link RpcException}.
   */
  <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis);
}
