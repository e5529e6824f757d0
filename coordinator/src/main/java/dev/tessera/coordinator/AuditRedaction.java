package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.ClusterState;

/**
 * Removes the names from old audit records. The coordinators do not learn when an object is
 * removed, so each old record loses its key, and keeps the version ID. Part of the log format.
 */
final class AuditRedaction {
  static final String ERASED_NAME = "(erased)";

  private AuditRedaction() {}

  /** Returns whether no bucket has, or has recently had, that {@code name}. */
  static boolean isDeletedBucket(ClusterState state, String name) {
    return !state.buckets().containsKey(name) && !state.formerBucketIds().containsKey(name);
  }

  static AuditEvent redactEvent(ClusterState state, AuditEvent event) {
    return switch (event.category()) {
      case BUCKET ->
          isDeletedBucket(state, event.target()) ? replaceText(event, ERASED_NAME, "") : event;
      case RETENTION, BYPASS -> {
        String bucketName = event.target().split("/", 2)[0];
        yield replaceText(
            event,
            isDeletedBucket(state, bucketName) ? ERASED_NAME : bucketName + "/" + ERASED_NAME,
            event.detail());
      }
      case NODE ->
          event.action().equals("RestartGroupContinued")
              ? replaceText(event, event.target(), "")
              : replaceText(
                  event,
                  event.target(),
                  event.detail().replaceFirst("(?s)(?<=yieldedRanges=).*", ERASED_NAME));
      case KEY -> event;
    };
  }

  private static AuditEvent replaceText(AuditEvent event, String target, String detail) {
    return new AuditEvent(event.category(), event.actor(), event.action(), target, detail);
  }
}
