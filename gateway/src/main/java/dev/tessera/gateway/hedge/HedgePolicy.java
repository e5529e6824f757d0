package dev.tessera.gateway.hedge;

import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The retry and hedge policy for one kind of call on one event loop (journal/hedged-requests.md).
 *
 * <p>A call is overdue once it has taken several times the usual latency, or the failure detector
 * suspects its node. It continues while a hedge goes elsewhere, so a wrong guess costs one message.
 * The node is avoided until the call ends, and then for a backoff, which doubles if it is overdue
 * again soon afterwards.
 */
public final class HedgePolicy {
  /** The period of the check for overdue calls, and the delay before a retry. */
  public static final long TICK_MILLIS = 10;

  public static final long MAX_RETRY_DELAY_MILLIS = 200;

  public static final long READ_HEDGE_MILLIS = 30;
  public static final long BULK_READ_HEDGE_MILLIS = 60;
  public static final long WRITE_HEDGE_MILLIS = 200;
  public static final long BULK_WRITE_HEDGE_MILLIS = 400;

  /** Long, so that a slow node still delivers its result. A hedge does not wait for it. */
  public static final long CALL_TIMEOUT_MILLIS = 5_000;

  /** The longest time for which a read is retried before it fails. */
  public static final long READ_TIMEOUT_MILLIS = 2 * CALL_TIMEOUT_MILLIS;

  /** The same for a write. Longer than any failover, during which a group's clock stands still. */
  public static final long WRITE_TIMEOUT_MILLIS = 7_000;

  private static final int HEDGE_TO_LATENCY_RATIO = 4;

  private static final int LATENCY_SAMPLE_COUNT = 16;

  // In multiples of minHedgeMillis.
  private static final int MIN_BACKOFF_FACTOR = 2;
  private static final int MAX_BACKOFF_FACTOR = 64;
  private static final int BACKOFF_RESET_FACTOR = 16;

  private final Scheduler scheduler;
  private final FailureDetector detector;
  private final long minHedgeMillis;
  private final List<WatchedCall> watchedCalls = new ArrayList<>();
  private final Map<NodeRef, SlowNode> slowNodes = new HashMap<>();
  private double averageLatencyMillis;
  private boolean tickScheduled;

  /** No call to an unsuspected node is overdue before {@code minHedgeMillis}, less one tick. */
  public HedgePolicy(Scheduler scheduler, FailureDetector detector, long minHedgeMillis) {
    this.scheduler = scheduler;
    this.detector = detector;
    this.minHedgeMillis = minHedgeMillis;
  }

  /**
   * Returns the delay before repeating a request that has been repeated {@code retryCount} times.
   */
  public static long getRetryDelayMillis(int retryCount) {
    return Math.min(TICK_MILLIS * retryCount * retryCount, MAX_RETRY_DELAY_MILLIS);
  }

  public boolean isSuspected(NodeRef node) {
    return detector.isSuspected(node.address());
  }

  public PeerState getState(NodeRef node) {
    if (isSuspected(node)) {
      return PeerState.SUSPECTED;
    }
    SlowNode slow = slowNodes.isEmpty() ? null : slowNodes.get(node);
    if (slow == null) {
      return PeerState.HEALTHY;
    }
    if (slow.overdueCount > 0) {
      return PeerState.OVERDUE;
    }
    return scheduler.getMillis() < slow.backoffEndMillis ? PeerState.BACKOFF : PeerState.HEALTHY;
  }

  /**
   * Calls the first of {@code nodes}, and the next whenever a call is overdue or fails. Returns the
   * first response, or the last failure.
   *
   * @param onDelay runs at each tick while a call is overdue and there is no result, and before a
   *     failed call is repeated
   */
  public <R> CompletableFuture<R> callAnyNode(
      List<NodeRef> nodes, Function<NodeRef, CompletableFuture<R>> callNode, Runnable onDelay) {
    HedgedCall<R> call = new HedgedCall<>(nodes, callNode, onDelay);
    call.callNextNode();
    return call.result;
  }

  /**
   * Runs {@code sendHedge} at each tick while {@code call} is overdue. It returns whether another
   * node has got the request, in which case the call's latency does not count as usual.
   */
  public void watchCall(NodeRef node, CompletableFuture<?> call, BooleanSupplier sendHedge) {
    WatchedCall watched = new WatchedCall(node, call, sendHedge);
    watchedCalls.add(watched);
    Futures.onComplete(call, _ -> watched.recordLatency(), _ -> {});
    scheduleTick();
  }

