package dev.tessera.protocol.notification;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of one request to a webhook: either events, or a report of {@code dropped} ones. */
public record EventMessage(List<EventBatch> batches, @Nullable DropReport dropped) {
  /** The {@code events} that the group {@code groupId} has dropped. */
  public record DropReport(int groupId, DroppedEvents events) {
    /** A later report with the same ID includes the events of this one. */
    public String formatId() {
      return groupId + "-" + events.startIndex();
    }
  }
}
