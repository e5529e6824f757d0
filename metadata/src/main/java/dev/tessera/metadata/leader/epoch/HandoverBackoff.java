package dev.tessera.metadata.leader.epoch;

/**
 * Decides when a replica that took over returns the leadership to the preferred leader, and when a
 * preferred leader on a slow machine leaves. Each delay grows if it is needed again soon
 * afterwards, so a flapping node causes few handovers. It outlives the replica's terms, and is
 * confined to the node's scheduler.
 */
public final class HandoverBackoff {
  private static final long MIN_DELAY_MILLIS = 10_000;
  private static final long MAX_DELAY_MILLIS = 4 * MIN_DELAY_MILLIS;

  /** A handover that lasts this long resets the delay. */
  private static final long RESET_MILLIS = 3 * MAX_DELAY_MILLIS;

  private static final long MIN_LEAVING_DELAY_MILLIS = 3_000;
  private static final int LEAVING_DELAY_FACTOR = 4;
  private static final long MAX_LEAVING_DELAY_MILLIS = 768_000;

  /** Longer than a return and the longest delay, so a node that only leading slows reaches that. */
  private static final long LEAVING_RESET_MILLIS = 2 * MAX_LEAVING_DELAY_MILLIS;

  private long delayMillis = MIN_DELAY_MILLIS;
  private long dueMillis;
  private long resetMillis = Long.MIN_VALUE;
  private long leavingDelayMillis = MIN_LEAVING_DELAY_MILLIS;
  private long leavingResetMillis = Long.MIN_VALUE;
  private long slowSinceMillis;
  private boolean isLeaving;

  void startTerm(long nowMillis) {
    if (isLeaving) {
      isLeaving = false;
      leavingDelayMillis =
          Math.min(LEAVING_DELAY_FACTOR * leavingDelayMillis, MAX_LEAVING_DELAY_MILLIS);
    }
    slowSinceMillis = nowMillis;
    delayMillis =
        nowMillis < resetMillis ? Math.min(2 * delayMillis, MAX_DELAY_MILLIS) : MIN_DELAY_MILLIS;
    dueMillis = nowMillis + delayMillis;
  }

  /** Returns whether to hand over now. The delay starts again while the target is unfit. */
  boolean tryStartHandover(boolean isTargetUnfit, long nowMillis) {
    if (isTargetUnfit) {
      dueMillis = nowMillis + delayMillis;
    }
    if (nowMillis < dueMillis) {
      return false;
    }
    resetMillis = nowMillis + RESET_MILLIS;
    return true;
  }

  /** Returns whether the preferred leader has been slow for long enough to leave now. */
  boolean tryLeave(boolean isSlow, long nowMillis) {
    if (nowMillis >= leavingResetMillis) {
      leavingDelayMillis = MIN_LEAVING_DELAY_MILLIS;
    }
    if (!isSlow) {
      slowSinceMillis = nowMillis;
    }
    isLeaving = nowMillis - slowSinceMillis >= leavingDelayMillis;
    if (isLeaving) {
      leavingResetMillis = nowMillis + LEAVING_RESET_MILLIS;
    }
    return isLeaving;
  }
}
