package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import org.jspecify.annotations.Nullable;

/**
 * The client's request behind a mutation.
 *
 * @param requester is asked after each stamp. It must reflect every disconnect that has reached
 *     this machine, whether or not the event loop has processed it.
 * @param invocation null unless an SDK has identified its call
 */
public record WriteSource(
    WriteDeadline deadline, Requester requester, @Nullable Invocation invocation) {
  /** For a mutation whose effect does not depend on when it applies. */
  static WriteSource withoutClient(WriteDeadline deadline) {
    return new WriteSource(deadline, Requester.ALWAYS_WAITING, null);
  }
}