  /** Avoids {@code node} because of {@code call}, which has just become overdue. */
  public void markOverdue(NodeRef node, CompletableFuture<?> call) {
    removeRecoveredNodes(); // A policy that watches no call has no tick.
    SlowNode slow = slowNodes.computeIfAbsent(node, _ -> new SlowNode());
    if (slow.overdueCount++ == 0 && scheduler.getMillis() >= slow.backoffEndMillis) {
      slow.backoffFactor =
          Math.clamp(2L * slow.backoffFactor, MIN_BACKOFF_FACTOR, MAX_BACKOFF_FACTOR);
    }
    Runnable startBackoff =
        () -> {
          slow.overdueCount--;
          slow.backoffEndMillis = scheduler.getMillis() + slow.backoffFactor * minHedgeMillis;
        };
    Futures.onComplete(call, _ -> startBackoff.run(), _ -> startBackoff.run());
  }

  private double getHedgeMillis() {
    return Math.max((double) minHedgeMillis, HEDGE_TO_LATENCY_RATIO * averageLatencyMillis);
  }

  private void scheduleTick() {
    if (!tickScheduled && !watchedCalls.isEmpty()) {
      tickScheduled = true;
      scheduler.schedule(TICK_MILLIS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    watchedCalls.removeIf(watched -> watched.call.isDone());
    removeRecoveredNodes();
    List.copyOf(watchedCalls).forEach(WatchedCall::checkOverdue);
    scheduleTick();
  }

  private void removeRecoveredNodes() {
    long resetMillis = scheduler.getMillis() - BACKOFF_RESET_FACTOR * minHedgeMillis;
    slowNodes
        .values()
        .removeIf(slow -> slow.overdueCount == 0 && slow.backoffEndMillis < resetMillis);
  }

  private static final class SlowNode {
    private int overdueCount;
    private int backoffFactor;
    private long backoffEndMillis = Long.MIN_VALUE;
  }

  private final class WatchedCall {
    private final NodeRef node;
    private final CompletableFuture<?> call;
    private final BooleanSupplier sendHedge;
    private final long startMillis = scheduler.getMillis();

    /** Counted in ticks, so that a pause of this event loop does not make its calls overdue. */
    private long ageMillis;

    private boolean overdue;
    private boolean hedged;

    WatchedCall(NodeRef node, CompletableFuture<?> call, BooleanSupplier sendHedge) {
      this.node = node;
      this.call = call;
      this.sendHedge = sendHedge;
    }

    void checkOverdue() {
      ageMillis += TICK_MILLIS;
      if (!overdue && (ageMillis >= getHedgeMillis() || isSuspected(node))) {
        overdue = true;
        markOverdue(node, call);
      }
      if (overdue && !call.isDone()) {
        hedged |= sendHedge.getAsBoolean();
      }
    }

    /** A sample is capped, so that one stall does not delay the hedges that follow it. */
    void recordLatency() {
      if (!hedged) {
        double latencyMillis =
            Math.min((double) (scheduler.getMillis() - startMillis), getHedgeMillis());
        averageLatencyMillis += (latencyMillis - averageLatencyMillis) / LATENCY_SAMPLE_COUNT;
      }
    }
  }

  private final class HedgedCall<R> {
    private final List<NodeRef> nodes;
    private final Function<NodeRef, CompletableFuture<R>> callNode;
    private final Runnable onDelay;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private int callCount;
    private int failureCount;

    HedgedCall(
        List<NodeRef> nodes, Function<NodeRef, CompletableFuture<R>> callNode, Runnable onDelay) {
      this.nodes = nodes;
      this.callNode = callNode;
      this.onDelay = onDelay;
    }

    void callNextNode() {
      NodeRef node = nodes.get(callCount++);
      int nextIndex = callCount;
      CompletableFuture<R> call = callNode.apply(node);
      watchCall(node, call, () -> sendHedge(nextIndex));
      Futures.onComplete(call, result::complete, this::handleFailure);
    }

    private boolean sendHedge(int nodeIndex) {
      if (!result.isDone()) {
        onDelay.run();
        if (callCount == nodeIndex
            && nodeIndex < nodes.size()
            && getState(nodes.get(nodeIndex)).acceptsHedges()) {
          callNextNode();
        }
      }
      return callCount > nodeIndex;
    }

    private void handleFailure(Throwable failure) {
      failureCount++;
      if (!result.isDone()
          && callCount < nodes.size()
          && !RpcException.hasCode(failure, RpcException.Code.OVERLOADED)) {
        onDelay.run();
        callNextNode();
      } else if (failureCount == callCount) {
        result.completeExceptionally(failure);
      }
    }
  }
}
