package dev.tessera.gateway.policy;

import org.jspecify.annotations.Nullable;

/** The values that the conditions of a policy test, for one action of one request. */
public interface RequestContext {
  /** The context of a question that no request asks. It has no values. */
  RequestContext EMPTY = _ -> null;

  /** Returns null if the request has no such value. */
  @Nullable String findValue(ConditionKey key);

  /**
   * Returns whether the request belongs to an existing multipart upload, whose creation has passed
   * the conditions on its encryption.
   */
  default boolean continuesUpload() {
    return false;
  }
}
