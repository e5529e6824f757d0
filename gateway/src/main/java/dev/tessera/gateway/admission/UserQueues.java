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
 * Shares a saturated event loop among its users. A loop serves its ready requests in the order of
 * their arrival, so one user with hundreds in progress delays all others by that many. Such a
 * user's further requests therefore wait here, and it keeps only as many in progress as it takes to
 * keep the loop busy.
 */
final class UserQueues {
  /** A smaller window would leave too few requests for a batch. */
  static final int MIN_WINDOW_COST = 32;

  /** A request that has waited longer is shed. The connection limit bounds their number. */
  static final long MAX_WAIT_MILLIS = 2_000;

  private static final int UNLIMITED_COST = 1 << 20;

  /** A user waits only if it has at least this fraction of all requests' cost, as a divisor. */
  private static final int HEAVY_SHARE_DIVISOR = 4;

  /** A user that has been alone for this long delays nobody. */
  private static final long SHARED_MILLIS = 2_000;

  private record Waiter(Admission.Deferred request, long startMillis) {}

  private final Scheduler scheduler;
  private final UserCosts reads;
  private final UserCosts writes;
  private final Counter deferredRequests;
  private final Map<Integer, Queue<Waiter>> waitersByUser = new HashMap<>();

  /** The cost that a heavy user may have in progress. */
  private int windowCost = UNLIMITED_COST;

  private int peakCost;
  private int lastUserHash;
  private long sharedUntilMillis = Long.MIN_VALUE;
  private boolean hasUser;
  private boolean isStartScheduled;

  UserQueues(Scheduler scheduler, UserCosts reads, UserCosts writes, Counter deferredRequests) {
    this.scheduler = scheduler;
    this.reads = reads;
    this.writes = writes;
    this.deferredRequests = deferredRequests;
  }

  /** Notes a new request of the user, and returns whether it has to wait. */
  boolean mustWait(int userHash, long nowMillis) {
    if (hasUser && userHash != lastUserHash) {
      sharedUntilMillis = nowMillis + SHARED_MILLIS;
    }
    hasUser = true;
    lastUserHash = userHash;
    int cost = getCost(userHash);
    peakCost = Math.max(peakCost, cost);
    return (!waitersByUser.isEmpty() && waitersByUser.containsKey(userHash))
        || (cost >= windowCost
            && (long) HEAVY_SHARE_DIVISOR * cost >= reads.getTotalCost() + writes.getTotalCost());
  }

  void addWaiter(int userHash, Admission.Deferred request) {
    deferredRequests.increment();
    waitersByUser
        .computeIfAbsent(userHash, _ -> new ArrayDeque<>())
        .add(new Waiter(request, scheduler.getMillis()));
    scheduleStart();
  }

  /** Starts the waiters that fit, in a task of their own. Call it when a user's cost has fallen. */
  void scheduleStart() {
    if (!isStartScheduled && !waitersByUser.isEmpty()) {
      isStartScheduled = true;
      scheduler.execute(this::startWaiters);
    }
  }

  /**
   * Adjusts the window after a period in which the loop had idle time or, if {@code isFull}, none.
   */
  void startPeriod(boolean isFull, long nowMillis) {
    if (nowMillis >= sharedUntilMillis) {
      windowCost = UNLIMITED_COST;
    } else if (isFull) {
      windowCost = Math.max(MIN_WINDOW_COST, Math.min(windowCost, peakCost) * 3 / 4);
    } else {
      windowCost = Math.min(UNLIMITED_COST, windowCost + windowCost / 4);
    }
    peakCost = 0;
    scheduleStart();
  }

  private void startWaiters() {
    isStartScheduled = false;
    long nowMillis = scheduler.getMillis();
    // A request that ends at once can add its connection's next one.
    for (int userHash : List.copyOf(waitersByUser.keySet())) {
      Queue<Waiter> waiters = requireNonNull(waitersByUser.get(userHash));
      while (!waiters.isEmpty()) {
        if (nowMillis - waiters.element().startMillis > MAX_WAIT_MILLIS) {
          waiters.remove().request.shed();
        } else if (getCost(userHash) < windowCost) {
          waiters.remove().request.start();
        } else {
          break;
        }
      }
      peakCost = Math.max(peakCost, getCost(userHash));
      if (waiters.isEmpty()) {
        waitersByUser.remove(userHash);
      }
    }
  }

  private int getCost(int userHash) {
    return reads.getCost(userHash) + writes.getCost(userHash);
  }
}
