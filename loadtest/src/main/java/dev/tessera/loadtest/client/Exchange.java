package dev.tessera.loadtest.client;

/** The retry state of a {@link Call}. */
final class Exchange {
  final Call call;
  final CallListener listener;
  int attemptCount;
  int endpointIndex;
  long attemptStartNanos;

  Exchange(Call call, CallListener listener, int excludedEndpointIndex) {
    this.call = call;
    this.listener = listener;
    this.endpointIndex = excludedEndpointIndex;
  }
}
