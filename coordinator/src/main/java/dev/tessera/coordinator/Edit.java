package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketCall;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.rpc.RpcException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a command or a plan does to the state.
 *
 * @param bucket the result of a bucket command
 * @param events for the audit log, besides those that {@code changes} imply
 * @param call the SDK call whose later attempts get {@code bucket}
 */
record Edit(
    List<StateChange> changes,
    @Nullable Bucket bucket,
    List<AuditEvent> events,
    @Nullable BucketCall call) {
  static final Edit NONE = new Edit(List.of(), null);

  Edit(List<StateChange> changes, @Nullable Bucket bucket) {
    this(changes, bucket, List.of());
  }

  Edit(List<StateChange> changes, @Nullable Bucket bucket, List<AuditEvent> events) {
    this(changes, bucket, events, null);
  }

  static Edit of(StateChange change) {
    return new Edit(List.of(change), null);
  }

  boolean changesOnlyPlacement() {
    return !changes.isEmpty()
        && changes.stream()
            .allMatch(change ->
                change instanceof StateChange.PutNode || change instanceof StateChange.PutGroup);
  }

  /** Rejects the command with {@code message} unless {@code condition} holds. */
  static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw createRejection(message);
    }
  }

  /** Returns the exception with which the coordinator rejects a command. */
  static RpcException createRejection(String message) {
    return new RpcException(RpcException.Code.INVALID, message);
  }
}
