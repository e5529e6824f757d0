package dev.tessera.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** Dispatches incoming requests to handlers. */
public interface RpcServer {
  /**
   * Registers a handler that runs on the connection's event loop, in arrival order, and must not
   * block. Its future may complete on any thread. A failure or a thrown exception reaches the
   * caller as an {@link RpcException}: unchanged if it is one, otherwise as {@code INTERNAL}. The
   * handler releases the buffers of the request, and the server those of the response.
   */
  <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);

  /** Registers a handler that runs on {@code executor}. A rejected task is {@code OVERLOADED}. */
  default <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    register(
        method,
        request -> {
          try {
            return Futures.composeAsync(() -> handler.apply(request), executor);
          } catch (RejectedExecutionException exception) {
            method.requestCodec().release(request);
            throw exception;
          }
        });
  }
}
