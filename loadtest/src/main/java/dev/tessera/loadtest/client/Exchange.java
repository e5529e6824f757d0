package dev.tessera.loadtest.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The retry state of a {@link Call}. */
final class Exchange {
  final Call call;
  final CallListener listener;

  /** Null if the client sends no SDK headers. */
  final @Nullable UUID invocationId;

  final @Nullable Credentials session;
  int attemptCount;
  int endpointIndex;
  long attemptStartNanos;

  Exchange(
      Call call,
      CallListener listener,
      @Nullable UUID invocationId,
      @Nullable Credentials session,
      int excludedEndpointIndex) {
    this.invocationId = invocationId;
    this.session = session;
    this.call = call;
    this.listener = listener;
    this.endpointIndex = excludedEndpointIndex;
  }
}
