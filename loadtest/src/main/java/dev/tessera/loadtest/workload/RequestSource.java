package dev.tessera.loadtest.workload;

import org.jspecify.annotations.Nullable;

/** Supplies the requests of one event loop. */
public interface RequestSource {
  /** Returns the next request, or null to skip this arrival. */
  @Nullable Request createRequest();

  /** Returns the share of writes if the source mixes reads and writes, and otherwise 0. */
  default double getMixedWriteShare() {
    return 0;
  }

  /**
   * Like {@link #createRequest()}, but a source that mixes them draws only writes or only reads.
   */
  default @Nullable Request createRequest(boolean isWrite) {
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
