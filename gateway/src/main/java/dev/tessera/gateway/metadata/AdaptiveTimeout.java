package dev.tessera.gateway.metadata;

import dev.tessera.rpc.RpcException;

/**
 * A timeout that follows the latency of calls. With a fixed one, a server that is slower than it
 * would never deliver a result, and the retries would keep it that slow.
 */
final class AdaptiveTimeout {
  private static final int LATENCY_FACTOR = 3;

  private final long minMillis;
  private final long maxMillis;
  private long millis;

  AdaptiveTimeout(long minMillis, long maxMillis) {
    this.minMillis = minMillis;
    this.maxMillis = maxMillis;
    this.millis = minMillis;
  }

  long getMillis() {
    return millis;
  }

  void recordSuccess(long latencyMillis) {
    millis =
        Math.clamp(Math.max(LATENCY_FACTOR * latencyMillis, millis * 7 / 8), minMillis, maxMillis);
  }

  /** Records the failure of a call that had {@code timeoutMillis}. */
  void recordFailure(Throwable failure, long timeoutMillis) {
    if (RpcException.hasCode(failure, RpcException.Code.TIMEOUT)
        || RpcException.hasCode(failure, RpcException.Code.OVERLOADED)) {
      millis = Math.clamp(2 * timeoutMillis, millis, maxMillis);
    }
  }
}
