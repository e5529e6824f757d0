package dev.tessera.raft.identity;

import dev.tessera.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restarted node has heard enough from its {@link DisklessObserver}s. Half of them
 * must respond; requiring all would stop a cluster that restarts with one dead machine. So must
 * each one that accepts connections. Thread-safe.
 */
final class ObserverWait {
  /**
   * A connection to a paused process is closed at times, which fails some calls without a timeout.
   */
  private static final int ROUND_COUNT_AFTER_TIMEOUT = 12;

  private int responseCount;
  private int failureCount;

  private int remainingRoundCount;

  synchronized void recordOutcome(
      GenerationExchange.@Nullable Response response, @Nullable Throwable failure) {
    if (response != null) {
      responseCount++;

      return;
    }
    failureCount++;
    if (failure != null && RpcException.hasCode(failure, RpcException.Code.TIMEOUT)) {
      remainingRoundCount = ROUND_COUNT_AFTER_TIMEOUT;
    }
  }

  /** Returns whether the wait ends with this round. */
  synchronized boolean finishRound() {
    remainingRoundCount = Math.max(0, remainingRoundCount - 1);
    boolean hasQuorum = responseCount > 0 && responseCount >= failureCount;
    responseCount = 0;
    failureCount = 0;
    return hasQuorum && remainingRoundCount == 0;
  }
}
