package dev.tessera.loadtest.workload;

import org.jspecify.annotations.Nullable;

/** Supplies the requests of one event loop. */
public interface RequestSource {
  /** Returns the next request, or null to skip this arrival. */
  @Nullable Request createRequest();

  /** Returns the share of arrivals. A source that cannot draw by class has only the last one. */
  default double getShare(RequestClass requestClass) {
    return requestClass == RequestClass.METADATA_READ ? 1 : 0;
  }

  /** Like {@link #createRequest()}, for an arrival of {@code requestClass}. */
  default @Nullable Request createRequest(RequestClass requestClass) {
    return createRequest();
  }

  /** Returns a request to send at once, through another gateway, after one has succeeded. */
  default @Nullable Request createFollowUp(Request succeeded) {
    return null;
  }

  /** Reports that a request has failed after its last attempt. */
  default void onFailure() {}

  /** Returns whether {@link #createRequest} will never return another request. */
  default boolean isExhausted() {
    return false;
  }
}
