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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
   * Calls the first of {@code nodes}, and another whenever a call is overdue or fails. Returns the
   * first response, or the last failure once only calls to suspected nodes remain.
   *
   * @param onDelay runs at each tick while a call is overdue and there is no result, and before a
   *     failed call is repeated
   */
  public <R> CompletableFuture<R> callAnyNode(
      List<NodeRef> nodes, Function<NodeRef, CompletableFuture<R>> callNode, Runnable onDelay) {
    return callAnyNode(new Candidates(nodes, nodes.size()), callNode, onDelay);
  }

  /** Nodes in the order of preference. Pending calls to suspected ones do not count as calls. */
  public record Candidates(List<NodeRef> nodes, int maxCallCount) {}

  public <R> CompletableFuture<R> callAnyNode(
      Candidates candidates, Function<NodeRef, CompletableFuture<R>> callNode, Runnable onDelay) {
    return new HedgedCall<>(candidates.nodes(), candidates.maxCallCount(), callNode, onDelay)
        .start();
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

  /** Each node is chosen when it is called, because a fault can silence several at once. */
  private final class HedgedCall<R> {
    private final List<NodeRef> nodes;
    private final int maxCallCount;
    private final Function<NodeRef, CompletableFuture<R>> callNode;
    private final Runnable onDelay;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final List<NodeRef> calledNodes = new ArrayList<>(2);
    private final List<NodeRef> awaitedNodes = new ArrayList<>(2);
    private @Nullable Throwable lastFailure;

    HedgedCall(
        List<NodeRef> nodes,
        int maxCallCount,
        Function<NodeRef, CompletableFuture<R>> callNode,
        Runnable onDelay) {
      this.nodes = nodes;
      this.maxCallCount = maxCallCount;
      this.callNode = callNode;
      this.onDelay = onDelay;
    }

    CompletableFuture<R> start() {
      sendCall(nodes.getFirst());
      return result;
    }

    private void sendCall(NodeRef node) {
      calledNodes.add(node);
      awaitedNodes.add(node);
      int callCount = calledNodes.size();
      CompletableFuture<R> call = callNode.apply(node);
      watchCall(node, call, () -> sendHedge(callCount));
      Futures.onComplete(call, result::complete, failure -> handleFailure(node, failure));
    }

    /**
     * Returns the first node that has not been called and is eligible, if another call is allowed.
     */
    private @Nullable NodeRef selectNode(Predicate<NodeRef> isEligible) {
      long silentCount = awaitedNodes.stream().filter(HedgePolicy.this::isSuspected).count();
      return calledNodes.size() - silentCount >= maxCallCount
          ? null
          : nodes.stream()
              .filter(node -> !calledNodes.contains(node) && isEligible.test(node))
              .findFirst()
              .orElse(null);
    }

    /**
     * Hedges the call that raised the number of calls to {@code callCount}, if it is the latest.
     */
    private boolean sendHedge(int callCount) {
      if (!result.isDone()) {
        onDelay.run();
        NodeRef next =
            calledNodes.size() == callCount
                ? selectNode(node -> getState(node).acceptsHedges())
                : null;
        if (next == null) {
          failUnlessAwaiting();
        } else {
          sendCall(next);
        }
      }
      return calledNodes.size() > callCount;
    }

    private void handleFailure(NodeRef node, Throwable failure) {
      awaitedNodes.remove(node);
      lastFailure = failure;
      NodeRef next =
          result.isDone()
                  || RpcException.hasCode(failure, RpcException.Code.OVERLOADED)
                  || RpcException.hasCode(failure, RpcException.Code.ABORTED)
              ? null
              : selectNode(candidate -> !isSuspected(candidate));
      if (next == null) {
        failUnlessAwaiting();
      } else {
        onDelay.run();
        sendCall(next);
      }
    }

    /** The caller's retry gets further than a wait for a suspected node's timeout. */
    private void failUnlessAwaiting() {
      if (lastFailure != null && awaitedNodes.stream().allMatch(HedgePolicy.this::isSuspected)) {
        result.completeExceptionally(lastFailure);
      }
    }
  }
}
