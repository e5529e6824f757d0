package dev.tessera.rpc;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A client whose calls fail with {@code DISCONNECTED} as soon as their peer is suspected. It lasts
 * as long as its process.
 */
public final class FailFastClient implements RpcClient {
  private record PendingCall(String address, CompletableFuture<?> result) {}

  private final Scheduler scheduler;
  private final RpcClient client;
  private final Set<PendingCall> pendingCalls = new LinkedHashSet<>();

  private FailFastClient(Scheduler scheduler, RpcClient client) {
    this.scheduler = scheduler;
    this.client = client;
  }

  /** Wraps {@code client}, which belongs to {@code scheduler}. */
  public static RpcClient wrapClient(Scheduler scheduler, RpcClient client) {
    FailFastClient wrapper = new FailFastClient(scheduler, client);
    client.getFailureDetector().addListener(scheduler, wrapper::failCallsIfSuspected);
    return wrapper;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new CompletableFuture<>();
    if (getFailureDetector().isSuspected(address)) {
      scheduler.execute(() -> result.completeExceptionally(createFailure(address)));
      return result;
    }
    PendingCall call = new PendingCall(address, result);
    pendingCalls.add(call);
    Futures.onComplete(
        client.call(address, method, request, timeoutMillis),
        response -> {
          pendingCalls.remove(call);
          if (!result.complete(response)) {
            method.responseCodec().release(response);
          }
        },
        failure -> {
          pendingCalls.remove(call);
          result.completeExceptionally(failure);
        });
    return result;
  }

  @Override
  public FailureDetector getFailureDetector() {
    return client.getFailureDetector();
  }

  private void failCallsIfSuspected(String address) {
    if (getFailureDetector().isSuspected(address)) {
      pendingCalls.stream()
          .filter(call -> call.address().equals(address))
          .toList()
          .forEach(call -> call.result().completeExceptionally(createFailure(address)));
    }
  }

  private static RpcException createFailure(String address) {
    return new RpcException(
        RpcException.Code.DISCONNECTED, "The failure detector suspects address=" + address);
  }
}
