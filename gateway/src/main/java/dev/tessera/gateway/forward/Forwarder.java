package dev.tessera.gateway.forward;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Sends the operations of several S3 event loops to their owners, from one scheduler, so that they
 * share a connection. It returns an operation to its sender after any failure.
 */
public final class Forwarder {
  /** The calls of an owner that completes none of them for this many checks are returned. */
  private static final int MAX_SILENT_CHECK_COUNT = 5;

  private static final long CHECK_PERIOD_MILLIS = 10;

  /** Bounds a call that hangs at an owner which completes others. */
  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  /**
   * One operation. Exactly one of its callbacks runs, on the forwarder's scheduler.
   *
   * @param handler runs the operation if this gateway is the owner
   */
  record Call<Q, R>(
      ObjectKey key,
      RpcMethod<Q, R> method,
      Q request,
      BiFunction<OwnerService, Q, CompletableFuture<R>> handler,
      Consumer<R> onResult,
      Runnable onFailure) {}

  private static final class OwnerCalls {
    final Set<Runnable> failureCallbacks = new LinkedHashSet<>();
    int pendingCount;
    int silentCheckCount;
  }

  private final Scheduler scheduler;
  private final RpcClient rpc;
  private final Supplier<Ownership> ownerships;
  private final ToIntFunction<ObjectKey> groupFinder;
  private final OwnerService localService;
  private final OwnerSelector selector = new OwnerSelector();
  private final Map<String, OwnerCalls> callsByAddress = new LinkedHashMap<>();
  private final Counter forwardCounter;
  private final Counter fallbackCounter;

  /**
   * {@code localService} runs on {@code scheduler}, and {@code groupFinder} returns a key's group.
   */
  public Forwarder(
      Scheduler scheduler,
      Supplier<Ownership> ownerships,
      ToIntFunction<ObjectKey> groupFinder,
      OwnerService localService,
      MeterRegistry metrics) {
    this.scheduler = scheduler;
    this.rpc = localService.rpc();
    this.ownerships = ownerships;
    this.groupFinder = groupFinder;
    this.localService = localService;
    forwardCounter = metrics.counter("tessera.forwarded.operations");
    fallbackCounter = metrics.counter("tessera.forwarding.fallbacks");
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  <Q, R> void sendCall(Call<Q, R> call) {
    Ownership ownership = ownerships.get();
    int ownerIndex =
        selector.selectOwner(
            ownership.findOwnerIndex(
                groupFinder.applyAsInt(call.key()), KeyHashes.hashParent(call.key())),
            ownership.getOwnerCount(),
            index -> ownership.isLive(index) && isResponsive(ownership.getAddress(index)));
    if (DirectAccess.ENABLED
        || ownerIndex == OwnerSelector.NO_OWNER
        || ownership.isSelf(ownerIndex)) {
      Futures.onComplete(
          call.handler().apply(localService, call.request()),
          call.onResult(),
          _ -> call.onFailure().run());
    } else {
      callOwner(ownership.getAddress(ownerIndex), call);
    }
  }

  private boolean isResponsive(String address) {
    OwnerCalls calls = callsByAddress.get(address);
    return (calls == null || calls.silentCheckCount < MAX_SILENT_CHECK_COUNT)
        && !rpc.getFailureDetector().isSuspected(address);
  }

  private <Q, R> void callOwner(String address, Call<Q, R> call) {
    forwardCounter.increment();
    if (callsByAddress.isEmpty()) {
      scheduler.schedule(CHECK_PERIOD_MILLIS, this::checkOwners);
    }
    OwnerCalls calls = callsByAddress.computeIfAbsent(address, _ -> new OwnerCalls());
    calls.pendingCount++;
    calls.failureCallbacks.add(call.onFailure());
    Futures.onComplete(
        rpc.call(address, call.method(), call.request(), CALL_TIMEOUT_MILLIS),
        result -> {
          calls.pendingCount--;
          calls.silentCheckCount = 0;
          if (calls.failureCallbacks.remove(call.onFailure())) {
            call.onResult().accept(result);
          }
        },
        _ -> {
          calls.pendingCount--;
          if (calls.failureCallbacks.remove(call.onFailure())) {
            fallbackCounter.increment();
            call.onFailure().run();
          }
        });
  }

  /** Counts checks instead of time, so that a pause of this process is not taken for silence. */
  private void checkOwners() {
    callsByAddress.values().removeIf(calls -> calls.pendingCount == 0);
    for (OwnerCalls calls : callsByAddress.values()) {
      if (++calls.silentCheckCount == MAX_SILENT_CHECK_COUNT) {
        fallbackCounter.increment(calls.failureCallbacks.size());
        calls.failureCallbacks.forEach(Runnable::run);
        calls.failureCallbacks.clear();
      }
    }
    if (!callsByAddress.isEmpty()) {
      scheduler.schedule(CHECK_PERIOD_MILLIS, this::checkOwners);
    }
  }
}
