package dev.tessera.protocol.notification;

import java.util.List;

/**
 * The events that one rule has selected from one batch of writes, in the order of their commits.
 */
public record EventBatch(
    long timeMillis, String bucketName, String region, String ruleId, List<ObjectEvent> events) {
  /** Returns the events from {@code start} to before {@code end}. */
  public EventBatch sliceEvents(int start, int end) {
    return new EventBatch(
        timeMillis, bucketName, region, ruleId, List.copyOf(events.subList(start, end)));
  }
}
