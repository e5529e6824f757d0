package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.operation.retry.CallAttempt;
import dev.tessera.gateway.operation.retry.ClientProfile;
import dev.tessera.s3.S3Error;
import org.jspecify.annotations.Nullable;

/** What the {@link RetryDeduplicator} keeps for one request. */
final class RetryState {
  final ClientProfile client;

  /** Set by the first mutation or check. */
  @Nullable CallAttempt attempt;

  /** Set by the first key of a DeleteObjects that checks its bucket's former IDs. */
  @Nullable BatchMarkers batchMarkers;

  /** When the call's row is renewed next, on {@link System#nanoTime}. */
  long renewalNanos;

  /** For a request whose rows are not renewed: when that of an earlier attempt may expire. */
  long expiryNanos = Long.MAX_VALUE;

  RetryState(ClientProfile client) {
    this.client = client;
  }

  /** Throws if the request has taken too long to trust the rows of its call. */
  void checkDuration() {
    if (expiryNanos != Long.MAX_VALUE && System.nanoTime() - expiryNanos >= 0) {
      throw S3Error.REQUEST_TIMEOUT.withMessage("The request took longer than 4 minutes.");
    }
  }
}
