package dev.tessera.raft.identity;

import dev.tessera.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restarted node has heard enough from its {@link DisklessObserver}s: one that saw
 * its earlier run has responded, or else every one that accepts connections. Thread-safe.
 */
final class ObserverWait {
  /**
   * A connection to a paused process is closed at times, which fails some calls without a timeout.
   */
  private static final int ROUND_COUNT_AFTER_TIMEOUT = 12;

  private boolean hasResponse;
  private boolean sawEarlierGeneration;
  private int remainingRoundCount;

  synchronized void recordOutcome(
      GenerationExchange.@Nullable Response response, @Nullable Throwable failure) {
    if (response != null) {
      hasResponse = true;
      sawEarlierGeneration |= response.sawEarlierGeneration();
    } else if (failure != null && RpcException.hasCode(failure, RpcException.Code.TIMEOUT)) {
      remainingRoundCount = ROUND_COUNT_AFTER_TIMEOUT;
    }
  }

  /** Returns whether the wait ends with this round. */
  synchronized boolean finishRound() {
    remainingRoundCount = Math.max(0, remainingRoundCount - 1);
    return sawEarlierGeneration || (hasResponse && remainingRoundCount == 0);
  }
}
