package dev.tessera.metadata.leader.epoch;

/**
 * Decides when a replica that took over returns the leadership to the preferred leader. The delay
 * grows if it is needed again soon afterwards, so a flapping node causes few handovers. It outlives
 * the replica's terms, and is confined to the node's scheduler.
 */
public final class HandoverBackoff {
  private static final long MIN_DELAY_MILLIS = 10_000;
  private static final long MAX_DELAY_MILLIS = 4 * MIN_DELAY_MILLIS;

  /** A handover that lasts this long resets the delay. */
  private static final long RESET_MILLIS = 3 * MAX_DELAY_MILLIS;

  private long delayMillis = MIN_DELAY_MILLIS;
  private long dueMillis;
  private long resetMillis = Long.MIN_VALUE;

  void startTerm(long nowMillis) {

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
}
