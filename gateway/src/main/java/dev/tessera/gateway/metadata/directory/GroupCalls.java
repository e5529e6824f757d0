package dev.tessera.gateway.metadata.directory;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One batch loop's calls to groups and witnesses. A slow call makes the directory look for a new
 * epoch, and fails as soon as there is one, so a paused node delays requests no longer than its
 * replacement takes. An overloaded gateway, all of whose calls take long, does not poll more.
 */
public final class GroupCalls {
  /** Below the time that a failover takes, and above the latency of a write under load. */
  private static final long MIN_SLOW_CALL_MILLIS = HedgePolicy.WRITE_HEDGE_MILLIS / 2;

  private static final long MAX_SLOW_CALL_MILLIS = 1_000;
  private static final int SLOW_TO_USUAL_LATENCY_RATIO = 4;

  /** In ticks in which calls have succeeded, so that a burst of late responses is one sample. */
  private static final int LATENCY_SAMPLE_COUNT = 64;

  /** A witness responds or rejects a validation within this time, because it has no disk. */
  private static final long VALIDATION_TIMEOUT_MILLIS = 700;

  /** {@code node} is null for calls to several nodes. */
  private record Call(
      int groupId,
      @Nullable NodeRef node,
      Predicate<EpochRecord> isCurrent,
      long startMillis,
      CompletableFuture<?> result) {}

  private final BatchLoop loop;
  private final Scheduler scheduler;
  private final RpcClient rpc;
  private final GroupDirectory directory;
  private final RefreshLimiter refreshLimiter;
  private final HedgePolicy validationPolicy;
  private final HedgePolicy refillPolicy;
  private final List<Call> calls = new ArrayList<>();
  private final Map<NodeRef, Long> lastFlushNumbers = new HashMap<>();
  private List<Runnable> retries = new ArrayList<>();
  private double usualLatencyMillis;

  public GroupCalls(BatchLoop loop, RpcClient rpc, GroupDirectory directory) {
    this.loop = loop;
    this.scheduler = loop.getScheduler();
    this.rpc = rpc;
    this.directory = directory;
    this.refreshLimiter = new RefreshLimiter(rpc.getFailureDetector());
    this.validationPolicy = createPolicy(HedgePolicy.READ_HEDGE_MILLIS);
    this.refillPolicy = createPolicy(HedgePolicy.READ_HEDGE_MILLIS);
  }

  public BatchLoop getLoop() {
    return loop;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public GroupDirectory getDirectory() {
    return directory;
  }

  public EpochRecord getRecord(int groupId) {
    return directory.getTable().getRecord(groupId);
  }

  public long getValidationTimeoutMillis() {
    return VALIDATION_TIMEOUT_MILLIS + rpc.getFailureDetector().getStarvationMarginMillis();
  }

  public HedgePolicy getValidationPolicy() {
    return validationPolicy;
  }

  public HedgePolicy getRefillPolicy() {
    return refillPolicy;
  }

  public HedgePolicy createPolicy(long minHedgeMillis) {
    return new HedgePolicy(scheduler, rpc.getFailureDetector(), minHedgeMillis);
  }

  /** Returns the nodes to try: {@code target} unless it is suspected, then relays to it. */
  public HedgePolicy.Candidates selectPaths(NodeRef target, List<NodeRef> relays) {
    List<NodeRef> nodes = new ArrayList<>(relays);
    nodes.remove(target);
    nodes.addFirst(target);
    nodes.sort(Comparator.comparing(node -> rpc.getFailureDetector().isSuspected(node.address())));
    return new HedgePolicy.Candidates(nodes, 2);
  }

  /** Calls {@code node} with a request that concerns several groups. */
  public <Q, R> CompletableFuture<R> callNode(
      NodeRef node, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    lastFlushNumbers.put(node, loop.getFlushNumber());
    return rpc.call(node.address(), method, request, timeoutMillis);
  }

  /** Returns whether the running flush already has a packet for {@code node}. */
  public boolean isCalledInFlush(NodeRef node) {
    Long flushNumber = lastFlushNumbers.get(node);
    return flushNumber != null && flushNumber == loop.getFlushNumber();
  }

  /** Treats {@code result} like that of {@link #callInEpoch}, to {@code node} or to several. */
  public void failAfterEpoch(
      int groupId, int epoch, @Nullable NodeRef node, CompletableFuture<?> result) {
    watchCall(groupId, node, latest -> latest.epoch() == epoch, result);
  }

  /** Calls {@code node} with a request that is obsolete once {@code epoch} has a successor. */
  public <Q, R> CompletableFuture<R> callInEpoch(
      int groupId, int epoch, NodeRef node, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return callWhile(
        groupId, latest -> latest.epoch() == epoch, node, method, request, timeoutMillis);
  }

  /** Calls {@code node} with a request that is obsolete once another term has opened an epoch. */
  public <Q, R> CompletableFuture<R> callInTerm(
      int groupId, EpochRecord record, NodeRef node, RpcMethod<Q, R> method, Q request) {
    return callWhile(
        groupId,
        latest -> latest.term() == record.term(),
        node,
        method,
        request,
        HedgePolicy.CALL_TIMEOUT_MILLIS);
  }

  /**
   * Refreshes the route of {@code groupId}, and runs {@code retry} shortly, with the other retries.
   */
  public void retryLater(int groupId, Runnable retry) {
    directory.requestRefresh(groupId);
    if (retries.isEmpty()) {
      scheduler.schedule(
          HedgePolicy.TICK_MILLIS,
          () -> {
            List<Runnable> due = retries;
            retries = new ArrayList<>();
            due.forEach(Runnable::run);
          });
    }
    retries.add(retry);
  }

  public static RpcException createTimeoutException(ObjectKey key) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The metadata group of key=" + key + " did not respond in time");
  }

