package dev.tessera.raft.jraft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.rpc.RpcException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The futures that a replica's callers hold. JRaft drops some callbacks when it stops. Thread-safe.
 */
final class PendingResults {
  private final String groupName;
  private final BooleanSupplier running;
  private final Map<Long, CompletableFuture<?>> results = new ConcurrentHashMap<>();
  private final AtomicLong nextResultId = new AtomicLong();

  /** {@code running} must turn false before {@link #failAll} is called. */
  PendingResults(String groupName, BooleanSupplier running) {
    this.groupName = groupName;
    this.running = running;
  }

  /** Starts {@code operation} unless the replica has stopped or has too many pending ones. */
  <T> CompletableFuture<T> trackResult(Supplier<CompletableFuture<T>> operation) {
    if (!running.getAsBoolean()) {
      return failedFuture(createStoppedException());
    }
    if (results.size() >= ReplicaOptions.MAX_PENDING_PROPOSALS) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED, "Too many pending Raft operations: " + results.size()));
    }
    CompletableFuture<T> result;
    try {
      result = operation.get();
    } catch (IllegalStateException nodeStopping) {
      return failedFuture(createStoppedException());
    }
    long resultId = nextResultId.getAndIncrement();
    results.put(resultId, result);
    result.whenComplete((_, _) -> results.remove(resultId));
    if (!running.getAsBoolean()) {
      result.completeExceptionally(createStoppedException());
    }
    return result;
  }

  void failAll() {
    results.values().forEach(result -> result.completeExceptionally(createStoppedException()));
  }

  RpcException createStoppedException() {
    return new RpcException(
        RpcException.Code.UNAVAILABLE, "The replica of group=" + groupName + " has stopped");
  }
}
