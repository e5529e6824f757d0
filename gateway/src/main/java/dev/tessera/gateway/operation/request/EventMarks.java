package dev.tessera.gateway.operation.request;

import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.NotificationSettings;
import dev.tessera.s3.Operation;

/** Tells a group which operation a mutation is from, where that decides the type of its event. */
final class EventMarks {
  private EventMarks() {}

  /** The gateway does not know whether the bucket has notifications. A plain PUT needs no mark. */
  static Mutation markMutation(Store store, Request request, Mutation mutation) {
    Operation operation = request.operation;
    if (operation == Operation.PUT_OBJECT
        || !store.metadata().allowsWireVersion(NotificationSettings.WIRE_VERSION)) {
      return mutation;
    }
    return switch (mutation) {
      case Mutation.PutObject put when operation == Operation.POST_OBJECT ->
          put.withEventType(EventType.CREATED_BY_POST);
      case Mutation.PutObject put when operation == Operation.COPY_OBJECT ->
          put.withEventType(EventType.CREATED_BY_COPY);
      case Mutation.SetTags set
          when operation == Operation.PUT_OBJECT_TAGGING && set.tags().isEmpty() ->
          new Mutation.SetTags(set.key(), set.tags(), set.versionId(), /* putsEmptySet= */ true);
      default -> mutation;
    };
  }
}
