package dev.tessera.loadtest.client;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * How often and when a request is sent again.
 *
 * @param attemptTimeout the longest time that one attempt may neither send nor receive bytes
 */
public record RetryPolicy(int maxAttempts, Duration attemptTimeout) {
  private static final long BASE_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  public RetryPolicy {
    if (maxAttempts < 1 || !attemptTimeout.isPositive()) {
      throw new IllegalArgumentException(
          "maxAttempts=%d and attemptTimeout=%s must be positive"
              .formatted(maxAttempts, attemptTimeout));
    }
  }

  /** Returns an exponential backoff with full jitter. */
  long drawBackoffMillis(int failedAttemptCount, RandomGenerator random) {
    long limit = BASE_BACKOFF_MILLIS << Math.min(failedAttemptCount - 1, 16);
    return random.nextLong(Math.min(limit, MAX_BACKOFF_MILLIS) + 1);
  }
}
