package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads that wait for a replica to apply a version. Thread-safe. */
final class VersionWaiters {
  private record Waiter(long minVersion, long deadlineMillis, CompletableFuture<Empty> future) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private long appliedVersion;

  synchronized CompletableFuture<Empty> awaitVersion(long minVersion, long deadlineMillis) {
    if (appliedVersion >= minVersion) {
      return completedFuture(Empty.INSTANCE);
    }
    Waiter waiter = new Waiter(minVersion, deadlineMillis, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.future();
  }

  void advanceTo(long version) {
    synchronized (this) {
      appliedVersion = version;
    }
    removeWaiters(waiter -> waiter.minVersion() <= version)
        .forEach(waiter -> waiter.future().complete(Empty.INSTANCE));
  }

  void expireWaiters(long nowMillis) {
    for (Waiter waiter : removeWaiters(candidate -> candidate.deadlineMillis() < nowMillis)) {
      waiter
          .future()
          .completeExceptionally(
              new RpcException(
                  RpcException.Code.OVERLOADED,
                  "The replica has not applied minVersion=" + waiter.minVersion()));
    }
  }

  private synchronized List<Waiter> removeWaiters(Predicate<Waiter> condition) {
    if (waiters.isEmpty()) {
      return List.of();
    }
    List<Waiter> removed = waiters.stream().filter(condition).toList();
    waiters.removeIf(condition);
    return removed;
  }
}
