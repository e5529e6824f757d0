package dev.tessera.gateway.admission;

/**
 * The cost that each user has recently caused on one event loop. Users whose hashes collide count
 * as one.
 */
final class UserUsage {
  /** A user is heavy only if it has at least this fraction of the total, as a divisor. */
  private static final int HEAVY_SHARE_DIVISOR = 8;

  /** Less is under about 3% of an event loop. */
  private static final int MIN_HEAVY_COST = 256;

  /** A user that has been alone for this many periods delays nobody. */
  private static final int SHARED_PERIOD_COUNT = 20;

  private final int[] costsBySlot = new int[UserCosts.SLOT_COUNT];
  private long totalCost;
  private int lastUserHash = Caller.ANONYMOUS_USER;
  private int remainingSharedPeriodCount;

  void addCost(int userHash, int cost) {
    costsBySlot[UserCosts.selectSlot(userHash)] += cost;
    totalCost += cost;
    // A load balancer's health checks must not make the only user a heavy one.
    if (userHash != lastUserHash && userHash != Caller.ANONYMOUS_USER) {
      if (lastUserHash != Caller.ANONYMOUS_USER) {
        remainingSharedPeriodCount = SHARED_PERIOD_COUNT;
      }
      lastUserHash = userHash;
    }
  }

  int getCost(int userHash) {
    return costsBySlot[UserCosts.selectSlot(userHash)];
  }

  /** Returns whether the loop has recently had several authenticated users. */
  boolean isShared() {
    return remainingSharedPeriodCount > 0;
  }

  /** Returns whether the user causes enough of the loop's work to delay the others. */
  boolean isHeavy(int userHash) {
    if (!isShared() && userHash != Caller.ANONYMOUS_USER) {
      return false;
    }
    int cost = getCost(userHash);
    return cost >= MIN_HEAVY_COST && (long) HEAVY_SHARE_DIVISOR * cost >= totalCost;
  }

  /** Halves all costs for each of the {@code periodCount} periods that have passed. */
  void advancePeriods(long periodCount) {
    int shift = (int) Math.min(periodCount, Integer.SIZE - 1);
    remainingSharedPeriodCount = Math.max(0, remainingSharedPeriodCount - shift);
    totalCost = 0;
    for (int slot = 0; slot < costsBySlot.length; slot++) {
      costsBySlot[slot] >>= shift;
      totalCost += costsBySlot[slot];
    }
  }
}