  private <Q, R> CompletableFuture<R> callWhile(
      int groupId,
      Predicate<EpochRecord> isCurrent,
      NodeRef node,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutMillis) {
    if (!isCurrent.test(getRecord(groupId))) {
      return failedFuture(createObsoleteException(groupId));
    }
    // A copy, so that an obsolete call's outcome still reaches the failure detector.
    CompletableFuture<R> result = callNode(node, method, request, timeoutMillis).copy();
    watchCall(groupId, node, isCurrent, result);
    return result;
  }

  private void watchCall(
      int groupId,
      @Nullable NodeRef node,
      Predicate<EpochRecord> isCurrent,
      CompletableFuture<?> result) {
    if (calls.isEmpty()) {
      scheduler.schedule(HedgePolicy.TICK_MILLIS, this::checkRoutes);
    }
    calls.add(new Call(groupId, node, isCurrent, scheduler.getMillis(), result));
  }

  private void checkRoutes() {
    sampleLatency();
    Set<Integer> slowGroupIds = new HashSet<>();
    for (Call call : List.copyOf(calls)) {
      if (call.result().isDone()) {
        continue;
      }
      if (!call.isCurrent().test(getRecord(call.groupId()))) {
        call.result().completeExceptionally(createObsoleteException(call.groupId()));
      } else if (isSlow(call)
          && slowGroupIds.add(call.groupId())
          && refreshLimiter.admitRefresh(
              call.groupId(), getRecord(call.groupId()), scheduler.getMillis())) {
        directory.requestRefresh(call.groupId());
      }
    }
    calls.removeIf(call -> call.result().isDone());
    lastFlushNumbers.clear();
    if (!calls.isEmpty()) {
      scheduler.schedule(HedgePolicy.TICK_MILLIS, this::checkRoutes);
    }
  }

  /** Adds the mean age of the calls that have succeeded since the last tick. */
  private void sampleLatency() {
    long nowMillis = scheduler.getMillis();
    long sumMillis = 0;
    int count = 0;
    for (Call call : calls) {
      if (call.result().state() == Future.State.SUCCESS) {
        sumMillis += nowMillis - call.startMillis();
        count++;
      }
    }
    if (count > 0) {
      double sampleMillis = Math.min((double) sumMillis / count, getSlowCallMillis());
      usualLatencyMillis += (sampleMillis - usualLatencyMillis) / LATENCY_SAMPLE_COUNT;
    }
  }

  private boolean isSlow(Call call) {
    long ageMillis = scheduler.getMillis() - call.startMillis();
    NodeRef node = call.node();
    return ageMillis >= getSlowCallMillis()
        || (ageMillis >= MIN_SLOW_CALL_MILLIS
            && node != null
            && rpc.getFailureDetector().isSuspected(node.address()));
  }

  private double getSlowCallMillis() {
    return Math.clamp(
        SLOW_TO_USUAL_LATENCY_RATIO * usualLatencyMillis,
        MIN_SLOW_CALL_MILLIS,
        MAX_SLOW_CALL_MILLIS);
  }

  private static RpcException createObsoleteException(int groupId) {
    return new RpcException(
        RpcException.Code.UNAVAILABLE, "groupId=" + groupId + " has a later epoch");
  }
}
