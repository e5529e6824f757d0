package dev.tessera.protocol.notification;

import org.jspecify.annotations.Nullable;

/**
 * The events that a group has removed from a webhook's backlog without an acknowledgement.
 *
 * @param startIndex with {@code endIndex}, the indexes of the backlog that contain them
 * @param firstMillis with {@code lastMillis}, the period that contains their times
 */
public record DroppedEvents(
    long startIndex, long endIndex, long count, long firstMillis, long lastMillis) {
  public DroppedEvents append(DroppedEvents later) {
    return new DroppedEvents(
        startIndex,
        later.endIndex,
        count + later.count,
        Math.min(firstMillis, later.firstMillis),
        Math.max(lastMillis, later.lastMillis));
  }

  /** Returns what a receiver does not know after {@code reported}, or null. Idempotent. */
  public @Nullable DroppedEvents subtract(DroppedEvents reported) {
    if (reported.startIndex != startIndex) {
      return this;
    }
    return reported.endIndex >= endIndex
        ? null
        : new DroppedEvents(
            reported.endIndex, endIndex, count - reported.count, firstMillis, lastMillis);
  }
}
