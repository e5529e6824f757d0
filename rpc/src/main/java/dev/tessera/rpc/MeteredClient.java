package dev.tessera.rpc;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A client that counts its calls by method. */
public final class MeteredClient implements RpcClient {
  private final RpcClient client;
  private final MeterRegistry metrics;
  private final Map<String, Counter> countersByMethod = new HashMap<>();

  public MeteredClient(RpcClient client, MeterRegistry metrics) {
    this.client = client;
    this.metrics = metrics;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = client.call(address, method, request, timeoutMillis);
    countersByMethod.computeIfAbsent(method.name(), this::createCounter).increment();
    return result;
  }

  @Override
  public FailureDetector getFailureDetector() {
    return client.getFailureDetector();
  }

  private Counter createCounter(String methodName) {
    return metrics.counter("tessera.rpc.calls", "method", methodName);
  }
}
