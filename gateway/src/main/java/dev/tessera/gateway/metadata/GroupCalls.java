package dev.tessera.gateway.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One event loop's calls to groups and witnesses. A slow call makes the directory look for a new
 * epoch, and fails as soon as there is one, so a paused node delays requests no longer than its
 * replacement takes.
 */
final class GroupCalls {
  /** The longest time for which a read is retried before it fails. */
  static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private static final long RETRY_DELAY_MILLIS = 10;
  private static final long WATCH_PERIOD_MILLIS = 25;
  private static final long SLOW_CALL_MILLIS = 100;

  private record Call(int groupId, int epoch, long startMillis, CompletableFuture<?> result) {}

  private final Scheduler scheduler;
  private final RpcClient rpc;
  private final GroupDirectory directory;
  private final Reachability reachability;
  private final List<Call> calls = new ArrayList<>();
  private List<Runnable> retries = new ArrayList<>();
  private boolean watching;

  GroupCalls(Scheduler scheduler, RpcClient rpc, GroupDirectory directory) {
    this.scheduler = scheduler;
    this.rpc = rpc;
    this.directory = directory;
    this.reachability = new Reachability(scheduler, rpc);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  Reachability getReachability() {
    return reachability;
  }

  GroupDirectory getDirectory() {
    return directory;
  }

  /** Calls {@code node}, which the record of {@code epoch} names. */
  <Q, R> CompletableFuture<R> call(
      int groupId, int epoch, NodeRef node, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new CompletableFuture<>();
    Call call = new Call(groupId, epoch, scheduler.getMillis(), result);
    calls.add(call);
    Futures.onComplete(
        rpc.call(node.address(), method, request, timeoutMillis),
        response -> {
          calls.remove(call);
          result.complete(response);
        },
        failure -> {
          calls.remove(call);
          reachability.recordFailure(node, failure);
          result.completeExceptionally(failure);
        });
    if (!watching) {
      watching = true;
      scheduler.schedule(WATCH_PERIOD_MILLIS, this::watchCalls);
    }
    return result;
  }

  /**
   * Refreshes the route of {@code groupId}, and runs {@code retry} shortly, with the other retries.
   */
  void retryLater(int groupId, Runnable retry) {
    directory.requestRefresh(groupId);
    if (retries.isEmpty()) {
      scheduler.schedule(
          RETRY_DELAY_MILLIS,
          () -> {
            List<Runnable> due = retries;
            retries = new ArrayList<>();
            due.forEach(Runnable::run);
          });
    }
    retries.add(retry);
  }

  static RpcException createTimeoutException(ObjectKey key) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The metadata group of key=" + key + " did not answer in time");
  }

  private void watchCalls() {
    long nowMillis = scheduler.getMillis();
    for (Call call : List.copyOf(calls)) {
      if (nowMillis - call.startMillis() < SLOW_CALL_MILLIS) {
        break;
      }
      if (directory.getTable().getRecord(call.groupId()).epoch() == call.epoch()) {
        directory.requestRefresh(call.groupId());
      } else {
        calls.remove(call);
        call.result()
            .completeExceptionally(
                new RpcException(
                    RpcException.Code.UNAVAILABLE, "epoch=" + call.epoch() + " has ended"));
      }
    }
    watching = !calls.isEmpty();
    if (watching) {
      scheduler.schedule(WATCH_PERIOD_MILLIS, this::watchCalls);
    }
  }
}
