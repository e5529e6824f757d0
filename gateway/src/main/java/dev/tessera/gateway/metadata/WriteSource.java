package dev.tessera.gateway.metadata;

import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import org.jspecify.annotations.Nullable;

/**
 * The client's request behind a mutation.
 *
 * @param connection null for a mutation that changes no object, and so needs no stamp
 * @param invocation null unless an SDK has identified its call
 */
public record WriteSource(
    WriteDeadline deadline,
    @Nullable ClientConnection connection,
    @Nullable Invocation invocation) {
  /** For a mutation whose effect does not depend on when it applies. */
  public static WriteSource withoutClient(WriteDeadline deadline) {
    return new WriteSource(deadline, ClientConnection.ALWAYS_OPEN, null);
  }
}
