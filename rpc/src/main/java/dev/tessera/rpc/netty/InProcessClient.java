package dev.tessera.rpc.netty;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.netty.NettyRpcServer.Registration;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the calls to this process's own server on the caller's loop, which saves two socket
 * transfers and their encryption. It shares the buffers of a request with the handler.
 */
public final class InProcessClient implements RpcClient {
  private final Scheduler scheduler;
  private final RpcClient remote;
  private final NettyRpcServer server;
  private final String ownAddress;

  /** Calls to any address but {@code ownAddress} go to {@code remote}, on the same scheduler. */
  public InProcessClient(
      Scheduler scheduler, RpcClient remote, NettyRpcServer server, String ownAddress) {
    this.scheduler = scheduler;
    this.remote = remote;
    this.server = server;
    this.ownAddress = ownAddress;
  }

  @Override
  @SuppressWarnings("unchecked") // A method ID has one pair of types.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    Registration<Q, R> registration =
        address.equals(ownAddress)
            ? (Registration<Q, R>) server.findRegistration(method.id())
            : null;
    if (registration == null) {
      return remote.call(address, method, request, timeoutMillis);
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    Scheduler.Timer timer =
        scheduler.schedule(
            timeoutMillis,
            () ->
                result.completeExceptionally(
                    new RpcException(
                        RpcException.Code.TIMEOUT,
                        method.name() + " took over timeoutMillis=" + timeoutMillis)));
    result.whenComplete((_, _) -> timer.cancel());
    Q copy = copyRequest(method, request);
    Futures.onCompleteAsync(
        Futures.startOperation(() -> registration.handler().apply(copy)),
        scheduler,
        response -> {
          if (!result.complete(response)) {
            method.responseCodec().release(response);
          }
        },
        failure -> result.completeExceptionally(ServerConnection.convertFailure(method, failure)));
    return result;
  }

  private static <Q> Q copyRequest(RpcMethod<Q, ?> method, Q request) {
    ByteBuf encoded = ByteBufAllocator.DEFAULT.compositeBuffer(Integer.MAX_VALUE);
    try {
      method.requestCodec().write(request, encoded);
      return method.requestCodec().read(encoded);
    } finally {
      encoded.release();
    }
  }
}
