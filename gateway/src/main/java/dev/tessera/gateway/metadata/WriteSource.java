package dev.tessera.gateway.metadata;

import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import org.jspecify.annotations.Nullable;

/**
 * The client's request behind a mutation.
 *
 * @param connection null for a mutation that changes no object, and so needs no stamp
 * @param invocation null unless an SDK has identified its call
 * @param isCheckOnly whether the mutation fails after a later write of its key, but fences none
 */
public record WriteSource(
    WriteDeadline deadline,
    @Nullable ClientConnection connection,
    @Nullable Invocation invocation,
    boolean isCheckOnly) {
  public WriteSource(
      WriteDeadline deadline,
      @Nullable ClientConnection connection,
      @Nullable Invocation invocation) {
    this(deadline, connection, invocation, false);
  }

  /** For a mutation whose effect does not depend on when it applies. */
  public static WriteSource withoutClient(WriteDeadline deadline) {
    return new WriteSource(deadline, null, null);
  }
}
