package dev.tessera.gateway.admission;

/** The cost of each user's waiting requests. Users whose hashes collide count as one. */
final class UserCosts {
  private static final int SLOT_BITS = 12;

  static final int SLOT_COUNT = 1 << SLOT_BITS;

  private final int[] costsBySlot = new int[SLOT_COUNT];
  private long totalCost;
  private int userCount;

  /** {@code cost} is negative when a request ends. */
  void addCost(int userHash, int cost) {
    int slot = selectSlot(userHash);
    int previousCost = costsBySlot[slot];
    costsBySlot[slot] = previousCost + cost;
    totalCost += cost;
    userCount += Integer.signum(previousCost + cost) - Integer.signum(previousCost);
  }

  int getCost(int userHash) {
    return costsBySlot[selectSlot(userHash)];
  }

  long getTotalCost() {
    return totalCost;
  }

  /** Returns whether the user has less than an equal share among those with waiting requests. */
  boolean isBelowFairShare(int userHash) {
    return (long) getCost(userHash) * userCount < totalCost;
  }

  static int selectSlot(int userHash) {
    return (userHash * 0x9e3779b9) >>> (Integer.SIZE - SLOT_BITS);
  }
}
