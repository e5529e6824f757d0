package dev.tessera.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Limits what a heavy user has in progress. The event loop, the connections to the storage nodes
 * and their thread pools all serve in the order of arrival, so one user with hundreds of requests
 * in progress delays all others by that many. Such a user's further requests, blob reads and blob
 * writes therefore wait here, and it keeps only as many in progress as cause no congestion.
 */
final class UserQueues {
  /** A smaller window would leave too few requests for a batch. */
  static final int MIN_WINDOW_COST = 32;

  /** A request that has waited longer is shed. The connection limit bounds their number. */
  static final long MAX_WAIT_MILLIS = 2_000;

  static final long NO_TIMEOUT = Long.MAX_VALUE / 2;

  /** The smallest window, and a blob read that has started when it was almost full. */
  private static final int MAX_UNCONTENDED_COST = 3 * MIN_WINDOW_COST;

  private static final int UNLIMITED_COST = 1 << 20;

  /** A user waits only if it has at least this fraction of all requests' cost, as a divisor. */
  private static final int HEAVY_SHARE_DIVISOR = 4;

  private record Waiter(Admission.Deferred request, long deadlineMillis) {}

  private final Scheduler scheduler;
  private final UserCosts costs;
  private final Counter deferredRequests;
  private final Map<Integer, Queue<Waiter>> waitersByUser = new HashMap<>();

  /** The cost that a heavy user may have in progress. */
  private int windowCost = UNLIMITED_COST;

  private int peakCost;
  private int peakUserHash;
  private boolean isStartScheduled;

  /** {@code costs} has all that the users have in progress. */
  UserQueues(Scheduler scheduler, UserCosts costs, Counter deferredRequests) {
    this.scheduler = scheduler;
    this.costs = costs;
    this.deferredRequests = deferredRequests;
  }

  /** Notes new work of the user, and returns whether it has to wait. */
  boolean mustWait(int userHash) {
    int cost = costs.getCost(userHash);
    recordCost(userHash);
    return (!waitersByUser.isEmpty() && waitersByUser.containsKey(userHash))
        || (cost >= windowCost && (long) HEAVY_SHARE_DIVISOR * cost >= costs.getTotalCost());
  }

  void addRequest(int userHash, Admission.Deferred request) {
    deferredRequests.increment();
    addWaiter(userHash, new Waiter(request, scheduler.getMillis() + MAX_WAIT_MILLIS));
  }

  /**
   * Adds a step of a request that has started. It is never shed, and runs regardless of the window
   * after {@code maxWaitMillis}.
   */
  void addStep(int userHash, long maxWaitMillis, Runnable step) {
    Admission.Deferred deferred =
        new Admission.Deferred() {
          @Override
          public void start() {
            step.run();
          }

          @Override
          public void shed() {
            step.run();
          }
        };
    addWaiter(userHash, new Waiter(deferred, scheduler.getMillis() + maxWaitMillis));
  }

  /** Starts the waiters that fit, in a task of their own. Call it when a user's cost has fallen. */
  void scheduleStart() {
    if (!isStartScheduled && !waitersByUser.isEmpty()) {
      isStartScheduled = true;
      scheduler.execute(this::startWaiters);
    }
  }

  /** Returns whether no user has had more than the smallest window in progress in this period. */
  boolean isUncontended() {
    return peakCost <= MAX_UNCONTENDED_COST || windowCost == MIN_WINDOW_COST;
  }

  /** Returns whether no user has exceeded the smallest window, as an earlier backlog may. */
  boolean isWithinMinWindow() {
    return peakCost <= (windowCost == MIN_WINDOW_COST ? MAX_UNCONTENDED_COST : MIN_WINDOW_COST);
  }

  /**
   * Adjusts the window after a period.
   *
   * @param isShared whether the loop has several users
   * @param wasCongested whether the loop had no idle time, or the requests of light users were slow
   */
  void startPeriod(boolean isShared, boolean wasCongested) {
    if (!isShared) {
      windowCost = UNLIMITED_COST;
    } else if (wasCongested) {
      windowCost = Math.max(MIN_WINDOW_COST, Math.min(windowCost, peakCost) * 3 / 4);
    } else {
      windowCost = Math.min(UNLIMITED_COST, windowCost + windowCost / 4);
    }
    // A backlog counts until it has drained, even if its user sends nothing new.
    peakCost = costs.getCost(peakUserHash);
    scheduleStart();
  }

  private void recordCost(int userHash) {
    int cost = costs.getCost(userHash);
    if (cost > peakCost) {
      peakCost = cost;
      peakUserHash = userHash;
    }
  }

  private void addWaiter(int userHash, Waiter waiter) {
    waitersByUser.computeIfAbsent(userHash, _ -> new ArrayDeque<>()).add(waiter);
    scheduleStart();
  }

  private void startWaiters() {
    isStartScheduled = false;
    long nowMillis = scheduler.getMillis();
    // A request that ends at once can add its connection's next one.
    for (int userHash : List.copyOf(waitersByUser.keySet())) {
      Queue<Waiter> waiters = requireNonNull(waitersByUser.get(userHash));
      while (!waiters.isEmpty()) {
        if (nowMillis > waiters.element().deadlineMillis) {
          waiters.remove().request.shed();
        } else if (costs.getCost(userHash) < windowCost) {
          waiters.remove().request.start();
        } else {
          break;
        }
      }
      recordCost(userHash);
      if (waiters.isEmpty()) {
        waitersByUser.remove(userHash);
      }
    }
  }
}
