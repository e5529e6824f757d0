package dev.tessera.rpc;

import java.util.concurrent.CompletableFuture;

/**
 * A client that sends the calls of one bulk method from another event loop. Checksums, TLS and
 * system calls take milliseconds for a large request, in which the caller's loop would serve nobody
 * (journal/fair-sharing.md).
 *
 * @param scheduler the caller's loop, to which {@code client} belongs
 * @param offloadedMethod its requests must not change after a call
 * @param offloadScheduler the other loop, to which {@code offloadClient} belongs
 */
public record OffloadingClient(
    Scheduler scheduler,
    RpcClient client,
    RpcMethod<?, ?> offloadedMethod,
    Scheduler offloadScheduler,
    RpcClient offloadClient)
    implements RpcClient {
  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (method.id() != offloadedMethod.id()) {
      return client.call(address, method, request, timeoutMillis);
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    method.requestCodec().forEachBuffer(request, buffer -> buffer.retain());
    offloadScheduler.execute(() -> {
      try {
        Futures.onCompleteAsync(
            offloadClient.call(address, method, request, timeoutMillis),
            scheduler,
            result::complete,
            result::completeExceptionally);
      } finally {
        method.requestCodec().release(request);
      }
    });
    return result;
  }

  @Override
  public FailureDetector getFailureDetector() {
    return client.getFailureDetector();
  }
}
