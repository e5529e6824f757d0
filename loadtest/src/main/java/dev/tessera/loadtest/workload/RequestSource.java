package dev.tessera.loadtest.workload;

import org.jspecify.annotations.Nullable;

/** Supplies the requests of one event loop. */
public interface RequestSource {
  /** Returns the next request, or null to skip this arrival. */
  @Nullable Request createRequest();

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
